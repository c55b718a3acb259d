//! Awaits tokio code for logins and purchases. Run it with a node's configuration file as its argument.

mod application;

use std::time::Duration;

use application::{Database, Login};

const CALL_DURATION: Duration = Duration::from_millis(150);

/// Accepts the server name `localhost`, and prints each purchase.
#[derive(Clone)]
struct SlowDatabase;

impl Database for SlowDatabase {
    async fn check_login(self, server_name: String) -> bool {
        tokio::time::sleep(CALL_DURATION).await;
        server_name == "localhost"
    }

    async fn purchase(self, item: Vec<u8>) -> Vec<u8> {
        let receipt = format!("sold {}", item.escape_ascii());
        println!("{receipt}");
        tokio::time::sleep(CALL_DURATION).await;
        receipt.into_bytes()
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let config_path = std::env::args().nth(1).ok_or("usage: login NODE_FILE")?;
    let runtime = tokio::runtime::Runtime::new()?;
    let handle = runtime.handle().clone();
    Ok(quic_handoff::run_node(
        config_path.as_ref(),
        move |context| Ok(Login::new(context, handle.clone(), SlowDatabase)),
    )?)
}

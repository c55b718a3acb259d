//! `token create`, `token list` and `token revoke`.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use humantime::format_rfc3339_seconds;
use quic_handoff_admin::{NewToken, TokenStatus};
use quic_handoff_config::{
    AdminConfig, HostAddress, MAX_SEEDS, MemberKind, SiteFiles, TokenId, Validity,
};
use rand::seq::SliceRandom;
use serde_json::json;

use crate::output::{print_json, print_outcome, print_progress, print_result, print_table};
use crate::registry::connect_to_registry;
use crate::site::{Site, select_nodes};

const DAY: Duration = Duration::from_secs(86_400);
const MAX_LIFETIME: Duration = DAY.saturating_mul(90);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a token with which new machines run `join`. It is a secret
    Create(CreateArguments),
    /// List the tokens that have not expired
    List {
        /// An administrator's or any node's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Make a token invalid. The members that have joined with it stay
    Revoke {
        /// An administrator's or any node's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The token's ID, as `token create` and `token list` print it
        id: TokenId,
    },
}

#[derive(clap::Args)]
pub struct CreateArguments {
    /// The administrator's file in the directory that `init` created, which has site-ca.key
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// What the machines join as
    #[arg(long, default_value = "node")]
    role: Kind,
    /// How long the token is valid, up to 90 days
    #[arg(long = "ttl", value_name = "DURATION", default_value = "15m", value_parser = parse_lifetime)]
    lifetime: Duration,
    /// How many machines can join with it
    #[arg(long = "uses", value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    use_count: u32,
    /// How long the nodes' certificates outlast the token
    #[arg(long, value_name = "N", default_value_t = 365, value_parser = clap::value_parser!(u16).range(1..=3650))]
    days: u16,
    /// The nodes that the machines contact. A host name can follow the site's changes [default: 8 live nodes]
    #[arg(long = "seed", value_name = "HOST:PORT", value_delimiter = ',')]
    seeds: Vec<HostAddress>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    Node,
    Router,
}

fn parse_lifetime(text: &str) -> Result<Duration> {
    let lifetime = humantime::parse_duration(text)?;
    let range = Duration::from_secs(1)..=MAX_LIFETIME;
    ensure!(range.contains(&lifetime), "it must be from 1s to 90days");
    Ok(lifetime)
}

pub fn run_token(command: Command) -> Result<()> {
    match command {
        Command::Create(arguments) => create_token(arguments),
        Command::List { config, json } => list_tokens(&config, json),
        Command::Revoke { config, id } => {
            let mut client = connect_to_registry(&Site::load(&config)?, None)?;
            ensure!(
                client.list_tokens()?.iter().any(|it| it.id == id.0),
                "the site has no token {id}; it may have expired"
            );
            client.revoke_token(id.0)?;
            print_outcome(format_args!("token {id} is revoked"));
            Ok(())
        }
    }
}

fn create_token(arguments: CreateArguments) -> Result<()> {
    let config = AdminConfig::load(&arguments.config)?;
    let directory = std::path::absolute(&arguments.config)?.with_file_name("");
    let mut files = SiteFiles::open(&directory, &config.site_name)
        .context("a token is signed by the site CA, whose files must be beside --config")?;
    files.validity = Validity::from_days(arguments.days);
    files.validity.not_after += arguments.lifetime;
    let kind = match arguments.role {
        Kind::Node => MemberKind::Node,
        Kind::Router => MemberKind::Router,
    };
    let (mut token, wrapping_key) = files.create_join_token(kind, arguments.lifetime)?;
    let site = Site::load(&arguments.config)?;
    token.seeds = arguments.seeds;
    if token.seeds.is_empty() {
        let mut nodes = select_nodes(&site.list_members()?);
        nodes.retain(|node| !node.server_id.is_interim());
        nodes.shuffle(&mut rand::rng());
        (token.seeds).extend(
            nodes
                .iter()
                .take(MAX_SEEDS)
                .map(|it| HostAddress::Ip(it.address)),
        );
    }
    let expiry = (token.load_credentials().map_err(anyhow::Error::msg)?).expiry;
    let (id, use_count) = (token.get_id(), arguments.use_count);
    connect_to_registry(&site, None)?.create_token(NewToken {
        id: id.0,
        expiry: expiry.duration_since(SystemTime::UNIX_EPOCH)?.as_secs(),
        use_count,
        wrapping_key: wrapping_key.map(|key| key.0),
    })?;
    print_progress(format_args!(
        "token {id} admits {use_count} {kind}{} to site {} until {}",
        if use_count == 1 { "" } else { "s" },
        site.name,
        format_rfc3339_seconds(expiry)
    ));
    print_result(&*token.encode())
}

fn list_tokens(config: &Path, is_json: bool) -> Result<()> {
    let tokens = connect_to_registry(&Site::load(config)?, None)?.list_tokens()?;
    let describe_token = |token: &TokenStatus| {
        let role = if token.is_for_nodes { "node" } else { "router" };
        let expiry = SystemTime::UNIX_EPOCH + Duration::from_secs(token.expiry);
        let expiry = format_rfc3339_seconds(expiry).to_string();
        (
            TokenId(token.id).to_string(),
            role,
            token.remaining_uses,
            expiry,
        )
    };
    let rows = tokens.iter().map(describe_token);
    if is_json {
        let tokens = rows.map(|(id, role, remaining_uses, expiry)| {
            json!({ "id": id, "role": role, "remaining_uses": remaining_uses, "expiry": expiry })
        });
        return print_json(&json!({ "tokens": Vec::from_iter(tokens) }));
    }
    let rows = rows.map(|(id, role, uses, expiry)| [id, role.into(), uses.to_string(), expiry]);
    let header = ["ID", "ROLE", "REMAINING USES", "EXPIRY"].map(String::from);
    print_table([header].into_iter().chain(rows))
}

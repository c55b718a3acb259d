//! Runs every case with every client. It takes the arguments of `cargo test`, and `--update-docs`.

mod capture;
mod cases;
mod clients;
mod demo_page;
mod driver;
mod fast_path;
mod handshakes;
mod process;
mod proxy;
mod resets;
mod scenario;
mod table;
mod takeovers;
mod traffic;

use std::path::Path;
use std::process::ExitCode;
use std::sync::Mutex;

use anyhow::Result;
use libtest_mimic::{Arguments, Trial};

use crate::process::resolve_path;

const UPDATE_OPTION: &str = "--update-docs";
const RESULTS_DIRECTORY: &str = "target/results";
const DEMO_TEST: &str = "chromium::demo_page";

static RESULTS: Mutex<table::Results> = Mutex::new(table::Results::new());

fn main() -> Result<ExitCode> {
    let mut arguments = Arguments::from_iter(std::env::args().filter(|word| word != UPDATE_OPTION));
    // A test runs four server processes and a client.
    let core_count = std::thread::available_parallelism()?.get();
    arguments.test_threads.get_or_insert(core_count.div_ceil(3));
    if fast_path::is_requested() {
        fast_path::create_network()?;
        arguments.test_threads = Some(1);
    }

    let mut trials = vec![create_trial(DEMO_TEST.into(), demo_page::run_demo_page)];
    for case in &cases::CASES {
        for client in &clients::CLIENTS {
            let trial = create_trial(format!("{}::{}", client.name, case.name), |directory| {
                let result = scenario::run_case(client, case, directory);
                RESULTS
                    .lock()
                    .unwrap()
                    .insert((client.name, case.name), result.is_ok());
                result
            });
            trials.push(trial.with_ignored_flag(client.find_exclusion(case.name).is_some()));
        }
    }
    let conclusion = libtest_mimic::run(&arguments, trials);
    if std::env::args().any(|word| word == UPDATE_OPTION) {
        table::write_table(&RESULTS.lock().unwrap())?;
    }
    Ok(conclusion.exit_code())
}

/// A test that gets an empty directory, which stays for inspection.
fn create_trial(
    name: String,
    run_test: impl FnOnce(&Path) -> Result<()> + Send + 'static,
) -> Trial {
    let directory = resolve_path(RESULTS_DIRECTORY).join(name.replace("::", "/"));
    Trial::test(name, move || {
        if directory.exists() {
            std::fs::remove_dir_all(&directory)?;
        }
        std::fs::create_dir_all(&directory)?;
        run_test(&directory)
            .map_err(|error| format!("{error:#}\nThe logs are in {}", directory.display()).into())
    })
}

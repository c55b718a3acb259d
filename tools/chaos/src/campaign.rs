//! Runs many trials, each as a child process in its own user and network namespaces.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use quic_handoff_checker::Report;
use quic_handoff_cluster::spawn_dependent_process;
use quic_handoff_history::print_progress;
use serde::Serialize;

use crate::scenarios::{Load, Scenario};
use crate::trial::TrialResult;

/// The file in which a trial's process leaves its [`TrialResult`].
pub(crate) const RESULT_FILE_NAME: &str = "result.json";

pub(crate) struct Campaign<'a> {
    pub trials: Vec<(&'static Scenario, u64)>,
    pub load: Load,
    pub job_count: usize,
    pub directory: &'a Path,
    pub keeps_passed_trials: bool,
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct Summary {
    pub trial_count: usize,
    pub drain_count: usize,
    pub trial_counts_by_scenario: BTreeMap<&'static str, usize>,
    /// The directories of the trials that failed.
    pub failed_trials: Vec<String>,
    pub report: Report,
}

impl Campaign<'_> {
    /// Reports each trial on standard error as it ends.
    pub fn run(&self) -> Summary {
        let pending = Mutex::new(self.trials.iter());
        let summary = Mutex::new(Summary::default());
        let take_trial = || {
            pending
                .lock()
                .expect("no thread panics with the lock")
                .next()
        };
        std::thread::scope(|scope| {
            for _ in 0..self.job_count {
                scope.spawn(|| {
                    while let Some(&(scenario, seed)) = take_trial() {
                        self.run_and_record(scenario, seed, &summary);
                    }
                });
            }
        });
        summary
            .into_inner()
            .expect("no thread panics with the lock")
    }

    fn run_and_record(&self, scenario: &'static Scenario, seed: u64, summary: &Mutex<Summary>) {
        let directory = self.directory.join(format!("{}-{seed}", scenario.name));
        let result = self.run_trial(scenario, seed, &directory);
        let result = result.unwrap_or_else(|error| TrialResult {
            problems: vec![format!("{error:#}")],
            ..TrialResult::default()
        });
        let mut summary = summary.lock().expect("no thread panics with the lock");
        summary.trial_count += 1;
        summary.drain_count += result.drain_count;
        *summary
            .trial_counts_by_scenario
            .entry(scenario.name)
            .or_default() += 1;
        let counts = &result.report.counts;
        print_progress(format_args!(
            "[{}/{}] {} {} --seed {seed}: {} handoffs, {} lost with a node, stall {:.1} ms, \
             longest wait for a core {} ms",
            summary.trial_count,
            self.trials.len(),
            if result.is_passed() { "pass" } else { "FAIL" },
            scenario.name,
            counts.owner_changes,
            counts.lost_with_owner + counts.lost_in_doubt + counts.lost_joining,
            counts.max_stall_us as f64 / 1000.0,
            result.max_cpu_wait_ms
        ));
        for verdict in &result.report.verdicts {
            if let Some(first) = &verdict.first_violation {
                let (promise, count) = (verdict.promise, verdict.violation_count);
                print_progress(format_args!(
                    "  {promise:?}, first of {count} at {} us: {}",
                    first.time_us, first.description
                ));
            }
        }
        for problem in &result.problems {
            print_progress(format_args!("  {problem}"));
        }
        if !result.is_passed() {
            summary.failed_trials.push(directory.display().to_string());
        } else if !self.keeps_passed_trials
            && let Err(error) = fs::remove_dir_all(&directory)
        {
            print_progress(format_args!(
                "  cannot remove {}: {error}",
                directory.display()
            ));
        }
        summary.report.merge(result.report);
    }

    fn run_trial(&self, scenario: &Scenario, seed: u64, directory: &Path) -> Result<TrialResult> {
        fs::create_dir(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let log_path = directory.join("trial.log");
        let log = File::create(&log_path)?;
        let mut command = Command::new("unshare");
        // The root of a user namespace may load no BPF program.
        if !self.load.fast_path {
            command.args(["--user", "--map-root-user"]);
        }
        command
            .arg("--net")
            .arg(std::env::current_exe()?)
            .args(["chaos", "trial", "--scenario", scenario.name])
            .args(["--seed", &seed.to_string()])
            .args(self.load.format_arguments())
            .arg("--dir")
            .arg(directory)
            .stdout(log.try_clone()?)
            .stderr(log);
        let status = spawn_dependent_process(command)
            .context("cannot run unshare; install util-linux")?
            .wait()?;
        ensure!(
            status.success(),
            "the trial ended with {status}: {}",
            fs::read_to_string(&log_path)?.trim()
        );
        Ok(serde_json::from_slice(&fs::read(
            directory.join(RESULT_FILE_NAME),
        )?)?)
    }
}

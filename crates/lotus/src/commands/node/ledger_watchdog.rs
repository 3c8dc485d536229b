//! Starts the process again, without the partition whose ledger does not return from a step.

use super::restart::{STALLS_VARIABLE, create_command};
use anyhow::{Context, Result};
use lotus_partition::{LedgerStall, LedgerWatchdog};
use std::os::unix::process::CommandExt;
use std::time::Duration;

/// The CPU time of one step. The longest regular ones visit every order of a partition.
const MAX_STEP_TIME: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Must precede the start of the partitions, and the pinning of the thread.
pub fn start_watchdog() -> Result<()> {
    let mut stalls: Vec<LedgerStall> = match std::env::var(STALLS_VARIABLE) {
        Ok(text) => {
            serde_json::from_str(&text).with_context(|| format!("invalid {STALLS_VARIABLE}"))?
        }
        Err(_) => Vec::new(),
    };
    let (mut watchdog, mut command) =
        (LedgerWatchdog::new(MAX_STEP_TIME, &stalls), create_command()?);
    std::thread::Builder::new().name("ledger-watchdog".to_owned()).spawn(move || {
        let polls = std::iter::repeat_with(|| std::thread::sleep(POLL_INTERVAL));
        stalls.extend(polls.filter_map(|()| watchdog.find_stall()).take(1));
        // The next process logs the cause. For the other nodes this is a crash.
        let error = command.env(STALLS_VARIABLE, serde_json::json!(stalls).to_string()).exec();
        eprintln!("error: cannot restart after {stalls:?}: {error}");
        std::process::exit(1)
    })?;
    Ok(())
}

//! The operator's halts and resumes, which continue through the faults.

use std::thread;
use std::time::Duration;

use crate::cluster::Cluster;
use crate::pipeline::Recorder;
use crate::record::{PhaseObservation, Record, Symbol, TradingPhase, read_clock};

const HALT_DURATION: Duration = Duration::from_millis(300);
const AUCTION_SECONDS: u64 = 2;
const MAX_RESUME_COUNT: usize = 30;

/// Halts `symbol`, and returns once it has reopened through an auction or `is_interrupted` holds.
/// A command that fails during a fault may still have taken effect.
pub fn halt_and_reopen(
    cluster: &Cluster,
    symbol: Symbol,
    clock_tolerance: u64,
    recorder: &mut Recorder,
    is_interrupted: impl Fn() -> bool,
) {
    let start_time = read_clock() - clock_tolerance;
    if cluster.run_command(&format!("admin halt {symbol:?}")).is_ok() {
        let (phase, end_time) = (TradingPhase::Halted, read_clock() + clock_tolerance);
        let observation = PhaseObservation { symbol, phase, start_time, end_time };
        recorder.push(recorder.get_partition(symbol), Record::Phase(observation));
    }
    thread::sleep(HALT_DURATION);
    for _ in 0..MAX_RESUME_COUNT {
        let _ =
            cluster.run_command(&format!("admin resume {symbol:?} --auction {AUCTION_SECONDS}"));
        thread::sleep(Duration::from_secs(AUCTION_SECONDS) + HALT_DURATION);
        let has_reopened = cluster
            .run_command("admin market --json")
            .is_ok_and(|output| !String::from_utf8_lossy(&output).contains(&format!("{symbol:?}")));
        if has_reopened || is_interrupted() {
            return;
        }
    }
}

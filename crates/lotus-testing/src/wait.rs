//! Polling for a condition that another process brings about.

use std::time::{Duration, Instant};

/// The limit of each wait for a cluster. It is generous, because tests share busy machines.
pub const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Calls `attempt` until it succeeds. Panics with its last error after [`TIMEOUT`].
#[track_caller]
pub fn retry_until_ok<T, E: std::fmt::Display>(mut attempt: impl FnMut() -> Result<T, E>) -> T {
    let start = Instant::now();
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(error) => assert!(start.elapsed() < TIMEOUT, "after {TIMEOUT:?}: {error:#}"),
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Polls `condition` until it holds. Panics after [`TIMEOUT`].
#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    retry_until_ok(|| condition().then_some(()).ok_or("the condition is false"));
}

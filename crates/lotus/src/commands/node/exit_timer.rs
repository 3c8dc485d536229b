//! Ends the process although its disk hangs.
//!
//! A stop waits for the log's writes in flight. Abandoning them would unlock the data directory while
//! one can still land, so only the exit of the whole process may end that wait.

use anyhow::Result;
use std::sync::mpsc;
use std::time::Duration;

const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
/// The time for the last log line, which may go to the same disk.
const LOG_DELAY: Duration = Duration::from_millis(200);

/// Dropping it starts the timer.
pub struct ExitTimer(#[expect(dead_code, reason = "its drop is the signal")] mpsc::Sender<()>);

impl ExitTimer {
    pub fn new() -> Result<Self> {
        let (sender, receiver) = mpsc::channel();
        std::thread::Builder::new().name("exit-timer".to_owned()).spawn(move || {
            let _ = receiver.recv();
            std::thread::sleep(EXIT_TIMEOUT);
            let _ = std::thread::Builder::new().spawn(|| {
                eprintln!(
                    "error: the stop is incomplete after {EXIT_TIMEOUT:?}; the disk may hang"
                );
            });
            std::thread::sleep(LOG_DELAY);
            std::process::exit(1)
        })?;
        Ok(Self(sender))
    }
}

//! Logging to standard error from a separate thread, so that a full pipe or a slow disk never
//! blocks the scheduler.

use tracing::Level;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};

/// Further lines are dropped while this many are unwritten.
const MAX_QUEUED_LINES: usize = 16_384;

/// Installs the logger and the panic hook. Dropping the guard writes the queued lines.
pub fn start_logging(level: Level) -> WorkerGuard {
    let builder = NonBlockingBuilder::default().lossy(true).buffered_lines_limit(MAX_QUEUED_LINES);
    let (writer, guard) = builder.thread_name("logger").finish(std::io::stderr());
    tracing_subscriber::fmt().with_max_level(level).with_writer(writer).init();
    // The default hook writes to standard error directly, and a backtrace takes milliseconds.
    std::panic::set_hook(Box::new(|panic| {
        let location = panic.location().map(tracing::field::display);
        tracing::error!(location, cause = panic.payload_as_str(), "panic");
    }));
    guard
}

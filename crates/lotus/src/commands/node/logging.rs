//! Logging to standard error from a separate thread, so that a full pipe or a slow disk never
//! blocks the scheduler.

use std::io::{self, Write};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::SystemTime;
use tracing::Level;
use tracing_appender::non_blocking::{ErrorCounter, NonBlocking, NonBlockingBuilder, WorkerGuard};

/// Further lines are dropped while this many are unwritten.
const MAX_QUEUED_LINES: usize = 16_384;

/// The queue creates its counter only after it has taken ownership of the output.
type DropCounter = Arc<OnceLock<ErrorCounter>>;

static DROP_COUNTER: LazyLock<DropCounter> = LazyLock::new(Arc::default);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    /// A message followed by key=value fields
    Text,
    /// One JSON object per line
    Json,
}

/// Installs the logger and the panic hook. Dropping the guard writes the queued lines.
pub fn start_logging(level: Level, format: LogFormat) -> WorkerGuard {
    let (writer, guard) = start_writer(io::stderr(), format, &DROP_COUNTER);
    let subscriber = tracing_subscriber::fmt().with_max_level(level).with_writer(writer);
    match format {
        LogFormat::Text => subscriber.init(),
        LogFormat::Json => subscriber.json().init(),
    }
    // The default hook writes to standard error directly, and a backtrace takes milliseconds.
    std::panic::set_hook(Box::new(|panic| {
        let location = panic.location().map(tracing::field::display);
        tracing::error!(location, cause = panic.payload_as_str(), "panic");
    }));
    guard
}

/// Returns how many lines the process has dropped because the queue was full.
pub fn count_dropped_lines() -> u64 {
    DROP_COUNTER.get().map_or(0, ErrorCounter::dropped_lines) as u64
}

fn start_writer(
    output: impl Write + Send + 'static,
    format: LogFormat,
    counter: &DropCounter,
) -> (NonBlocking, WorkerGuard) {
    let output = DropReporter { output, format, counter: counter.clone(), reported_count: 0 };
    let builder = NonBlockingBuilder::default().lossy(true).buffered_lines_limit(MAX_QUEUED_LINES);
    let (writer, guard) = builder.thread_name("logger").finish(output);
    counter.get_or_init(|| writer.error_counter());
    (writer, guard)
}

/// Writes a warning about dropped lines directly to `output`, since the queue could drop it too.
struct DropReporter<W> {
    output: W,
    format: LogFormat,
    counter: DropCounter,
    reported_count: usize,
}

impl<W: Write> Write for DropReporter<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let dropped_count = self.counter.get().map_or(0, ErrorCounter::dropped_lines);
        if dropped_count > self.reported_count {
            let warning = format_warning(self.format, dropped_count - self.reported_count);
            self.output.write_all((warning + "\n").as_bytes())?;
            self.reported_count = dropped_count;
        }
        self.output.write_all(line).map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

fn format_warning(format: LogFormat, line_count: usize) -> String {
    let timestamp = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
    let (target, message) = (module_path!(), "dropped log lines");
    match format {
        LogFormat::Text => format!("{timestamp}  WARN {target}: {message} line_count={line_count}"),
        LogFormat::Json => serde_json::json!({
            "timestamp": timestamp, "level": "WARN", "target": target,
            "fields": { "message": message, "line_count": line_count },
        })
        .to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{BufRead, BufReader};

    #[test]
    fn counts_and_reports_dropped_lines_when_the_output_is_blocked() {
        const LINE_COUNT: usize = 4 * MAX_QUEUED_LINES;
        let ((reader, pipe), counter) = (io::pipe().unwrap(), DropCounter::default());
        let (mut writer, _guard) = start_writer(pipe, LogFormat::Json, &counter);
        // Nothing reads the pipe yet, so a blocking writer would never finish.
        let line = format!("{:100}\n", "{}");
        (0..LINE_COUNT).for_each(|_| writer.write_all(line.as_bytes()).unwrap());
        let dropped_count = counter.get().unwrap().dropped_lines();
        assert!(dropped_count > 0);

        let (mut lines, mut written_count, mut reported_count) =
            (BufReader::new(reader).lines(), 0, 0);
        while written_count + dropped_count < LINE_COUNT {
            let value: serde_json::Value = lines.next().unwrap().unwrap().parse().unwrap();
            match value["fields"]["line_count"].as_u64() {
                Some(count) => reported_count += count as usize,
                None => written_count += 1,
            }
        }
        assert_eq!(reported_count, dropped_count);
    }
}

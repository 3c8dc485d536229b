//! Results on standard output, as text or JSON, and progress on standard error.

mod feed;
mod json;
mod lines;
mod orders;
mod report;
mod trade_file;

pub use feed::{add_generation_id, write_feed_message};
pub use json::format_json;
pub use lines::LineOutput;
pub use orders::{create_order_view, create_trace_view, describe_named_report, print_trace};
pub use report::{describe_failure, describe_rejection, describe_report};
pub use trade_file::TradeFile;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use lotus_types::{GenerationId, Sequence, Side, Symbol, TimeInForce};
use serde::Serialize;
use std::fmt::Display;
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

const REDRAW_INTERVAL: Duration = Duration::from_millis(200);

static IS_JSON: AtomicBool = AtomicBool::new(false);

/// Records whether the command line has `--json`.
pub fn set_json(is_json: bool) {
    IS_JSON.store(is_json, Ordering::Relaxed);
}

/// Prints `text`, or with `--json` prints `value` as one line.
pub fn print_result(text: impl Display, value: impl Serialize) -> Result<()> {
    match IS_JSON.load(Ordering::Relaxed) {
        true => Ok(writeln!(io::stdout(), "{}", format_json(value)?)?),
        false => Ok(writeln!(io::stdout(), "{text}")?),
    }
}

/// Prints `value` as one line, only with `--json`. The text form goes to [`open_text_output`].
pub fn print_json(value: impl Serialize) -> Result<()> {
    if IS_JSON.load(Ordering::Relaxed) { print_result("", value) } else { Ok(()) }
}

/// Prints a line to standard error. Unlike `eprintln!`, a failure does not change the exit status.
pub fn print_diagnostic(text: impl Display) {
    let _ = writeln!(io::stderr(), "{text}");
}

/// Prints each of `warnings` with [`print_diagnostic`].
pub fn print_warnings(warnings: impl IntoIterator<Item = String>) {
    warnings.into_iter().for_each(|warning| print_diagnostic(format_args!("warning: {warning}")));
}

/// Returns the stream for instructions to the user, which `--json` moves to standard error.
pub fn open_text_output() -> Box<dyn Write> {
    if IS_JSON.load(Ordering::Relaxed) { Box::new(io::stderr()) } else { Box::new(io::stdout()) }
}

/// Shows `message` until the result is dropped, if standard error is a terminal. With a
/// `step_count` it also shows a bar, which `inc` advances.
pub fn start_progress(message: &'static str, step_count: Option<u64>) -> ProgressBar {
    let (progress, template) = match step_count {
        Some(count) => (ProgressBar::new(count), "{msg} {bar:30} {pos}/{len} ({elapsed})"),
        None => (ProgressBar::new_spinner(), "{spinner} {msg} ({elapsed})"),
    };
    let style = ProgressStyle::with_template(template).expect("the templates are valid");
    let progress = progress.with_style(style).with_message(message);
    if !progress.is_hidden() {
        progress.enable_steady_tick(REDRAW_INTERVAL);
    }
    progress.with_finish(ProgressFinish::AndClear)
}

/// Shows `message` on a terminal while `operation` runs.
pub fn run_with_progress<T>(message: &'static str, operation: impl FnOnce() -> T) -> T {
    let _progress = start_progress(message, None);
    operation()
}

pub fn format_side(side: Side) -> &'static str {
    match side {
        Side::Buy => "buy",
        Side::Sell => "sell",
    }
}

pub fn format_trade_id(symbol: Symbol, generation_id: GenerationId, sequence: Sequence) -> String {
    match generation_id {
        GenerationId::NONE => format!("{symbol}#{sequence}"),
        _ => format!("{symbol}@{generation_id}#{sequence}"),
    }
}

pub fn format_time_in_force(time_in_force: TimeInForce) -> &'static str {
    match time_in_force {
        TimeInForce::Day => "day",
        TimeInForce::ImmediateOrCancel => "ioc",
        TimeInForce::FillOrKill => "fok",
        TimeInForce::GoodTillCancel => "gtc",
        TimeInForce::GoodTillDate => "gtd",
        TimeInForce::AtTheOpen => "open",
        TimeInForce::AtTheClose => "close",
    }
}

//! Captures the panics of the simulated nodes, and prints their logs with virtual times.
//!
//! Supervisors catch panics, so a defect could otherwise hide behind a successful restart.

use crate::network::HostIndex;
use std::cell::{Cell, RefCell};
use std::fmt;
use std::sync::Once;
use tracing::subscriber::DefaultGuard;
use tracing_subscriber::fmt::{format::Writer, time::FormatTime};

/// Every panic that the simulator asks for has this in its message.
const PLANNED_PANIC_MARKER: &str = "fault injection";

thread_local! {
    /// `Some` while this thread runs a simulation.
    static PANICS: RefCell<Option<Vec<String>>> = const { RefCell::new(None) };
    static POSITION: Cell<(u64, Option<HostIndex>)> = const { Cell::new((0, None)) };
}

/// Sets the time and host that label the logs and panics from now on.
pub(crate) fn set_position(now: u64, host: Option<HostIndex>) {
    POSITION.set((now, host));
}

/// Formats the current time and host.
pub(crate) struct Position;

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (now, host) = POSITION.get();
        write!(formatter, "{:.6} s", now as f64 / 1e9)?;
        host.map_or(Ok(()), |host| write!(formatter, " host {host}"))
    }
}

impl FormatTime for Position {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(writer, "{self}")
    }
}

/// Runs `function` and returns its result, unless it panicked, and all unplanned panics.
pub(crate) fn capture_panics<R>(function: impl FnOnce() -> R) -> (Option<R>, Vec<String>) {
    static INSTALL_HOOK: Once = Once::new();
    INSTALL_HOOK.call_once(|| {
        let default_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |info| {
            PANICS.with_borrow_mut(|panics| match panics {
                None => default_hook(info),
                Some(_) if info.to_string().contains(PLANNED_PANIC_MARKER) => {}
                Some(panics) => panics.push(format!("{Position}: {info}").replace('\n', " ")),
            })
        }));
    });
    PANICS.set(Some(Vec::new()));
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(function)).ok();
    (result, PANICS.take().unwrap_or_default())
}

/// Returns whether the running simulation has had an unplanned panic.
pub(crate) fn has_panicked() -> bool {
    PANICS.with_borrow(|panics| panics.as_ref().is_some_and(|panics| !panics.is_empty()))
}

/// Prints this thread's logs to standard error until the guard is dropped.
pub(crate) fn enable_logging() -> DefaultGuard {
    let builder = tracing_subscriber::fmt()
        .with_max_level(tracing::Level::DEBUG)
        .with_timer(Position)
        .with_writer(std::io::stderr);
    tracing::subscriber::set_default(builder.finish())
}

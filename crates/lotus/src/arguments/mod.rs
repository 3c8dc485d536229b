//! The arguments that several commands share.

mod channel_monitor;
mod connection;
mod creation;
mod stream;

pub use channel_monitor::ChannelMonitor;
pub use connection::ConnectionArguments;
pub use creation::{CreationArguments, START_TIMEOUT, create_samples};
pub use stream::StreamArguments;

use std::time::Duration;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum SwitchOperation {
    /// Cancel all of the firm's orders and reject its new ones
    Engage,
    /// Accept orders again, unless the other party's switch is engaged
    Release,
}

pub fn parse_seconds(text: &str) -> anyhow::Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

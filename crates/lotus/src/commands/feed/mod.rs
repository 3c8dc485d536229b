//! `lotus feed`.

mod itch;
mod system_events;

use super::UsageError;
use crate::arguments::{ConnectionArguments, StreamArguments};
use crate::output::write_feed_message;
use lotus_client::{Subscriber, SubscriberEvent};
use lotus_types::{PartitionId, Symbol};
use std::collections::BTreeSet;

/// Print market data, one event per line, until interrupted
#[derive(clap::Args)]
pub struct Arguments {
    /// Instruments to print [default: all]
    #[arg(value_name = "SYMBOL")]
    symbols: Vec<Symbol>,
    /// Print only this channel
    #[arg(long, value_name = "PARTITION", conflicts_with = "symbols")]
    channel: Option<u16>,
    #[command(flatten)]
    stream: StreamArguments,
    #[command(flatten)]
    itch: itch::ItchArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    if arguments.itch.is_selected() {
        if let Some(symbol) = arguments.symbols.iter().find(|symbol| symbol.has_long_name()) {
            let text =
                format!("{symbol} has over eight characters, so only the native feed has it");
            return Err(UsageError(text).into());
        }
        return itch::run(&arguments);
    }
    let mut subscriber = arguments.connection.connect_subscriber()?;
    let symbols: BTreeSet<_> = arguments.symbols.iter().copied().collect();
    let channels = select_channels(&mut subscriber, &arguments)?;
    let timeout = arguments.connection.timeout;
    arguments.stream.print_events(subscriber, channels, timeout, |output, event, generation_id| {
        match event {
            SubscriberEvent::Message { partition, message }
                if symbols.is_empty() || symbols.contains(&message.symbol) =>
            {
                Some(write_feed_message(
                    output,
                    partition,
                    &message,
                    generation_id,
                    arguments.stream.json,
                ))
            }
            _ => None,
        }
    })
}

fn select_channels(
    subscriber: &mut Subscriber,
    arguments: &Arguments,
) -> anyhow::Result<BTreeSet<PartitionId>> {
    let partition_count = subscriber.get_partition_count();
    match arguments.channel {
        Some(channel) if channel >= partition_count => {
            let text = format!("--channel {channel} is not in 0..{partition_count}");
            Err(UsageError(text).into())
        }
        Some(channel) => Ok([PartitionId(channel)].into()),
        None if arguments.symbols.is_empty() => Ok((0..partition_count).map(PartitionId).collect()),
        // A mistyped symbol would otherwise look like a quiet one.
        None => (arguments.symbols.iter())
            .map(|&symbol| {
                arguments.connection.fetch_instrument(subscriber, symbol)?;
                Ok(symbol.get_partition(partition_count))
            })
            .collect(),
    }
}

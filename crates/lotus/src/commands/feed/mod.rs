//! `lotus feed`.

mod itch;

use super::UsageError;
use super::member::{ConnectionArguments, format_side};
use super::stream::StreamArguments;
use lotus_client::{Subscriber, SubscriberEvent};
use lotus_types::{FeedEvent, FeedMessage, PartitionId, Price, Symbol};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::io::{self, Write};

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
        return itch::run(&arguments);
    }
    let mut subscriber = arguments.connection.connect_subscriber()?;
    let symbols: BTreeSet<_> = arguments.symbols.iter().copied().collect();
    let channels = select_channels(&mut subscriber, &arguments)?;
    arguments.stream.print_events(subscriber, channels, |output, event| match event {
        SubscriberEvent::Message { partition, message }
            if symbols.is_empty() || symbols.contains(&message.symbol) =>
        {
            Some(write_message(output, partition, &message, arguments.stream.json))
        }
        _ => None,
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

fn write_message(
    output: &mut impl Write,
    partition: PartitionId,
    message: &FeedMessage,
    is_json: bool,
) -> io::Result<()> {
    let FeedMessage { number, timestamp, symbol, sequence, event } = *message;
    if !is_json {
        let text = format_event(event);
        return writeln!(output, "{partition}:{number} {symbol} sequence {sequence} {text}");
    }
    let mut value = convert_event(event);
    value["channel"] = partition.0.into();
    value["number"] = number.into();
    value["timestamp_ns"] = timestamp.0.into();
    value["symbol"] = symbol.to_string().into();
    value["sequence"] = sequence.0.into();
    writeln!(output, "{value}")
}

fn format_event(event: FeedEvent) -> String {
    match event {
        FeedEvent::Added { side, price, quantity } => {
            format!("added: {} {quantity} at {}", format_side(side), price.format_decimal())
        }
        FeedEvent::Executed { reference, price, quantity } => {
            format!("executed: reference {reference}, {quantity} at {}", price.format_decimal())
        }
        FeedEvent::Reduced { reference, open_quantity, .. } => {
            format!("reduced: reference {reference}, {open_quantity} open")
        }
        FeedEvent::Replaced { reference, price, quantity } => {
            format!("replaced: reference {reference}, now {quantity} at {}", price.format_decimal())
        }
        FeedEvent::Deleted { reference } => format!("deleted: reference {reference}"),
        FeedEvent::Unchanged => "unchanged".to_owned(),
        FeedEvent::PhaseChanged { phase } => format!("phase: {phase}"),
        FeedEvent::Imbalance { auction, price: Price(0), .. } => {
            format!("imbalance: {auction} auction, no cross")
        }
        FeedEvent::Imbalance {
            auction,
            price,
            paired_quantity,
            imbalance_quantity,
            imbalance_side,
        } => {
            let surplus = imbalance_side.map_or("balanced".to_owned(), |side| {
                format!("{imbalance_quantity} more to {}", format_side(side))
            });
            let price = price.format_decimal();
            format!("imbalance: {auction} auction, {paired_quantity} paired at {price}, {surplus}")
        }
        FeedEvent::AuctionExecuted { reference, price, quantity, .. } => {
            let price = price.format_decimal();
            format!("auction executed: reference {reference}, {quantity} at {price}")
        }
        FeedEvent::Uncrossed { auction, price, quantity } => {
            format!("uncrossed: {auction} auction, {quantity} at {}", price.format_decimal())
        }
        FeedEvent::DayEnded { closing_price: Some(price) } => {
            format!("day ended: closing price {}", price.format_decimal())
        }
        FeedEvent::DayEnded { closing_price: None } => "day ended".to_owned(),
    }
}

fn convert_event(event: FeedEvent) -> Value {
    match event {
        FeedEvent::Added { side, price, quantity } => {
            json!({ "type": "added", "side": format_side(side), "price": price.format_decimal(),
                    "quantity": quantity })
        }
        FeedEvent::Executed { reference, price, quantity } => {
            json!({ "type": "executed", "reference": reference, "price": price.format_decimal(),
                    "quantity": quantity })
        }
        FeedEvent::Reduced { reference, open_quantity, .. } => {
            json!({ "type": "reduced", "reference": reference, "open_quantity": open_quantity })
        }
        FeedEvent::Replaced { reference, price, quantity } => {
            json!({ "type": "replaced", "reference": reference, "price": price.format_decimal(),
                    "quantity": quantity })
        }
        FeedEvent::Deleted { reference } => json!({ "type": "deleted", "reference": reference }),
        FeedEvent::Unchanged => json!({ "type": "unchanged" }),
        FeedEvent::PhaseChanged { phase } => json!({ "type": "phase_changed", "phase": phase }),
        FeedEvent::Imbalance {
            auction,
            price,
            paired_quantity,
            imbalance_quantity,
            imbalance_side,
        } => {
            json!({ "type": "imbalance", "auction": auction,
                    "price": (price.0 != 0).then(|| price.format_decimal()),
                    "paired_quantity": paired_quantity, "imbalance_quantity": imbalance_quantity,
                    "imbalance_side": imbalance_side.map(format_side) })
        }
        FeedEvent::AuctionExecuted { reference, side, price, quantity } => {
            json!({ "type": "auction_executed", "reference": reference, "side": format_side(side),
                    "price": price.format_decimal(), "quantity": quantity })
        }
        FeedEvent::Uncrossed { auction, price, quantity } => {
            json!({ "type": "uncrossed", "auction": auction, "price": price.format_decimal(),
                    "quantity": quantity })
        }
        FeedEvent::DayEnded { closing_price } => {
            json!({ "type": "day_ended", "closing_price": closing_price.map(Price::format_decimal) })
        }
    }
}

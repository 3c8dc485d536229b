//! How `lotus feed` prints native messages.

use super::{format_json, format_side};
use lotus_types::{FeedEvent, FeedMessage, GenerationId, PartitionId, Price};
use serde_json::{Value, json};
use std::io::{self, Write};

pub fn write_feed_message(
    output: &mut impl Write,
    partition: PartitionId,
    message: &FeedMessage,
    generation_id: GenerationId,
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
    add_generation_id(&mut value, generation_id);
    value["timestamp_ns"] = timestamp.0.to_string().into();
    value["symbol"] = symbol.to_string().into();
    value["sequence"] = sequence.0.into();
    writeln!(output, "{}", format_json(value)?)
}

/// Adds the value for `--generation` to a message, unless it needs none.
pub fn add_generation_id(message: &mut serde_json::Value, id: GenerationId) {
    if id != GenerationId::NONE {
        message["generation_id"] = id.to_string().into();
    }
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
        FeedEvent::TradeBroken { trade_sequence } => format!("trade {trade_sequence} broken"),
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
        FeedEvent::Reduced { reference, open_quantity, canceled_quantity } => {
            json!({ "type": "reduced", "reference": reference, "open_quantity": open_quantity,
                    "canceled_quantity": canceled_quantity })
        }
        FeedEvent::Replaced { reference, price, quantity } => {
            json!({ "type": "replaced", "reference": reference, "price": price.format_decimal(),
                    "quantity": quantity })
        }
        FeedEvent::Deleted { reference } => json!({ "type": "deleted", "reference": reference }),
        FeedEvent::TradeBroken { trade_sequence } => {
            json!({ "type": "trade_broken", "trade_sequence": trade_sequence })
        }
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

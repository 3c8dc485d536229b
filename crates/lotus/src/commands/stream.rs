//! `lotus stream`.

use crate::arguments::ConnectionArguments;
use crate::output::{
    LineOutput, describe_named_report, format_json, format_trade_id, print_diagnostic,
};
use anyhow::{Result, ensure};
use lotus_admin::{DayTotals, Interrupt, PartitionCursor, StreamEvent, StreamReader, read_json};
use lotus_config::{WriteMode, write_file};
use lotus_partition::TradeSide;
use lotus_types::{Price, ReportKind};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// The least time between two writes of the cursor.
const SAVE_INTERVAL: Duration = Duration::from_millis(100);

/// Print the whole venue's trades or order events as JSON lines, from the start of the day on
#[derive(clap::Args)]
#[command(mut_arg("session", |argument| argument.hide(true)))]
#[command(mut_arg("secret_file", |argument| argument.help("File from `lotus admin stream-secret` [default: from --dir, or else $LOTUS_SECRET]")))]
pub struct Arguments {
    /// What to print
    #[arg(long, ignore_case = true)]
    kind: EventKind,
    /// Continue after the events that were printed with this file, and keep it up to date
    #[arg(long = "cursor", value_name = "FILE")]
    cursor_path: Option<PathBuf>,
    /// Start at this trading day, unless --cursor names an existing file [default: the current day]
    #[arg(long = "from-day", value_name = "NUMBER", value_parser = clap::value_parser!(u32).range(1..))]
    first_day_number: Option<u32>,
    /// Stop after printing this many lines
    #[arg(long)]
    count: Option<u64>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum EventKind {
    /// Each trade and each break with both sides, and each partition's totals at the end of a day
    Trades,
    /// Every report about an order, and the end of each day
    Orders,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Cursor {
    kind: EventKind,
    partitions: Vec<PartitionCursor>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { kind, cursor_path, first_day_number, count, connection } = arguments;
    let (clients, interrupt) = (connection.create_stream_clients()?, Interrupt::install()?);
    let mut reader = StreamReader::connect(clients, kind == EventKind::Orders, connection.timeout)?;
    match cursor_path.as_deref().filter(|path| path.exists()) {
        Some(path) => {
            let (cursor, partition_count) =
                (read_json::<Cursor>(path)?, reader.get_partition_count());
            ensure!(
                (cursor.kind, cursor.partitions.len()) == (kind, partition_count),
                "--cursor is a cursor for {:?} in {} partitions, not for {kind:?} in {partition_count}",
                cursor.kind,
                cursor.partitions.len()
            );
            reader.set_cursors(cursor.partitions);
        }
        None => reader.start_at_day(first_day_number)?,
    }
    let (mut saved_cursor, mut output) = (None, LineOutput::open()?);
    let mut remaining_count = count.unwrap_or(u64::MAX);
    while remaining_count > 0 && interrupt.check().is_ok() {
        let (start, mut result) = (Instant::now(), Ok(None));
        while result.is_ok() && remaining_count > 0 && start.elapsed() < SAVE_INTERVAL {
            result = reader.poll_events(|partition, day_number, event| {
                let mut value = describe_event(event, kind);
                (value["day"], value["partition"]) = (day_number.into(), partition.0.into());
                output.write_line(format_json(value)?)?;
                remaining_count -= 1;
                Ok(remaining_count > 0)
            });
            output.flush_lines()?;
            if let Ok(Some(warning)) = &result {
                print_diagnostic(format_args!("warning: {warning}"));
            }
        }
        let cursor = Cursor { kind, partitions: reader.list_cursors() };
        if let Some(path) =
            cursor_path.as_deref().filter(|_| saved_cursor.as_ref() != Some(&cursor))
        {
            // The cursor must not pass a line that a power loss can take away.
            output.sync_lines()?;
            write_file(path, &serde_json::to_vec(&cursor)?, WriteMode::Replace)?;
            saved_cursor = Some(cursor);
        }
        result?;
    }
    Ok(())
}

fn describe_side(TradeSide { firm, session, execution, .. }: &TradeSide) -> Value {
    let names = execution.labels.as_ref().map(|labels| labels.get_names()).unwrap_or_default();
    let (_, mut value) = describe_named_report(&execution.report, names);
    (value["firm"], value["session"]) = (firm.0.into(), session.0.into());
    value
}

fn describe_event(event: StreamEvent, kind: EventKind) -> Value {
    match event {
        StreamEvent::Order(side) => describe_side(side),
        StreamEvent::Trade(sides) => describe_trade(sides),
        StreamEvent::DayEnded(_) if kind == EventKind::Orders => json!({ "type": "day_ended" }),
        StreamEvent::DayEnded(DayTotals { trade_count, quantity, value }) => {
            let scale = u128::from(Price::SCALE);
            json!({ "type": "day_ended", "trade_count": trade_count, "quantity": quantity.to_string(),
                    "value": format!("{}.{:04}", value / scale, value % scale) })
        }
    }
}

fn describe_trade(sides: [&TradeSide; 2]) -> Value {
    let (report, mut value) = (sides[0].execution.report, json!({}));
    for side in sides {
        let (name, sequence, direction, price, quantity) = match side.execution.report.kind {
            ReportKind::Executed { sequence, side, price, quantity, .. } => {
                ("trade", sequence, side, price, quantity)
            }
            ReportKind::TradeBroken(it) => {
                ("trade_broken", it.trade_sequence, it.side, it.price, it.quantity)
            }
            other => unreachable!("the reader has accepted {other:?} as a trade"),
        };
        let mut party = describe_side(side);
        const PARTY_KEYS: [&str; 8] = [
            "firm",
            "session",
            "order_id",
            "liquidity",
            "client_order_id",
            "account",
            "short_sale",
            "capacity",
        ];
        party
            .as_object_mut()
            .into_iter()
            .for_each(|it| it.retain(|key, _| PARTY_KEYS.contains(&key.as_str())));
        value[if direction == lotus_types::Side::Buy { "buyer" } else { "seller" }] = party;
        (value["type"], value["sequence"]) = (name.into(), sequence.0.into());
        (value["price"], value["quantity"]) = (price.format_decimal().into(), quantity.0.into());
        value["trade_id"] = format_trade_id(report.symbol, side.generation_id, sequence).into();
    }
    value["symbol"] = report.symbol.to_string().into();
    value["timestamp_ns"] = report.timestamp.0.to_string().into();
    value
}

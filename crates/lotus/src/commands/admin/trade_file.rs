//! `lotus admin trade-file`.

use super::Target;
use crate::output::{format_side, format_trade_id, print_result, start_progress};
use anyhow::{Context, Result, ensure};
use lotus_admin::{Directory, visit_trades, wait_for_any_market_status};
use lotus_config::{WriteMode, escape_cell, publish_file};
use lotus_partition::{TradeQuery, TradeSide};
use lotus_types::{FirmId, PartitionId, ReportKind};
use serde::Serialize;
use serde_json::json;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use tempfile::NamedTempFile;

const TRADE_ID_COLUMN: usize = 2;
const COLUMNS: &str = "day time trade_id symbol side quantity price liquidity firm firm_name \
    session order_id client_order_id account short_sale capacity";

/// Write a trading day's trades as CSV, with one row for each side
#[derive(clap::Args)]
pub struct Arguments {
    /// The file to write; it appears only when it is complete
    #[arg(value_name = "FILE")]
    path: PathBuf,
    /// Only this firm's sides, which reveal nothing about the counterparty [default: all firms]
    #[arg(long, value_name = "ID")]
    firm: Option<u32>,
    /// The trading day [default: the last that has ended, or else the first]
    #[arg(long = "day", value_name = "NUMBER", value_parser = clap::value_parser!(u32).range(1..))]
    day_number: Option<u32>,
    #[command(flatten)]
    target: Target,
}

pub fn run(Arguments { path, firm, day_number, target }: Arguments) -> Result<()> {
    let (config, firm) = (target.load_config()?, firm.map(FirmId));
    let directory = Directory::fetch_with_timeout(&config, target.timeout)?;
    firm.map(|firm| directory.find_firm(firm)).transpose()?;
    let statuses = wait_for_any_market_status(&config, target.timeout)?;
    let ended_day = statuses.iter().map(|status| status.ended_day_number).fold(1, u32::max);
    let current_day = statuses.iter().map(|status| status.day_number).fold(1, u32::max);
    let day_number = day_number.unwrap_or(ended_day);
    ensure!(day_number <= current_day, "--day {day_number} is after the current day {current_day}");

    let describe_failure = || format!("cannot write {}", path.display());
    let absolute_path = std::path::absolute(&path).with_context(describe_failure)?;
    let parent = absolute_path.parent().with_context(describe_failure)?;
    let file = NamedTempFile::new_in(parent).with_context(describe_failure)?;
    let mut table = csv::WriterBuilder::new().has_headers(false).from_writer(file);
    table.write_record(COLUMNS.split(' '))?;
    let (mut row_count, mut has_day_ended) = (0_u64, true);
    let mut broken_ids = BTreeSet::new();
    let progress = start_progress("Reading partitions", Some(config.partition_count.into()));
    for partition in progress.wrap_iter((0..config.partition_count).map(PartitionId)) {
        let query = TradeQuery { day_number, firm, after_index: 0, includes_orders: false };
        has_day_ended &= visit_trades(&config, partition, query, target.timeout, |side| {
            let report = side.execution.report;
            if let ReportKind::TradeBroken(execution) = report.kind {
                broken_ids.insert(format_trade_id(
                    report.symbol,
                    side.generation_id,
                    execution.trade_sequence,
                ));
                row_count -= 1;
                return Ok(());
            }
            row_count += 1;
            Ok(table.serialize(format_row(day_number, &side, &directory)?)?)
        })?;
    }
    let mut file = table.into_inner().map_err(|error| error.into_error())?;
    if !broken_ids.is_empty() {
        file = remove_trades(&file, &broken_ids, parent).with_context(describe_failure)?;
    }
    publish_file(file, &path, WriteMode::Replace).with_context(describe_failure)?;
    if !has_day_ended {
        eprintln!("warning: day {day_number} has not ended, so more trades may follow");
    }
    let mut text = format!("Wrote {row_count} rows of day {day_number} to {}.", path.display());
    text.extend(broken_ids.iter().map(|id| format!("\nOmitted the broken trade {id}.")));
    print_result(
        text,
        json!({ "day_number": day_number, "row_count": row_count, "has_day_ended": has_day_ended,
                "broken_trade_ids": broken_ids }),
    )
}

/// Copies `file` without the rows of `trade_ids`. A trade is written before its break is known.
fn remove_trades(
    file: &NamedTempFile,
    trade_ids: &BTreeSet<String>,
    directory: &Path,
) -> Result<NamedTempFile> {
    let mut table = csv::Writer::from_writer(NamedTempFile::new_in(directory)?);
    for row in csv::ReaderBuilder::new().has_headers(false).from_path(file)?.records() {
        let row = row?;
        if !trade_ids.contains(&row[TRADE_ID_COLUMN]) {
            table.write_record(&row)?;
        }
    }
    Ok(table.into_inner().map_err(|error| error.into_error())?)
}

/// A spreadsheet rounds numbers to 15 digits, so ids have a `#` that makes them text.
fn format_row(
    day_number: u32,
    side: &TradeSide,
    directory: &Directory,
) -> Result<impl Serialize + use<>> {
    let TradeSide { firm, session, ref execution, generation_id, .. } = *side;
    let (report, symbol) = (execution.report, execution.report.symbol);
    let ReportKind::Executed { sequence, order_id, side, price, quantity, liquidity, .. } =
        report.kind
    else {
        anyhow::bail!("the node sent {report:?} as a trade");
    };
    let time = SystemTime::UNIX_EPOCH + Duration::from_nanos(report.timestamp.0);
    let label = execution.labels.as_ref().and_then(|labels| labels.order);
    let names = execution.labels.as_ref().map(|labels| labels.get_names()).unwrap_or_default();
    Ok((
        (day_number, humantime::format_rfc3339_nanos(time).to_string()),
        (format_trade_id(symbol, generation_id, sequence), symbol.to_string()),
        (format_side(side), quantity, price.format_decimal()),
        format!("{liquidity:?}").to_lowercase(),
        (firm, directory.find_firm(firm).ok().map(|record| escape_cell(&record.name)), session),
        (
            format!("#{order_id}"),
            label.map(|label| escape_cell(&format!("#{}", label.client_order_id))),
            label
                .filter(|label| !label.account.is_empty())
                .map(|label| escape_cell(&format!("#{}", label.account))),
        ),
        (names.short_sale, names.capacity),
    ))
}

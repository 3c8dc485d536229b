//! A day's trades as CSV, for the operator and for a member.

use super::{format_side, format_trade_id, print_result};
use anyhow::{Context, Result};
use lotus_config::{WriteMode, escape_cell, publish_file};
use lotus_types::{DropCopy, FirmId, GenerationId, OrderNames, ReportKind};
use serde_json::json;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use tempfile::NamedTempFile;

const TRADE_ID_COLUMN: usize = 2;
const TRADE_COLUMNS: &str = "day time trade_id symbol side quantity price liquidity";
const FIRM_COLUMNS: &str = "firm firm_name";
const ORDER_COLUMNS: &str = "session order_id client_order_id account short_sale capacity";

/// A file that appears only when it is complete.
pub struct TradeFile {
    path: PathBuf,
    directory: PathBuf,
    table: csv::Writer<NamedTempFile>,
    row_count: u64,
    broken_ids: BTreeSet<String>,
}

impl TradeFile {
    /// With `has_firms`, each side must be added with its firm.
    pub fn create(path: PathBuf, has_firms: bool) -> Result<Self> {
        let describe_failure = || format!("cannot write {}", path.display());
        let absolute_path = std::path::absolute(&path).with_context(describe_failure)?;
        let directory = absolute_path.parent().with_context(describe_failure)?.to_owned();
        let file = NamedTempFile::new_in(&directory).with_context(describe_failure)?;
        let mut table = csv::WriterBuilder::new().has_headers(false).from_writer(file);
        let columns = [TRADE_COLUMNS, if has_firms { FIRM_COLUMNS } else { "" }, ORDER_COLUMNS];
        table.write_record(columns.into_iter().flat_map(str::split_whitespace))?;
        Ok(Self { path, directory, table, row_count: 0, broken_ids: BTreeSet::new() })
    }

    /// Adds an `Executed` report, or removes the trade of a `TradeBroken`. `firm` has the firm's name.
    pub fn add_side(
        &mut self,
        (day_number, generation_id): (u32, GenerationId),
        DropCopy { session, report, names, .. }: DropCopy,
        firm: Option<(FirmId, Option<&str>)>,
    ) -> Result<()> {
        let symbol = report.symbol;
        let ReportKind::Executed { sequence, order_id, side, price, quantity, liquidity, .. } =
            report.kind
        else {
            let ReportKind::TradeBroken(execution) = report.kind else {
                anyhow::bail!("the node sent {report:?} as a trade");
            };
            self.broken_ids.insert(format_trade_id(
                symbol,
                generation_id,
                execution.trade_sequence,
            ));
            self.row_count -= 1;
            return Ok(());
        };
        let time = SystemTime::UNIX_EPOCH + Duration::from_nanos(report.timestamp.0);
        let OrderNames { client_order_id, account, short_sale, capacity } =
            names.map(|names| *names).unwrap_or_default();
        // A spreadsheet rounds numbers to 15 digits, so ids have a `#` that makes them text.
        let format_id = |text: &str| (!text.is_empty()).then(|| escape_cell(&format!("#{text}")));
        self.row_count += 1;
        Ok(self.table.serialize((
            (day_number, humantime::format_rfc3339_nanos(time).to_string()),
            (format_trade_id(symbol, generation_id, sequence), symbol.to_string()),
            (format_side(side), quantity, price.format_decimal()),
            format!("{liquidity:?}").to_lowercase(),
            firm.map(|(firm, name)| (firm, name.map(escape_cell))).as_slice(),
            (session, format!("#{order_id}"), format_id(&client_order_id), format_id(&account)),
            (short_sale, capacity),
        ))?)
    }

    /// Moves the file to its path, and prints the result.
    pub fn finish(self, day_number: u32, has_day_ended: bool) -> Result<()> {
        let Self { path, directory, table, row_count, broken_ids } = self;
        let describe_failure = || format!("cannot write {}", path.display());
        let mut file = table.into_inner().map_err(|error| error.into_error())?;
        if !broken_ids.is_empty() {
            file = remove_trades(&file, &broken_ids, &directory).with_context(describe_failure)?;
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

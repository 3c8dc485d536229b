//! `lotus admin trade-file`.

use super::Target;
use crate::output::{TradeFile, start_progress};
use anyhow::{Result, ensure};
use lotus_admin::{Directory, visit_trades, wait_for_any_market_status};
use lotus_partition::TradeQuery;
use lotus_types::{FirmId, PartitionId};
use std::path::PathBuf;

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

    let (mut file, mut has_day_ended) = (TradeFile::create(path, true)?, true);
    let progress = start_progress("Reading partitions", Some(config.partition_count.into()));
    for partition in progress.wrap_iter((0..config.partition_count).map(PartitionId)) {
        let query = TradeQuery { day_number, firm, after_index: 0, includes_orders: false };
        has_day_ended &= visit_trades(&config, partition, query, target.timeout, |side| {
            let name = directory.find_firm(side.firm).ok().map(|record| record.name.as_str());
            file.add_side(
                (day_number, side.generation_id),
                side.to_drop_copy(),
                Some((side.firm, name)),
            )
        })?;
    }
    file.finish(day_number, has_day_ended)
}

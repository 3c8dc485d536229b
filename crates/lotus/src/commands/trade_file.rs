//! `lotus trade-file`.

use crate::arguments::ConnectionArguments;
use crate::output::TradeFile;
use anyhow::{Result, ensure};
use lotus_client::{TradePage, TradePageEnd};
use std::path::PathBuf;

/// Write the trades of the login's firm or risk group on one trading day as CSV
#[derive(clap::Args)]
#[command(mut_arg("timeout", |argument| argument.default_value("60")))]
pub struct Arguments {
    /// The file to write; it appears only when it is complete
    #[arg(value_name = "FILE")]
    path: PathBuf,
    /// The trading day [default: the last that has ended, or else the first]
    #[arg(long = "day", value_name = "NUMBER", value_parser = clap::value_parser!(u32).range(1..))]
    day_number: Option<u32>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(Arguments { path, day_number, connection }: Arguments) -> Result<()> {
    let (mut file, mut last_day_number) = (TradeFile::create(path, false)?, 0);
    let mut subscriber = connection.connect_drop_copy()?;
    let add_page = |TradePage { trades, end }| {
        last_day_number = end.current_day_number.max(last_day_number);
        let origin = (end.day_number, end.generation_id);
        trades.into_iter().try_for_each(|trade| {
            let symbol = trade.report.symbol;
            ensure!(!symbol.lacks_name(), "no node has sent the name of {symbol}; try again");
            file.add_side(origin, trade, None)
        })
    };
    let TradePageEnd { day_number, has_day_ended, .. } =
        subscriber.fetch_trades(day_number.unwrap_or(0), connection.timeout, add_page)?;
    ensure!(
        day_number <= last_day_number,
        "--day {day_number} is after the current day {last_day_number}"
    );
    file.finish(day_number, has_day_ended)
}

//! Converts recorded market data into a script for `lotus bench --script`.
//!
//! The inputs are uncompressed CSV files. The script goes to standard output.

mod bitstamp;
mod nvda;
mod writer;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use std::{fs::File, io::Write, path::PathBuf};
use writer::{Pacing, ScriptWriter};

#[derive(Parser)]
#[command(about = "Converts recorded market data into a script for `lotus bench --script`")]
struct Arguments {
    #[command(flatten)]
    pacing: Pacing,
    /// Also writes the recorded fills, with the script's order ids, to this CSV file
    #[arg(long, value_name = "FILE", global = true)]
    fills: Option<PathBuf>,
    #[command(subcommand)]
    source: Source,
}

#[derive(Subcommand)]
enum Source {
    /// The NVDA sample of the R package `orderbook`
    Nvda { events: PathBuf },
    /// The Bitstamp BTC/USD sample of the Python package `ob-analytics`
    Bitstamp { orders: PathBuf, trades: PathBuf },
}

fn open_file(path: &PathBuf) -> Result<File> {
    File::open(path).with_context(|| format!("cannot open {}", path.display()))
}

fn main() -> Result<()> {
    let Arguments { pacing, fills, source } = Arguments::parse();
    let mut writer = ScriptWriter::new(pacing);
    match source {
        Source::Nvda { events } => nvda::convert_events(open_file(&events)?, &mut writer)?,
        Source::Bitstamp { orders, trades } => {
            bitstamp::convert_events(open_file(&orders)?, open_file(&trades)?, &mut writer)?;
        }
    }
    if let Some(path) = fills {
        std::fs::write(&path, &writer.fills)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    std::io::stdout().write_all(writer.script.as_bytes())?;
    for (reason, count) in writer.skipped_counts {
        eprintln!("skipped {count} rows: {reason}");
    }
    Ok(())
}

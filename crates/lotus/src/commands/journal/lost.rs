//! The files with what a superseded site has and the promoted one lacks.

use super::export::{Kind, write_request, write_trade};
use anyhow::Result;
use lotus_admin::{SiteView, open_journals, replay_losses};
use lotus_config::{ClusterConfig, WriteMode, write_file};
use lotus_types::{FeedEvent, JournalRecord};
use std::collections::HashSet;
use std::io::Write;
use std::path::Path;

/// The requests, the trades and the breaks of trades, and then [`LOST_GAPS_FILE`].
pub const LOST_FILES: [&str; 4] =
    ["lost-requests.csv", "lost-trades.csv", "lost-breaks.csv", LOST_GAPS_FILE];
/// The entries that may be lost, and that no journal has any more. It exists only if there are any.
pub const LOST_GAPS_FILE: &str = "lost-gaps.csv";

/// Writes [`LOST_FILES`] into `directory`, from the journals of the stopped site `config`.
pub fn write_lost_files(
    config: &ClusterConfig,
    primary: &SiteView,
    directory: &Path,
) -> Result<()> {
    let opened = open_journals(config)?;
    let headers = [Kind::Requests.get_header(), Kind::Trades.get_header(), "symbol,sequence"];
    let mut files = headers.map(|header| format!("{header}\n").into_bytes());
    let mut gap_rows = String::new();
    for (&partition, status) in &primary.partitions {
        let Some(promotion) = status.site.find_promotion(config.cluster_id) else { continue };
        let ([requests, trades, breaks], no_trades) = (&mut files, HashSet::new());
        let (mut written, mut maker) = (Ok(()), None);
        let gaps = replay_losses(config, &opened, (partition, promotion), |record| {
            let result = match record {
                JournalRecord::Request(applied) if !applied.request.symbol.is_reserved() => {
                    write_request(requests, &applied)
                }
                JournalRecord::Report(session, report) if !report.symbol.is_reserved() => {
                    write_trade(trades, session, &report, &no_trades, &mut maker)
                }
                JournalRecord::Feed(message)
                    if let FeedEvent::TradeBroken { trade_sequence } = message.event =>
                {
                    writeln!(breaks, "{},{trade_sequence}", message.symbol)
                }
                _ => Ok(()),
            };
            if result.is_err() {
                written = result;
            }
        })?;
        written?;
        gap_rows
            .extend(gaps.iter().map(|gap| format!("{partition},{},{}\n", gap.start(), gap.end())));
    }
    let gaps_path = directory.join(LOST_GAPS_FILE);
    if !gap_rows.is_empty() {
        let contents = format!("partition,first_index,last_index\n{gap_rows}");
        write_file(&gaps_path, contents.as_bytes(), WriteMode::Replace)?;
    } else if gaps_path.exists() {
        std::fs::remove_file(gaps_path)?;
    }
    for (name, contents) in LOST_FILES.iter().zip(&files) {
        write_file(&directory.join(name), contents, WriteMode::Replace)?;
    }
    Ok(())
}

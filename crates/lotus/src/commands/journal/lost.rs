//! The files with what a superseded site has and the promoted one lacks.

use super::export::{Kind, write_request, write_trade};
use anyhow::Result;
use lotus_admin::{SiteView, open_journals};
use lotus_config::{ClusterConfig, WriteMode, write_file};
use lotus_types::{FeedEvent, JournalRecord};
use std::collections::HashSet;
use std::io::Write;
use std::path::Path;

/// The requests, the trades and the breaks of trades.
pub const LOST_FILES: [&str; 3] = ["lost-requests.csv", "lost-trades.csv", "lost-breaks.csv"];

/// Writes [`LOST_FILES`] into `directory`, from the journals of the stopped site `config`.
pub fn write_lost_files(
    config: &ClusterConfig,
    primary: &SiteView,
    directory: &Path,
) -> Result<()> {
    let opened = open_journals(config)?;
    let headers = [Kind::Requests.get_header(), Kind::Trades.get_header(), "symbol,sequence"];
    let mut files = headers.map(|header| format!("{header}\n").into_bytes());
    for (&partition, status) in &primary.partitions {
        let Some(promotion) = status.site.find_promotion(config.cluster_id) else { continue };
        let ([requests, trades, breaks], no_trades) = (&mut files, HashSet::new());
        let (mut written, mut maker) = (Ok(()), None);
        opened.journals.replay_lost_entries(partition, promotion, |record| {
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
    }
    for (name, contents) in LOST_FILES.iter().zip(&files) {
        write_file(&directory.join(name), contents, WriteMode::Replace)?;
    }
    Ok(())
}

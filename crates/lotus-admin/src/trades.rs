//! Reads and breaks a trading day's trades on a running cluster.

use crate::broadcast::NODE_TIMEOUT;
use crate::replicas::Replicas;
use crate::standby::retry_on_primary;
use crate::{AdminClient, ClusterStatus, fetch_connections};
use anyhow::{Context, Result, bail};
use lotus_config::ClusterConfig;
use lotus_partition::{TradePage, TradeQuery, TradeSide};
use lotus_types::{BrokenExecution, BrokenSide, PartitionId, Sequence, SessionId, Symbol};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

const TRADE_PAGE_TIMEOUT: Duration = Duration::from_secs(120);

/// Passes the trades of one partition to `visit`, continuing at another replica if one fails.
/// Returns whether the day has ended.
pub fn visit_trades(
    config: &ClusterConfig,
    partition: PartitionId,
    query: TradeQuery,
    timeout: Duration,
    mut visit: impl FnMut(TradeSide) -> Result<()>,
) -> Result<bool> {
    std::thread::scope(|scope| {
        // The next page is fetched while the last is visited.
        let (sender, receiver) = std::sync::mpsc::sync_channel(1);
        let send_sides = move |sides| Ok(sender.send(sides)?);
        let fetcher =
            scope.spawn(move || fetch_pages(config, partition, query, timeout, send_sides));
        receiver.into_iter().flatten().try_for_each(&mut visit)?;
        fetcher.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

fn fetch_pages(
    config: &ClusterConfig,
    partition: PartitionId,
    mut query: TradeQuery,
    timeout: Duration,
    visit: impl Fn(Vec<TradeSide>) -> Result<()>,
) -> Result<bool> {
    let mut replicas = Replicas::find(config, partition, timeout)?;
    loop {
        let fetch_page = |replicas: &mut Replicas| {
            replicas.post_json::<TradePage>((partition, "trades"), &query, TRADE_PAGE_TIMEOUT)
        };
        let start = Instant::now();
        let page = match fetch_page(&mut replicas) {
            // Every replica fails during an election, and one that has failed earlier may be back.
            Err(_) if start.elapsed() < TRADE_PAGE_TIMEOUT => {
                replicas = Replicas::find(config, partition, timeout)?;
                fetch_page(&mut replicas)?
            }
            result => result?,
        };
        visit(page.sides)?;
        let Some(next_index) = page.next_index else { return Ok(page.has_day_ended) };
        query.after_index = next_index;
    }
}

/// The JSON body of `POST /partitions/{partition}/broken-trades`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BreakRequest {
    /// The instrument.
    pub symbol: Symbol,
    /// The `sequence` of the trade's reports.
    pub trade_sequence: Sequence,
}

/// One party to a broken trade. Commands of the previous release read it too.
#[derive(Debug, Serialize, Deserialize)]
pub struct BreakParty {
    session: SessionId,
    execution: BrokenExecution,
}

impl From<&BrokenSide> for BreakParty {
    fn from(&BrokenSide { session, execution, .. }: &BrokenSide) -> Self {
        Self { session, execution }
    }
}

/// The leader's answer to a [`BreakRequest`].
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BreakResponse {
    /// This request or an earlier one has broken the trade.
    Broken(Vec<BreakParty>),
    /// The current day has no such trade.
    Missing,
    /// Before rules version 5: the trade precedes a restore or a forced recovery.
    BeforeGeneration,
    /// The break needs a part of the day that is neither retained nor in the leader's archive directory.
    Expired,
    /// Every attempt was out of date when it was applied.
    Busy,
}

/// What the operator must know after a break.
#[derive(Debug)]
pub struct BreakSummary {
    /// The trade, and then one line for each of `unnotified_sessions`.
    pub text: String,
    /// The parties that are not connected.
    pub unnotified_sessions: Vec<SessionId>,
}

/// Breaks a trade of the current day, at most once however often it is called, and describes it.
pub fn break_trade(
    config: &ClusterConfig,
    request: BreakRequest,
    timeout: Duration,
) -> Result<BreakSummary> {
    let BreakRequest { symbol, trade_sequence } = request;
    let partition = symbol.get_partition(config.partition_count);
    let response = retry_on_primary(config, timeout, || {
        let status = ClusterStatus::fetch(config, NODE_TIMEOUT);
        let leader = status.partitions.get(usize::from(partition.0)).and_then(|found| found.leader);
        let leader = leader.with_context(|| format!("partition {partition} has no leader"))?;
        let client =
            AdminClient::for_cluster(config, status.nodes[usize::from(leader)].admin_address);
        client.with_timeout(timeout).post_to_replica((partition, "broken-trades"), &request)
    });
    let warning = "the trade may have been broken; repeat the command";
    match response.map_err(|error| crate::admin::add_doubt_context(error, warning))? {
        BreakResponse::Broken(sides) => summarize_break(config, request, &sides),
        BreakResponse::Missing => {
            bail!("the current trading day has no trade {symbol}#{trade_sequence}")
        }
        BreakResponse::BeforeGeneration => bail!(
            "{symbol}#{trade_sequence} stands and cannot be broken, because it precedes a restore or \
             forced recovery of partition {partition}, and the upgrade is not finalized; run \
             `lotus admin upgrade finalize` first"
        ),
        BreakResponse::Expired => bail!(
            "{symbol}#{trade_sequence}, or the price before it, is in a part of the day that has \
             expired and is not in the archive_directory of the leader of partition {partition}"
        ),
        BreakResponse::Busy => {
            bail!("the break of {symbol}#{trade_sequence} is not confirmed; repeat the command")
        }
    }
}

fn summarize_break(
    config: &ClusterConfig,
    BreakRequest { symbol, trade_sequence }: BreakRequest,
    sides: &[BreakParty],
) -> Result<BreakSummary> {
    let [first, second] = sides else { bail!("the node sent the sides {sides:?}") };
    let (quantity, price) = (first.execution.quantity, first.execution.price.format_decimal());
    let mut text = format!(
        "Trade {symbol}#{trade_sequence} is broken: {quantity} at {price} between sessions {} and {}.",
        first.session, second.session
    );
    // The break has committed, so a failure here must not fail the command.
    let connections =
        fetch_connections(config, None, None).map_or(Vec::new(), |list| list.connections);
    let mut unnotified_sessions = Vec::new();
    for session in BTreeSet::from([first.session, second.session]) {
        if connections.iter().any(|view| view.session == session) {
            continue;
        }
        text += &format!("\nSession {session} is not connected. Its next login reports the break.");
        unnotified_sessions.push(session);
    }
    Ok(BreakSummary { text, unnotified_sessions })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_and_writes_the_answer_to_a_break_as_release_0_4_0_does() {
        let mut party = serde_json::json!({
            "session": 1,
            "execution": {
                "trade_sequence": 3, "execution_number": 2, "order_id": 7, "side": "Sell",
                "price": 10000, "quantity": 1, "remaining_quantity": 0, "is_canceled": false,
                "executed_quantity": 1, "average_price": 100000000,
            },
            "label": null,
        });

        let response: BreakResponse =
            serde_json::from_value(serde_json::json!({ "broken": [party] })).unwrap();

        // That release reads a missing `label` as null.
        party.as_object_mut().unwrap().remove("label");
        assert_eq!(serde_json::json!(response), serde_json::json!({ "broken": [party] }));
    }
}

//! Reads and changes the trading day of a whole cluster through the admin API.

use crate::broadcast::{call_all_nodes, list_responsive_nodes};
use crate::standby::{PrimaryCheck, check_primary, retry_on_primary};
use crate::{AdminClient, ClusterStatus, fetch_command_ids};
use anyhow::{Context, Result, bail, ensure};
use lotus_config::ClusterConfig;
use lotus_days::DayRegister;
use lotus_partition::{MarketError, MarketRequest, MarketStatus};
use lotus_types::{CommandIds, CommandSubject, PartitionId, TradingPhase};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const NODE_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A node's answer to `GET /market` and `POST /market`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarketResponse {
    /// The partitions that the node leads. They do not show the effect of this request yet.
    pub partitions: Vec<MarketStatus>,
    /// Why the request can never take effect.
    pub rejection: Option<String>,
}

/// A node's answer to `GET /days`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DaysResponse {
    /// The version of the node's control records.
    pub version: u64,
    /// The issued days.
    pub register: DayRegister,
}

/// The JSON body of `POST /market-commands`, which a command repeats while it waits.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MarketSubmission {
    /// Identifies the command. A partition remembers only recent ones.
    pub command_id: u64,
    /// What to do.
    pub request: MarketRequest,
    /// The partitions that have confirmed the command, and do not get it again.
    pub confirmed_partitions: Vec<PartitionId>,
    /// For a phase, the latest current day of any partition when the command started.
    pub day_number: Option<u32>,
    /// What [`fetch_command_ids`] returned at the start of the command.
    pub observed_ids: CommandIds,
}

/// Returns the status of each partition that has a leader, in partition order.
pub fn fetch_market_status(config: &ClusterConfig) -> Result<Vec<MarketStatus>> {
    merge_responses(call_nodes(config, |client| client.get_json("/market"))?)
}

/// Like [`fetch_market_status`], but waits up to `timeout` until some partition has a leader.
pub fn wait_for_any_market_status(
    config: &ClusterConfig,
    timeout: Duration,
) -> Result<Vec<MarketStatus>> {
    retry_on_primary(config, timeout, || {
        let statuses = fetch_market_status(config)?;
        ensure!(!statuses.is_empty(), "no partition has a leader after {timeout:?}");
        Ok(statuses)
    })
}

/// Like [`fetch_market_status`], but waits up to `timeout` until every partition has a leader
/// that has applied the earlier requests.
pub fn wait_for_market_status(
    config: &ClusterConfig,
    timeout: Duration,
) -> Result<Vec<MarketStatus>> {
    let (start, mut statuses) = (Instant::now(), fetch_market_status(config)?);
    let mut primary_check = PrimaryCheck::new();
    while statuses.len() < config.partition_count.into()
        || statuses.iter().any(|status| status.has_pending_request)
    {
        if start.elapsed() >= timeout {
            let count = usize::from(config.partition_count) - statuses.len();
            ensure!(count == 0, "{count} partitions have no leader after {timeout:?}");
            bail!("an earlier request is still uncommitted after {timeout:?}");
        }
        primary_check.poll_role(config)?;
        std::thread::sleep(POLL_INTERVAL);
        statuses = fetch_market_status(config).unwrap_or_default();
    }
    Ok(statuses)
}

/// Returns the latest day that any partition has opened, which completes an interrupted end of day.
/// A day that has not opened does not end, because retention would count it in place of a real one.
pub fn select_day_to_end(config: &ClusterConfig, timeout: Duration) -> Result<u32> {
    let observed_ids = fetch_command_ids(config, Some(CommandSubject::Phase))?;
    let statuses = wait_for_market_status(config, timeout)
        .context("cannot read the day number, so nothing was changed")?;
    let (current_ids, later_ids) =
        crate::command_ids::fetch_ordered_ids(config, CommandSubject::Phase)?;
    ensure!(
        current_ids.is_subset(&observed_ids) && later_ids.is_subset(&observed_ids),
        "nothing was changed: {}",
        MarketError::Superseded
    );
    let get_opened_day = |status: &MarketStatus| match status.has_day_opened {
        true => status.day_number,
        false => status.ended_day_number,
    };
    Ok(statuses.iter().map(get_opened_day).max().unwrap_or_default())
}

/// Lets the full disks use a part of their reserve, so that they can store a cut of the journal.
/// Returns the error of each node that has failed, because the others may be a quorum.
pub fn release_disk_reserves(config: &ClusterConfig) -> Result<Vec<anyhow::Error>> {
    let responsive_nodes = list_responsive_nodes(config)?;
    let is_responsive = |id| responsive_nodes.iter().any(|node| node.id == id);
    let status = ClusterStatus::fetch_nodes(config, NODE_TIMEOUT, is_responsive);
    let full_nodes = status.nodes.iter().filter(|node| status.is_disk_full(node.id));
    let results = crate::map_concurrently(full_nodes, |node| {
        (AdminClient::for_cluster(config, node.admin_address))
            .post_json::<()>("/release-reserve", &())
            .with_context(|| format!("cannot release the disk reserve of node {}", node.id))
    });
    Ok(results.into_iter().filter_map(Result::err).collect())
}

/// Repeats `request` until every partition that it applies to has committed its complete effect,
/// and returns their states at that point.
pub fn execute_market_request(
    config: &ClusterConfig,
    request: MarketRequest,
    timeout: Duration,
) -> Result<Vec<MarketStatus>> {
    let observed_ids = fetch_command_ids(config, request.get_subject())?;
    check_primary(config)?;
    let mut pending: Vec<_> = match request.get_symbol() {
        Some(symbol) => vec![symbol.get_partition(config.partition_count).0],
        None => (0..config.partition_count).collect(),
    };
    let (start, mut completed) = (Instant::now(), Vec::new());
    let day_number = match request {
        MarketRequest::SetPhase { phase } => {
            select_phase_day(&fetch_market_status(config)?, phase)?
        }
        _ => None,
    };
    let mut submission = MarketSubmission {
        day_number,
        command_id: getrandom::u64()?,
        request,
        confirmed_partitions: Vec::new(),
        observed_ids,
    };
    let submit = |submission: &MarketSubmission| {
        call_nodes(config, |client| client.post_json("/market-commands", submission))
    };
    let (mut responses, mut primary_check) = (submit(&submission)?, PrimaryCheck::new());
    loop {
        let statuses = merge_responses(responses)?;
        let waits = describe_waits(&statuses, config.partition_count);
        let confirmed = statuses.iter().filter(|status| {
            submission.confirmed_partitions.contains(&status.partition)
                && status.listed_instrument_count > 0
        });
        let reversals = Vec::from_iter(confirmed.map(|status| request.is_reversed(status)));
        // A resume by name can end every halt of one partition.
        let is_reversed = reversals.contains(&true)
            && (request != MarketRequest::HaltAll || !reversals.contains(&false));
        for status in statuses {
            if pending.contains(&status.partition.0) && request.is_confirmed(&status) {
                pending.retain(|&partition| partition != status.partition.0);
                submission.confirmed_partitions.push(status.partition);
                completed.push(MarketStatus { has_applied_request: false, ..status });
            }
        }
        if pending.is_empty() {
            return Ok(completed);
        } else if is_reversed {
            bail!(
                "a later command or the schedule has reversed the request, so it is no longer sent \
                 to partitions {pending:?}; `lotus admin market` shows their state"
            );
        } else if start.elapsed() >= timeout {
            bail!(
                "partitions {pending:?} have not completed the request after {timeout:?}{waits}; \
                 it may still take effect, and `lotus admin market` shows whether it has"
            );
        }
        primary_check.poll_role(config).context("the request may have taken effect in part")?;
        std::thread::sleep(POLL_INTERVAL);
        // The request may be partly applied, so a restart of all nodes must not abort it.
        responses = submit(&submission).unwrap_or_default();
    }
}

/// Returns the day to which an operator's `phase` applies. An opening ends every earlier day, so it
/// fails if a partition still trades within the hours of one.
fn select_phase_day(statuses: &[MarketStatus], phase: TradingPhase) -> Result<Option<u32>> {
    let day_number =
        statuses.iter().map(|status| status.day_number + u32::from(status.is_ending_day)).max();
    let is_ended_everywhere = |day_number| {
        let has_ended =
            |other: &&MarketStatus| other.day_number + u32::from(other.is_ending_day) > day_number;
        statuses.iter().filter(has_ended).any(|other| !other.is_end_scheduled)
    };
    let is_open_in_earlier_day = |status: &&MarketStatus| {
        Some(status.day_number) < day_number
            && status.phase != TradingPhase::Closed
            && (status.next_transition.is_some() || !is_ended_everywhere(status.day_number))
    };
    match statuses.iter().find(is_open_in_earlier_day) {
        Some(MarketStatus { partition, day_number, .. }) if phase != TradingPhase::Closed => bail!(
            "partition {partition} still trades day {day_number}, which another has ended; nothing \
             was changed. Run `lotus admin phase closed` to close it, or `lotus admin end-day` \
             before you open the next day"
        ),
        _ => Ok(day_number),
    }
}

/// Returns the partitions that `statuses` lack.
pub fn list_leaderless_partitions(statuses: &[MarketStatus], partition_count: u16) -> Vec<u16> {
    let is_missing = |id: &u16| statuses.iter().all(|status| status.partition.0 != *id);
    (0..partition_count).filter(is_missing).collect()
}

/// Returns a clause with the reason why partitions cannot open, or an empty string.
fn describe_waits(statuses: &[MarketStatus], partition_count: u16) -> String {
    let missing = list_leaderless_partitions(statuses, partition_count);
    match statuses.iter().find_map(|status| status.wait_cause) {
        Some(cause) if missing.is_empty() => format!(", because {cause}"),
        Some(cause) => format!(", because {cause}, and partitions {missing:?} have no leader"),
        None => String::new(),
    }
}

/// Returns the newest trading days that a node has.
pub fn fetch_day_register(config: &ClusterConfig) -> Result<DayRegister> {
    let answers =
        call_all_nodes::<DaysResponse>(config, NODE_TIMEOUT, |client| client.get_json("/days"))?;
    Ok(answers
        .into_values()
        .max_by_key(|answer| answer.version)
        .context("no node answers")?
        .register)
}

/// Calls all nodes concurrently. Fails only if none answers.
fn call_nodes(
    config: &ClusterConfig,
    call_node: impl Fn(&AdminClient) -> Result<MarketResponse> + Sync,
) -> Result<Vec<MarketResponse>> {
    Ok(call_all_nodes(config, NODE_TIMEOUT, call_node)?.into_values().collect())
}

/// A deposed leader may still answer, so the newest status of each partition wins.
fn merge_responses(responses: Vec<MarketResponse>) -> Result<Vec<MarketStatus>> {
    if let Some(rejection) = responses.iter().find_map(|response| response.rejection.as_ref()) {
        bail!("{rejection}");
    }
    let mut statuses: Vec<_> =
        responses.into_iter().flat_map(|response| response.partitions).collect();
    statuses.sort_by_key(|status| status.applied_index);
    let newest: BTreeMap<PartitionId, _> =
        statuses.into_iter().map(|status| (status.partition, status)).collect();
    Ok(newest.into_values().collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use TradingPhase::{Closed, ClosingAuction, Continuous};

    fn create_status(day_number: u32, phase: TradingPhase, has_schedule: bool) -> MarketStatus {
        let transition = lotus_types::Transition::EndDay;
        MarketStatus {
            partition: PartitionId(0),
            applied_index: 1,
            phase,
            day_number,
            business_date: None,
            next_transition: has_schedule
                .then(|| lotus_days::ScheduledTransition { time: Default::default(), transition }),
            wait_cause: None,
            ended_day_number: day_number - 1,
            is_end_scheduled: false,
            has_applied_request: false,
            has_pending_request: false,
            is_ending_day: false,
            has_day_opened: phase != Closed,
            listed_instrument_count: 1,
            pending_instrument_count: 0,
            unhalted_instrument_count: 1,
            is_venue_halted: false,
            is_resuming_venue: false,
            cut_count: 0,
            interruptions: Vec::new(),
        }
    }

    #[test]
    fn refuses_a_phase_that_would_end_a_scheduled_day_in_which_a_partition_trades() {
        for (earlier_phase, has_schedule, phase, expected) in [
            (Continuous, true, ClosingAuction, None),
            (Continuous, true, Closed, Some(2)),
            (Closed, true, Continuous, Some(2)),
            (Continuous, false, Continuous, Some(2)),
        ] {
            let statuses = [(1, earlier_phase), (2, Closed)]
                .map(|(day_number, phase)| create_status(day_number, phase, has_schedule));
            assert_eq!(select_phase_day(&statuses, phase).ok().flatten(), expected);
        }
    }

    #[test]
    fn refuses_a_phase_that_would_end_an_undated_day_which_only_a_removed_schedule_has_ended() {
        let early = MarketStatus { is_end_scheduled: true, ..create_status(2, Closed, false) };
        let statuses = [create_status(1, Continuous, false), early];
        assert!(select_phase_day(&statuses, Continuous).is_err());
    }
}

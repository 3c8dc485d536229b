//! The result of a run. `docs/internals/benchmarking.md` defines the main keys.

use crate::statistics::{Counts, IntervalReport, RequestReport, Summary};
use lotus_runtime::LongestActivations;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt};

/// The summary of a longer run names only its worst second.
const MAX_LISTED_SECOND_COUNT: usize = 30;

/// Serializes as the JSON report, and displays as a short summary.
#[derive(Clone, Debug, Serialize)]
pub struct BenchReport {
    #[serde(flatten)]
    pub(crate) requests: RequestReport,
    pub(crate) longest_outage_ms: Option<f64>,
    pub(crate) longest_probe_gap_ms: f64,
    pub(crate) leader_changes: u64,
    pub(crate) catch_up_seconds: Option<f64>,
    pub(crate) max_rss_mb: f64,
    pub(crate) disk_growth_mb: f64,
    pub(crate) steal_share: Option<f64>,
    pub(crate) cpu_us_per_request: Option<f64>,
    pub(crate) generator_us_per_request: Option<f64>,
    pub(crate) is_pinned: bool,
    pub(crate) longest_activations: Option<LongestActivations>,
    pub(crate) faults: Vec<FaultReport>,
    pub(crate) heavy_member: Option<HeavyMemberReport>,
    pub(crate) counters: BTreeMap<String, u64>,
    pub(crate) journaled_requests: Option<u64>,
    pub(crate) seconds: Vec<SecondReport>,
    pub(crate) timeline: Vec<IntervalReport>,
    /// Empty if the history is correct.
    pub violations: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct SecondReport {
    #[serde(flatten)]
    pub requests: Summary,
    pub max_rss_mb: Option<f64>,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct FaultReport {
    pub spec: String,
    pub nodes: Vec<u16>,
    pub start_seconds: f64,
    pub outage_ms: Option<f64>,
}

/// The requests of `--heavy-member` during the load.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HeavyMemberReport {
    pub journaled: u64,
    pub refused: u64,
    pub unanswered: u64,
    /// From one of its requests to the final outcome, or `None` if one got none.
    pub longest_request_ms: Option<f64>,
    /// Logins without a position.
    pub replays: u64,
    /// False if the delivery of the three firms' reports stalled after the load.
    pub has_every_report: bool,
    pub bystander: BystanderReport,
}

/// Another firm's cancels and kill switches that removed an order. Times include retries.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BystanderReport {
    pub cancels: u64,
    pub cancel_max_ms: f64,
    pub kill_switches: u64,
    pub kill_switch_max_ms: f64,
    /// Attempts of either kind that were refused, removed nothing or never completed.
    pub failed: u64,
}

impl fmt::Display for HeavyMemberReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { journaled, refused, unanswered, replays, has_every_report, bystander, .. } =
            *self;
        let longest_ms = format_number(self.longest_request_ms);
        let delivery = if has_every_report { "complete" } else { "incomplete" };
        let BystanderReport { cancels, cancel_max_ms, kill_switches, kill_switch_max_ms, failed } =
            bystander;
        write!(
            formatter,
            "Heavy member: {journaled} journaled, {refused} refused, {unanswered} unanswered, \
             {replays} replays; longest request {longest_ms} ms; reports {delivery}\n\
             Bystander: {cancels} cancels within {cancel_max_ms:.3} ms, {kill_switches} kill switches \
             within {kill_switch_max_ms:.3} ms, {failed} failed"
        )
    }
}

pub(crate) fn format_number(value: Option<f64>) -> String {
    value.map_or("-".to_owned(), |value| format!("{value:.3}"))
}

fn write_summary(formatter: &mut fmt::Formatter<'_>, name: &str, summary: &Summary) -> fmt::Result {
    let Counts { offered, accepted, rejected, refused, unanswered, missed } = summary.counts;
    let [p50, p99, p999] = [summary.p50_ms, summary.p99_ms, summary.p999_ms].map(format_number);
    writeln!(
        formatter,
        "{name}: {offered} offered, {accepted} accepted, {rejected} rejected, {refused} refused, \
         {unanswered} unanswered; {missed} missed ({:.3}%); p50 {p50}, p99 {p99}, p99.9 {p999} ms",
        summary.counts.compute_missed_percent()
    )
}

/// Writes the set with the highest share of missed requests, or else the highest p99.
fn write_worst<'a>(
    formatter: &mut fmt::Formatter<'_>,
    name: &str,
    summaries: impl Iterator<Item = (impl fmt::Display, &'a Summary)>,
) -> fmt::Result {
    // Non-negative floats are ordered like their bits.
    let worst = summaries.max_by_key(|(_, summary)| {
        [summary.counts.compute_missed_percent(), summary.p99_ms.unwrap_or(0.0)].map(f64::to_bits)
    });
    worst.map_or(Ok(()), |(index, summary)| {
        write_summary(formatter, &format!("Worst {name} ({index})"), summary)
    })
}

impl BenchReport {
    fn write_seconds(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = self.seconds.iter().map(|second| &second.requests);
        write_worst(formatter, "second", seconds.clone().enumerate())?;
        if self.seconds.len() > MAX_LISTED_SECOND_COUNT {
            return Ok(());
        }
        let join =
            |format: fn(&Summary) -> String| Vec::from_iter(seconds.clone().map(format)).join(" ");
        writeln!(
            formatter,
            "p50 of each second: {}\np99 of each second: {}\nMissed in each second: {}",
            join(|second| format_number(second.p50_ms)),
            join(|second| format_number(second.p99_ms)),
            join(|second| second.counts.missed.to_string()),
        )
    }
}

impl fmt::Display for BenchReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let requests = &self.requests;
        write_summary(formatter, "All requests", &requests.all)?;
        for (subset, summary) in &requests.subsets {
            write_summary(formatter, &format!("  {subset:?}"), summary)?;
        }
        self.heavy_member.iter().try_for_each(|report| writeln!(formatter, "{report}"))?;
        self.write_seconds(formatter)?;
        write_worst(formatter, "gateway", requests.gateways.iter())?;
        if !requests.refusals.is_empty() {
            writeln!(formatter, "Refusals: {:?}", requests.refusals)?;
        }
        let [cancel, feed, accepted, response, lag, max_lag] = [
            requests.cancel_p99_ms,
            requests.feed_p99_ms,
            requests.accepted_p99_ms,
            requests.response_p99_ms,
            requests.generator_lag_p99_ms,
            requests.generator_lag_max_ms,
        ]
        .map(format_number);
        writeln!(
            formatter,
            "p99: cancels {cancel}, feed {feed}, accepted orders {accepted}, first response {response} ms\n\
             Generators behind schedule: p99 {lag}, maximum {max_lag} ms\n\
             Cluster: {} leader changes, catch-up {} s, largest node {:.0} MB, disk growth {:.0} MB, \
             steal share {}",
            self.leader_changes,
            format_number(self.catch_up_seconds),
            self.max_rss_mb,
            self.disk_growth_mb,
            format_number(self.steal_share),
        )?;
        writeln!(
            formatter,
            "CPU per request: nodes {}, generators {} µs; threads {}",
            format_number(self.cpu_us_per_request),
            format_number(self.generator_us_per_request),
            if self.is_pinned { "pinned" } else { "not pinned" },
        )?;
        if let Some(LongestActivations { by_reductions, by_duration }) = &self.longest_activations {
            writeln!(
                formatter,
                "Longest activations: {} reductions in {}; {} µs for {} reductions in {}",
                by_reductions.reduction_count,
                by_reductions.process,
                by_duration.duration_us,
                by_duration.reduction_count,
                by_duration.process,
            )?;
        }
        if self.longest_probe_gap_ms > 0.0 {
            writeln!(formatter, "Longest probe gap: {:.3} ms", self.longest_probe_gap_ms)?;
        }
        for FaultReport { spec, nodes, outage_ms, .. } in &self.faults {
            writeln!(
                formatter,
                "Fault {spec} on nodes {nodes:?}: outage {} ms",
                format_number(*outage_ms)
            )?;
        }
        match self.journaled_requests {
            Some(count) => write!(formatter, "History: {count} journaled requests, ")?,
            None => write!(formatter, "History: recorded but not checked; the clients found ")?,
        }
        write!(formatter, "{} violations", self.violations.len())?;
        self.violations.iter().try_for_each(|violation| write!(formatter, "\n  {violation}"))
    }
}

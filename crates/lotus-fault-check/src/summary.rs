//! The result of a run.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use crate::check::{Findings, Rule};
use crate::faults::FaultKind;
use crate::record::{MILLISECOND, Record};

/// What a run did and found. `Display` prints the report.
#[derive(Default)]
pub struct Summary {
    /// The results of all partitions.
    pub findings: Findings,
    /// Each partition's records, with [`crate::Options::retains_records`].
    pub recordings: Vec<Vec<Record>>,
    /// The journals and logs of a failed run.
    pub kept_directory: Option<PathBuf>,
    pub(crate) fault_counts: BTreeMap<FaultKind, u64>,
    pub(crate) login_count: u64,
    pub(crate) load_duration: Duration,
    pub(crate) audit_duration: Duration,
    pub(crate) steal_share: f64,
}

impl Summary {
    /// Returns CSV with one row for each second of the load.
    pub(crate) fn format_timeline(&self) -> String {
        let mut text = String::from("unix_time,requests,refused,mean_wait_ms,longest_gap_ms\n");
        for (time, second) in &self.findings.seconds {
            let mean_wait = second.total_wait / second.request_count.max(1);
            text += &format!(
                "{time},{},{},{:.2},{}\n",
                second.request_count,
                second.refusal_count,
                mean_wait as f64 / MILLISECOND as f64,
                second.longest_gap / MILLISECOND,
            );
        }
        text
    }
}

fn join_counts<Name: fmt::Display>(
    counts: impl IntoIterator<Item = (Name, impl fmt::Display)>,
) -> String {
    let items: Vec<_> = counts.into_iter().map(|(name, count)| format!("{count} {name}")).collect();
    items.join(", ")
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let findings = &self.findings;
        writeln!(formatter, "{:<10} {:>11} {:>10}  Rule", "Promise", "Checked", "Violations")?;
        for &(rule, promise, description) in Rule::ALL {
            let tally = findings.get_tally(rule);
            let (checks, violations) = (tally.check_count, tally.violation_count);
            writeln!(formatter, "{promise:<10} {checks:>11} {violations:>10}  {description}")?;
        }
        let request_count = findings.get_tally(Rule::Outcome).check_count;
        let refusal_count: u64 = findings.refusals.values().sum();
        let refusal_percent = 100.0 * refusal_count as f64 / request_count.max(1) as f64;
        let seconds = self.load_duration.as_secs_f64();
        let rate = request_count as f64 / seconds;
        let faults =
            join_counts(self.fault_counts.iter().map(|(kind, count)| (format!("{kind:?}"), count)));
        let [counters, refusals] = [&findings.counters, &findings.refusals].map(join_counts);
        let longest_gap = findings.seconds.values().map(|second| second.longest_gap).max();
        let [limited_gap, gap, wait] =
            [findings.longest_limited_gap, longest_gap.unwrap_or(0), findings.longest_outcome_wait]
                .map(|time| time / MILLISECOND);
        writeln!(
            formatter,
            "\nRequests: {request_count} in {seconds:.0} s ({rate:.0}/s), with {} logins\n\
             Counts: {counters}\n\
             Refusals: {refusal_count} ({refusal_percent:.2}%): {refusals}\n\
             Faults: {faults}\n\
             Longest gap: {limited_gap} ms with a quorum, {gap} ms overall\n\
             Longest wait for an outcome: {wait} ms\n\
             Steal: {:.2}% of the host's CPU time during the load\n\
             Replays and journal checks after the load: {:.1?}",
            self.login_count,
            100.0 * self.steal_share,
            self.audit_duration,
        )?;
        for &(rule, promise, _) in Rule::ALL {
            for example in &findings.get_tally(rule).examples {
                writeln!(formatter, "Violation of {promise} ({rule:?}): {example}")?;
            }
        }
        if let Some(directory) = &self.kept_directory {
            writeln!(formatter, "The journals and logs are in {}", directory.display())?;
        }
        writeln!(formatter, "{}", if findings.has_violations() { "FAILED" } else { "PASSED" })
    }
}

//! The rules, and how often each was checked and violated.

use std::collections::BTreeMap;

use crate::record::SECOND;

const MAX_EXAMPLE_COUNT: usize = 4;

macro_rules! define_rules {
    ($($name:ident: $promise:literal, $description:literal;)+) => {
        /// One checked consequence of a promise.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Rule { $(#[doc = $description] $name),+ }

        impl Rule {
            /// Every rule with its promise and description, in the order of declaration.
            pub const ALL: &[(Self, &str, &str)] = &[$((Self::$name, $promise, $description)),+];
        }
    };
}

define_rules! {
    Journal: "P1", "the journal holds exactly the reported requests and trades";
    FeedReplay: "P1", "every zone replays the feed as it was received live";
    Sequence: "P2", "feed numbers and sequences have no gap or duplicate";
    Matching: "P2", "a price-time book reproduces each feed message";
    NativeReports: "P2", "that book reproduces each native report, once";
    Snapshot: "P2", "the final snapshot equals the book built from the feed";
    Auction: "Auctions", "that book reproduces each indicative price and uncross";
    Halt: "Halts", "halts reach the feed, and the phase explains each order's outcome";
    Gap: "P3, F3", "under one fault, each partition accepts orders within the limit";
    Deadline: "P4", "no order is sequenced after its deadline or expiry";
    Refusal: "P4", "a refused or voided request has no effect";
    Cancel: "P4", "a cancel, replace or mass cancel misses no order";
    Ordering: "P4", "only cancels overtake a session's requests for an instrument";
    StaleOwner: "F2", "a subscriber that stays at a paused node gets the same feed";
    Outcome: "Sessions", "each request has exactly one outcome";
    ReportReplay: "Sessions", "reports are gap-free, in order, and identical when replayed";
    CancelCause: "Sessions", "each cancel by the venue has a cause";
    KillSwitch: "Protection", "a kill switch cancels every order, and admits none until released";
    Roles: "Protection", "a login can do exactly what its roles and risk group allow";
    RiskGroups: "Protection", "a group's switches, mass cancels and drop copy cover exactly that group";
    Credit: "Protection", "no exposure exceeds its venue-wide limit, and no credit is lost";
    Quotes: "Quotes", "each market maker's quotes equal the venue's";
    DropCopy: "Protection", "the drop copy has exactly the firm's reports, without a gap";
    FixReports: "FIX", "each fill and acknowledgement arrives under exactly one ExecID";
    FixResend: "FIX", "a repeated ExecID is flagged and has the same content";
    Itch: "ITCH", "ITCH makes the same changes to the book as the native feed";
    Protocol: "Protocols", "every message, rejection and logout is one that the manual allows";
    Operations: "Operations", "commands succeed, nodes become ready, and replicas agree";
}

/// The results of one rule.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// How many items the rule was applied to.
    pub check_count: u64,
    /// How often it failed.
    pub violation_count: u64,
    /// Descriptions of the first violations.
    pub examples: Vec<String>,
}

/// What members experienced in one second.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SecondTally {
    /// The requests that were sent in this second and have an outcome.
    pub request_count: u64,
    pub refusal_count: u64,
    pub total_wait: u64,
    /// The longest gap between a partition's acceptances that started in this second.
    pub longest_gap: u64,
}

/// The results of one or more partitions.
#[derive(Debug, Default)]
pub struct Findings {
    tallies: [Tally; Rule::ALL.len()],
    pub(crate) counters: BTreeMap<&'static str, u64>,
    pub(crate) refusals: BTreeMap<&'static str, u64>,
    pub(crate) longest_limited_gap: u64,
    /// By Unix time in seconds.
    pub(crate) seconds: BTreeMap<u64, SecondTally>,
    pub(crate) longest_outcome_wait: u64,
}

impl Findings {
    /// Returns the results of `rule`.
    pub fn get_tally(&self, rule: Rule) -> &Tally {
        &self.tallies[rule as usize]
    }

    /// Whether any rule failed.
    pub fn has_violations(&self) -> bool {
        self.tallies.iter().any(|tally| tally.violation_count > 0)
    }

    /// Counts one check of `rule`, and returns `is_satisfied`.
    pub(crate) fn check_rule(
        &mut self,
        rule: Rule,
        is_satisfied: bool,
        describe: impl FnOnce() -> String,
    ) -> bool {
        self.count_check(rule);
        if !is_satisfied {
            self.add_violation(rule, describe());
        }
        is_satisfied
    }

    pub(crate) fn count_check(&mut self, rule: Rule) {
        self.tallies[rule as usize].check_count += 1;
    }

    pub(crate) fn add_violation(&mut self, rule: Rule, description: String) {
        let tally = &mut self.tallies[rule as usize];
        tally.violation_count += 1;
        if tally.examples.len() < MAX_EXAMPLE_COUNT {
            tally.examples.push(description);
        }
    }

    pub(crate) fn increment_counter(&mut self, name: &'static str) {
        *self.counters.entry(name).or_default() += 1;
    }

    pub(crate) fn get_second(&mut self, time: u64) -> &mut SecondTally {
        self.seconds.entry(time / SECOND).or_default()
    }

    pub(crate) fn merge_partition(&mut self, partition: usize, other: Self) {
        for (tally, other) in self.tallies.iter_mut().zip(other.tallies) {
            tally.check_count += other.check_count;
            tally.violation_count += other.violation_count;
            let examples = other.examples.iter();
            tally.examples.extend(examples.map(|text| format!("partition {partition}: {text}")));
            tally.examples.truncate(MAX_EXAMPLE_COUNT);
        }
        for (totals, counts) in
            [(&mut self.counters, other.counters), (&mut self.refusals, other.refusals)]
        {
            for (name, count) in counts {
                *totals.entry(name).or_default() += count;
            }
        }
        self.longest_limited_gap = self.longest_limited_gap.max(other.longest_limited_gap);
        for (second, tally) in other.seconds {
            let total = self.seconds.entry(second).or_default();
            total.request_count += tally.request_count;
            total.refusal_count += tally.refusal_count;
            total.total_wait += tally.total_wait;
            total.longest_gap = total.longest_gap.max(tally.longest_gap);
        }
        self.longest_outcome_wait = self.longest_outcome_wait.max(other.longest_outcome_wait);
    }
}

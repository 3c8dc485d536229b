//! Decides from the replicas' reports how far the leader may raise the retention boundary.
//!
//! A missing report can only delay the boundary, so nothing here depends on time.

use lotus_frames::RetentionReport;
use lotus_types::NodeId;
use std::collections::BTreeMap;

/// What one replica knows about all replicas of its partition.
pub(super) struct ReplicaReports {
    /// The last report of each voter, target voter and retiring replica that has sent one.
    pub reports: Vec<RetentionReport>,
    /// Whether all of them have.
    pub is_complete: bool,
    pub target_voter_count: usize,
    /// The logged boundary, and at least 1.
    pub boundary: u64,
}

impl ReplicaReports {
    /// A majority must have verified a day, so that its copies survive what its entries did.
    fn count_required_replicas(&self) -> usize {
        self.target_voter_count / 2 + 1
    }

    fn count_archiving_replicas(&self) -> usize {
        self.reports.iter().filter(|report| report.has_archive_directory).count()
    }

    /// Returns whether it is certain that too few replicas copy closed days.
    pub fn lacks_archive_directories(&self) -> bool {
        self.is_complete && self.count_archiving_replicas() < self.count_required_replicas()
    }

    /// Returns whether a standby site may lack entries before `index`.
    pub fn awaits_standby(&self, index: u64) -> bool {
        self.reports.iter().all(|report| report.standby_index < index)
    }

    /// Returns the next boundary, if that is above the logged one.
    pub fn find_next_boundary(
        &self,
        due_boundary: u64,
        discards_unarchived_days: bool,
    ) -> Option<u64> {
        let replica_count = self.count_required_replicas();
        let copy_count = match discards_unarchived_days {
            true => replica_count.min(self.count_archiving_replicas()),
            false => replica_count,
        };
        // A replica has not verified the days that it had already removed.
        let verifiers = self.reports.iter().filter(|report| report.first_index <= self.boundary);
        let is_verified = |&index: &u64| {
            let holders = verifiers.clone().filter(|report| report.verified_index >= index);
            holders.clone().count() >= replica_count
                && holders.filter(|report| report.has_archive_directory).count() >= copy_count
        };
        let candidates = verifiers.clone().map(|report| report.verified_index.min(due_boundary));
        let index =
            candidates.filter(is_verified).chain(self.find_common_start(due_boundary)).max();
        index.filter(|index| *index > self.boundary)
    }

    /// Returns the index before which the replicas have removed their entries without a logged
    /// boundary, as releases before 0.4.0 did. A restored history can start at one too.
    fn find_common_start(&self, due_boundary: u64) -> Option<u64> {
        let index = self.find_reported_start()?;
        let is_due = index <= due_boundary && self.reports.len() >= self.count_required_replicas();
        (self.is_complete || is_due).then_some(index)
    }

    /// Returns the index before which no replica that has reported holds an entry.
    pub fn find_reported_start(&self) -> Option<u64> {
        let held_index = self.reports.iter().map(|report| report.first_held_index).min()?;
        let starts = self.reports.iter().map(|report| report.first_index);
        starts.filter(|index| *index <= held_index).max()
    }

    /// Returns the lowest start of a replica that holds unexpired entries before `first_index`.
    pub fn find_earlier_start(&self, first_index: u64) -> Option<u64> {
        let holders = self.reports.iter().filter(|report| report.first_held_index < first_index);
        let index = holders.map(|report| report.first_index).min()?.max(self.boundary);
        (index < first_index).then_some(index)
    }
}

/// Returns whether `local_node` may be without a snapshot for a moment. The replicas take turns by their
/// ids, and each needs all others to have the start of their history, so only one ever lacks it.
pub(super) fn may_replace_snapshot(
    reports: &BTreeMap<NodeId, RetentionReport>,
    local_node: NodeId,
    boundary: u64,
) -> bool {
    reports.len() > 1
        && reports.iter().all(|(&node, report)| {
            report.first_held_index <= report.first_index
                && (node >= local_node || report.first_index >= boundary)
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_reports(reports: impl IntoIterator<Item = RetentionReport>) -> ReplicaReports {
        let reports = Vec::from_iter(reports);
        ReplicaReports {
            is_complete: reports.len() == 3,
            reports,
            target_voter_count: 3,
            boundary: 1,
        }
    }

    #[test]
    fn expires_what_two_replicas_have_verified_up_to_the_due_boundary() {
        for (replicas, discards_unarchived_days, expected) in [
            (&[(30, true)][..], false, None),
            (&[(30, true), (10, true)], false, Some(10)),
            (&[(30, true), (10, true), (30, true)], false, Some(20)),
            (&[(30, true), (30, false), (30, false)], false, None),
            (&[(10, true), (30, false), (30, false)], true, Some(10)),
            (&[(30, false), (30, false)], true, Some(20)),
            (&[(30, false), (0, false)], true, None),
        ] {
            let reports =
                create_reports(replicas.iter().map(|&(verified_index, has_archive_directory)| {
                    RetentionReport {
                        generation: 0,
                        first_index: 1,
                        first_held_index: 1,
                        verified_index,
                        has_archive_directory,
                        standby_index: u64::MAX,
                    }
                }));

            assert_eq!(
                reports.find_next_boundary(20, discards_unarchived_days),
                expected,
                "{replicas:?}"
            );
        }
    }

    #[test]
    fn lets_one_replica_at_a_time_replace_its_snapshot() {
        for (replicas, expected) in [
            ([(5, 5), (5, 5), (5, 5)], Some(0)),
            ([(5, 6), (5, 5), (5, 5)], None),
            ([(9, 10), (5, 5), (5, 5)], None),
            ([(9, 9), (5, 5), (5, 5)], Some(1)),
            ([(9, 9), (5, 5), (5, 7)], None),
            ([(9, 9), (9, 9), (5, 5)], Some(2)),
        ] {
            let reports = replicas.map(|(first_index, first_held_index)| RetentionReport {
                first_index,
                first_held_index,
                ..RetentionReport::default()
            });
            let reports = BTreeMap::from_iter((0..).map(NodeId).zip(reports));

            let actual = reports.iter().filter(|&(&node, report)| {
                report.first_index < 9 && may_replace_snapshot(&reports, node, 9)
            });

            assert!(actual.map(|(node, _)| node.0).eq(expected), "{replicas:?}");
        }
    }

    #[test]
    fn logs_an_earlier_removal_only_if_no_replica_can_hold_retained_entries_before_it() {
        for (replicas, due_boundary, expected) in [
            (&[(10, 10), (10, 10), (20, 20)][..], 0, Some(10)),
            (&[(10, 10), (10, 10), (1, 1)], 0, None),
            (&[(10, 10), (10, 10), (1, 1)], 10, None),
            (&[(10, 10), (10, 10), (1, 15)], 0, Some(10)),
            (&[(1, 15), (1, 15), (1, 15)], 0, None),
            (&[(10, 10), (10, 10)], 0, None),
            (&[(10, 10), (10, 10)], 10, Some(10)),
        ] {
            let reports =
                create_reports(replicas.iter().map(|&(first_index, first_held_index)| {
                    RetentionReport { first_index, first_held_index, ..RetentionReport::default() }
                }));

            assert_eq!(reports.find_next_boundary(due_boundary, false), expected, "{replicas:?}");
        }
    }
}

//! Compares replayed reports with their first delivery, which the history check covers.

use lotus_types::{Report, SessionId};
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::hash::BuildHasher;

/// For sessions whose reports all come from one partition and start at number 1.
#[derive(Default)]
pub(super) struct ReplayCheck {
    /// The hash of each report, in order of number.
    hashes: FxHashMap<SessionId, Vec<u64>>,
    pub first_violation: Option<String>,
}

impl ReplayCheck {
    pub fn check_report(&mut self, session: SessionId, report: &Report) {
        let mut buffer = [0; 256];
        let hash =
            FxBuildHasher.hash_one(postcard::to_slice(report, &mut buffer).expect("a report fits"));
        let hashes = self.hashes.entry(session).or_default();
        match hashes.get(report.number as usize - 1) {
            None => hashes.push(hash),
            Some(&expected) if expected == hash || self.first_violation.is_some() => {}
            Some(_) => {
                self.first_violation =
                    Some(format!("session {session}: a replay changed {report:?}"));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::{ReportKind, RequestId, Timestamp};

    #[test]
    fn reports_a_violation_only_for_a_replayed_report_that_differs() {
        let mut check = ReplayCheck::default();
        for (canceled_count, is_violation) in [(7, false), (7, false), (8, true)] {
            let kind = ReportKind::MassCanceled { request_id: RequestId(1), canceled_count };
            let report =
                Report { number: 1, timestamp: Timestamp(1), symbol: "A".parse().unwrap(), kind };
            check.check_report(SessionId(0), &report);
            assert_eq!(check.first_violation.is_some(), is_violation);
        }
    }
}

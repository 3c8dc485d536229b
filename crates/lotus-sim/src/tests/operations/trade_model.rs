//! What must remain of the fills that a member has received.

use lotus_types::{Quantity, Report, ReportKind, Sequence};
use std::collections::BTreeMap;

/// `Executed` reports of one session, by report number.
pub(super) type Fills = BTreeMap<u64, Report>;

pub(super) fn collect_fills(reports: impl IntoIterator<Item = Report>) -> Fills {
    let fills =
        reports.into_iter().filter(|report| matches!(report.kind, ReportKind::Executed { .. }));
    fills.map(|report| (report.number, report)).collect()
}

#[derive(Default)]
pub(super) struct TradeModel {
    /// The fills whose loss the operator has not accepted.
    pub required_fills: Fills,
    /// Every fill that was ever reported.
    reported_fills: Fills,
    /// The quantity of every trade that was ever reported.
    quantities: BTreeMap<Sequence, Quantity>,
}

impl TradeModel {
    /// Fails if `fills` uses a report number or a trade id again.
    pub fn add_fills(&mut self, fills: Fills, is_required: bool) -> Result<(), String> {
        for (&number, &fill) in &fills {
            if let Some(earlier) =
                self.reported_fills.insert(number, fill).filter(|earlier| *earlier != fill)
            {
                return Err(format!("{earlier:?} has become {fill:?}"));
            } else if let ReportKind::Executed { sequence, quantity, .. } = fill.kind
                && *self.quantities.entry(sequence).or_insert(quantity) != quantity
            {
                return Err(format!("another trade had the id of {fill:?}"));
            }
        }
        self.required_fills.extend(fills.into_iter().filter(|_| is_required));
        Ok(())
    }

    /// Also fails if `fills` lacks a required one. All of them are required from now on.
    pub fn check_journal(&mut self, fills: Fills) -> Result<(), String> {
        match self.required_fills.values().find(|fill| !fills.contains_key(&fill.number)) {
            Some(fill) => Err(format!("the journal lacks {fill:?}")),
            None => self.add_fills(fills, true),
        }
    }
}

//! A digest of all reports so far, by which replicas notice that they apply different rules.
//!
//! It is part of the state, so it also covers what a rebuild has replayed. Two releases must compute
//! the same value: it names each field, and a change of it needs a new rules version.

use crate::Ledger;
use lotus_types::{ReportKind, SessionId, Symbol};
use serde::{Deserialize, Serialize};

/// An odd constant, so that each step is a bijection of the digest and of the word.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// It is 0 before rules version 4. It detects accidents, and resists no attack.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct OutputDigest(u64);

impl OutputDigest {
    #[inline(always)]
    fn add_word(&mut self, word: u64) {
        self.0 = (self.0.rotate_left(23) ^ word).wrapping_mul(MULTIPLIER);
    }

    /// Adds what the rules have decided. A field that repeats the request or earlier reports is omitted.
    #[inline(always)]
    pub fn add_report(&mut self, session: SessionId, symbol: Symbol, kind: &ReportKind) {
        let (tag, order_id, [first, second]) = match *kind {
            ReportKind::Accepted { order_id, sequence, quantity, .. } => {
                (1, order_id.0, [sequence.0, quantity.0])
            }
            ReportKind::Replaced { order_id, sequence, open_quantity, .. } => {
                (2, order_id.0, [sequence.0, open_quantity.0])
            }
            ReportKind::Canceled { order_id, canceled_quantity, reason, .. } => {
                (3, order_id.0, [reason as u64, canceled_quantity.0])
            }
            ReportKind::Executed { order_id, price, quantity, .. } => {
                (4, order_id.0, [price.0, quantity.0])
            }
            ReportKind::Rejected { order_id, reason, .. } => (5, order_id.0, [reason as u64, 0]),
            ReportKind::MassCanceled { canceled_count, .. } => (6, 0, [canceled_count, 0]),
            ReportKind::MassQuoteApplied { rejected_count, feed_message_count, .. } => {
                (7, 0, [rejected_count.into(), feed_message_count.into()])
            }
            ReportKind::QuoteRejected { entry_index, reason, .. } => {
                (8, 0, [reason as u64, entry_index.into()])
            }
            _ => (0, 0, [0, 0]),
        };
        self.add_word(u64::from_le_bytes(symbol.0) ^ (u64::from(session.0) << 8 | tag));
        self.add_word(order_id ^ first.rotate_left(32));
        self.add_word(second);
    }
}

impl Ledger {
    /// Returns a digest of the reports and of the number of feed messages. It does not depend on log
    /// indexes. Between two entries, it is equal on all replicas that have applied the same ones.
    pub fn compute_output_digest(&self) -> u64 {
        let mut digest = self.sessions.digest;
        digest.add_word(self.feed_number);
        digest.0
    }

    /// Fault injection: changes the digest, and nothing else.
    pub fn corrupt_digest(&mut self) {
        self.sessions.digest.add_word(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::{AveragePrice, Liquidity, OrderId, Price, Quantity, Sequence, Side};

    fn compute_digest(executions: &[(u32, u64, u64, u64)]) -> u64 {
        let mut digest = OutputDigest::default();
        for &(session, order_id, price, quantity) in executions {
            let kind = ReportKind::Executed {
                sequence: Sequence(1),
                order_id: OrderId(order_id),
                side: Side::Buy,
                price: Price(price),
                quantity: Quantity(quantity),
                open_quantity: Quantity(0),
                executed_quantity: Quantity(0),
                average_price: AveragePrice::default(),
                liquidity: Liquidity::Maker,
            };
            digest.add_report(SessionId(session), Symbol(*b"AAPL    "), &kind);
        }
        digest.0
    }

    #[test]
    fn keeps_its_value_and_depends_on_each_term_of_a_trade_and_on_the_order() {
        let (first, second) = ((1, 2, 3, 4), (5, 6, 7, 8));
        let expected = compute_digest(&[first, second]);

        assert_eq!(
            expected, 9_759_012_018_426_508_756,
            "an earlier release would compute another digest"
        );
        assert_ne!(compute_digest(&[second, first]), expected);
        for changed in [(9, 2, 3, 4), (1, 9, 3, 4), (1, 2, 9, 4), (1, 2, 3, 9)] {
            assert_ne!(compute_digest(&[changed, second]), expected, "{changed:?}");
        }
    }
}

//! Compares the exported journal with the rows that the reports imply, through digests.

use std::hash::Hash;

use foldhash::HashMap;

use super::{Findings, Rule};
use crate::record::{Action, JournalRow, Symbol, compute_hash};

/// Sequence numbers per digest: the precision with which a difference is located.
const BUCKET_SIZE: u64 = 4096;

/// Independent of the order of the rows, each of which includes its sequence.
#[derive(Debug, Default, PartialEq)]
pub struct Digest {
    row_count: u64,
    hash_sum: u64,
}

impl Digest {
    pub fn add_row(&mut self, row: impl Hash) {
        self.row_count += 1;
        self.hash_sum = self.hash_sum.wrapping_add(compute_hash(row));
    }
}

#[derive(Default)]
pub struct JournalDigests {
    /// The expected and the exported digest, by symbol, kind of row and last sequence.
    buckets: HashMap<(Symbol, &'static str, u64), [Digest; 2]>,
}

impl JournalDigests {
    pub fn add_expected(&mut self, row: JournalRow) {
        self.add_row(row, 0);
    }

    pub fn add_exported(&mut self, row: JournalRow) {
        self.add_row(row, 1);
    }

    fn add_row(&mut self, mut row: JournalRow, digest_index: usize) {
        let (symbol, kind, sequence) = match &mut row {
            JournalRow::Request { request, sequence, .. } => {
                // The export has no request ids.
                if !matches!(
                    request.action,
                    Action::New(_) | Action::Replace { keeps_id: false, .. }
                ) {
                    request.id = 0;
                }
                (request.symbol, "requests", *sequence)
            }
            JournalRow::Trade { symbol, sequence, .. } => (*symbol, "trades", *sequence),
        };
        let key = (symbol, kind, sequence.next_multiple_of(BUCKET_SIZE));
        self.buckets.entry(key).or_default()[digest_index].add_row(row);
    }

    pub fn compare_digests(&self, findings: &mut Findings) {
        for ((symbol, kind, sequence), [expected, exported]) in &self.buckets {
            if expected != exported {
                let description = format!(
                    "{kind} of {symbol:?} differ in the bucket that ends at sequence {sequence}: \
                     {} reported, {} exported",
                    expected.row_count, exported.row_count
                );
                findings.add_violation(Rule::Journal, description);
            }
        }
    }
}

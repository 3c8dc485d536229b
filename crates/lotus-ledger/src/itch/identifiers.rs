//! Maps an instrument's sequence numbers to order references and match numbers that are small and
//! unique within the partition's day, without storing anything for an order of that day.
//!
//! The day's sequence numbers of each instrument are cut into blocks that double in length, and
//! each block gets the next free range of identifiers. An instrument thus needs a few integers, and
//! leaves at most half of its identifiers unused beyond the first block.

use crate::copy_on_write::{Shared, SharedVec};
use lotus_types::Sequence;
use serde::{Deserialize, Serialize};

/// The length of an instrument's first block. Every block starts at a multiple of it.
pub(super) const BLOCK_ALIGNMENT: u64 = 1024;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Identifiers {
    pub(crate) allocated_count: u64,
    pub(crate) instruments: SharedVec<InstrumentIdentifiers>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct InstrumentIdentifiers {
    /// The last sequence number of earlier days.
    pub(crate) previous_sequence: u64,
    /// The references of the orders that rested at the start of the day, sorted.
    pub(crate) carried_references: Shared<Vec<Sequence>>,
    pub(crate) first_carried_identifier: u64,
    /// The first identifier of each block.
    pub(crate) block_identifiers: Vec<u64>,
}

impl InstrumentIdentifiers {
    /// Returns the block and the offset in it, unless `sequence` belongs to an earlier day.
    fn find_block(&self, sequence: Sequence) -> Option<(usize, u64)> {
        let distance = sequence.0.checked_sub(self.previous_sequence).filter(|&value| value > 0)?;
        let position = BLOCK_ALIGNMENT + self.previous_sequence % BLOCK_ALIGNMENT + distance;
        let block_index = (position / BLOCK_ALIGNMENT).ilog2();
        Some((block_index as usize, position - (BLOCK_ALIGNMENT << block_index)))
    }
}

impl Identifiers {
    fn allocate_range(&mut self, length: u64) -> u64 {
        self.allocated_count += length;
        self.allocated_count - length + 1
    }

    /// Adds the instrument with the next index, in which `carried_count` orders rest.
    pub fn add_instrument(&mut self, last_sequence: Sequence, carried_count: usize) {
        let instrument = InstrumentIdentifiers {
            previous_sequence: last_sequence.0,
            first_carried_identifier: self.allocate_range(carried_count as u64),
            carried_references: Vec::with_capacity(carried_count).into(),
            block_identifiers: vec![self.allocate_range(BLOCK_ALIGNMENT)],
        };
        self.instruments.push(instrument);
    }

    /// Adds the next `references` of an instrument's carried orders, which must ascend.
    pub fn add_carried_references(
        &mut self,
        instrument_index: usize,
        references: impl Iterator<Item = Sequence>,
    ) {
        self.instruments[instrument_index].carried_references.extend(references);
    }

    /// Must be called for each `sequence` that is a multiple of [`BLOCK_ALIGNMENT`].
    pub fn extend_blocks(&mut self, instrument_index: usize, sequence: Sequence) {
        let instrument = self.instruments.get(instrument_index);
        if let Some((block_index, 0)) = instrument.and_then(|entry| entry.find_block(sequence)) {
            let identifier = self.allocate_range(BLOCK_ALIGNMENT << block_index);
            self.instruments[instrument_index].block_identifiers.push(identifier);
        }
    }

    /// Returns the identifier, from 1, of an event of this day or of a carried order's reference.
    pub fn find_identifier(&self, instrument_index: usize, sequence: Sequence) -> Option<u64> {
        let instrument = self.instruments.get(instrument_index)?;
        if let Some((block_index, offset)) = instrument.find_block(sequence) {
            return Some(instrument.block_identifiers.get(block_index)? + offset);
        }
        let rank = instrument.carried_references.binary_search(&sequence).ok()?;
        Some(instrument.first_carried_identifier + rank as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn assigns_unique_and_dense_identifiers_to_instruments_of_unequal_activity() {
        let (mut identifiers, mut sequences) = (Identifiers::default(), [0, 1023, 1 << 40]);
        let mut keys = Vec::new();
        for (index, &sequence) in sequences.iter().enumerate() {
            let carried: Vec<_> = (1..=sequence).rev().step_by(7).take(3).map(Sequence).collect();
            keys.extend(carried.iter().map(|&reference| (index, reference)));
            identifiers.add_instrument(Sequence(sequence), carried.len());
            identifiers.add_carried_references(index, carried.into_iter().rev());
        }
        for event_index in 0..100_000_usize {
            let index = (event_index % 10).min(2);
            sequences[index] += 1;
            if sequences[index].is_multiple_of(BLOCK_ALIGNMENT) {
                identifiers.extend_blocks(index, Sequence(sequences[index]));
            }
            keys.push((index, Sequence(sequences[index])));
        }

        let find = |&(index, sequence)| identifiers.find_identifier(index, sequence).unwrap();
        let actual: BTreeSet<_> = keys.iter().map(find).collect();

        assert_eq!(actual.len(), keys.len());
        assert!(actual.iter().all(|identifier| (1..210_000).contains(identifier)));
    }
}

//! The instruments in which one session may have a quote.

use crate::InstrumentIndex;
use crate::copy_on_write::Shared;
use crate::versioned::AddedIn;
use lotus_types::{Side, charge_reductions};
use serde::{Deserialize, Serialize};

const WORDS_PER_REDUCTION: usize = 128;

/// One bit for each instrument and side. Only a withdrawal clears it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct InstrumentBits {
    bids: Shared<Vec<u64>>,
    /// `None` until the first change of one side: `bids` stands for both.
    #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    offers: Option<Shared<Vec<u64>>>,
}

impl InstrumentBits {
    /// Sets or clears the bit of `side`, or those of both sides.
    pub fn set_bit(&mut self, index: InstrumentIndex, side: Option<Side>, is_set: bool) {
        if side.is_some() && self.offers.is_none() {
            self.offers = Some(self.bids.clone());
        }
        let (word_index, mask) = (index as usize / 64, 1 << (index % 64));
        let bids = Some(&mut self.bids).filter(|_| side != Some(Side::Sell));
        for words in
            bids.into_iter().chain(self.offers.as_mut().filter(|_| side != Some(Side::Buy)))
        {
            let words: &mut Vec<u64> = words;
            words.resize(words.len().max(word_index + 1), 0);
            words[word_index] =
                if is_set { words[word_index] | mask } else { words[word_index] & !mask };
        }
    }

    fn get_word(&self, word_index: usize, side: Option<Side>) -> u64 {
        let read_word = |words: &[u64]| words.get(word_index).copied().unwrap_or(0);
        let offers = self.offers.as_ref().unwrap_or(&self.bids);
        match side {
            Some(Side::Buy) => read_word(&self.bids),
            Some(Side::Sell) => read_word(offers),
            None => read_word(&self.bids) | read_word(offers),
        }
    }

    pub fn contains_instrument(&self, index: InstrumentIndex) -> bool {
        self.get_word(index as usize / 64, None) >> (index % 64) & 1 == 1
    }

    /// Iterates over the `instruments` whose bit is set on `side`, or on any.
    pub fn iterate_instruments(
        &self,
        instruments: std::ops::Range<InstrumentIndex>,
        side: Option<Side>,
    ) -> impl Iterator<Item = InstrumentIndex> {
        let word_count = self.bids.len().max(self.offers.as_ref().map_or(0, |words| words.len()));
        let (mut start, end) = (instruments.start, instruments.end.min(word_count as u32 * 64));
        std::iter::from_fn(move || {
            let (first_index, mut mask) = (start as usize / 64, u64::MAX << (start % 64));
            let index = (first_index..end.div_ceil(64) as usize).find_map(|word_index| {
                if (word_index - first_index + 1).is_multiple_of(WORDS_PER_REDUCTION) {
                    charge_reductions(1);
                }
                let word = self.get_word(word_index, side) & std::mem::replace(&mut mask, u64::MAX);
                (word != 0).then(|| word_index as u32 * 64 + word.trailing_zeros())
            })?;
            start = index + 1;
            (index < end).then_some(index)
        })
    }
}

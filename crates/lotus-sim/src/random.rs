//! Seeded randomness. Times in this crate are nanoseconds of true virtual time.

use rand::{Rng, SeedableRng};
use std::ops::RangeInclusive;

pub(crate) const MICROSECOND: u64 = 1_000;
pub(crate) const MILLISECOND: u64 = 1_000_000;
pub(crate) const SECOND: u64 = 1_000_000_000;

/// A deterministic generator.
#[derive(Clone)]
pub(crate) struct Random(rand_pcg::Pcg64Mcg);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(SeedableRng::seed_from_u64(seed))
    }

    pub fn generate_seed(&mut self) -> u64 {
        self.0.random()
    }

    /// Returns an independent generator, so that one component's draws do not shift another's.
    pub fn fork(&mut self) -> Self {
        Self::new(self.generate_seed())
    }

    pub fn draw_uniform(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    /// Draws each order of magnitude in `range`, which starts above 0, about equally often.
    pub fn draw_logarithmic(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (start, end) = range.into_inner();
        let exponent = self.0.random_range(start.ilog2()..=end.ilog2());
        self.draw_uniform(start.max(1 << exponent)..=end.min((2 << exponent) - 1))
    }

    /// Returns true with a probability of `percent` percent.
    pub fn draw_chance(&mut self, percent: u32) -> bool {
        self.0.random_ratio(percent, 100)
    }

    pub fn draw_index(&mut self, length: usize) -> usize {
        self.0.random_range(0..length as u32) as usize
    }

    pub fn choose<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.draw_index(items.len())]
    }
}

//! The offers that an indicative price leaves out, because an uncross would cancel them.

use lotus_types::{Price, Quantity, charge_reductions};

const LEVELS_PER_REDUCTION: usize = 16;

/// The open quantities of some of a book's offers.
#[derive(Debug, Default)]
pub struct ExcludedOffers {
    /// Ascending limit prices, each with the total quantity up to it.
    levels: Vec<(Price, u128)>,
}

impl ExcludedOffers {
    /// Adds an offer that is in the book and has not been added yet.
    pub fn add_offer(&mut self, price: Price, open_quantity: Quantity) {
        let index = self.levels.partition_point(|level| level.0 < price);
        if self.levels.get(index).is_none_or(|level| level.0 != price) {
            self.levels.insert(index, (price, self.sum_quantity(price)));
        }
        charge_reductions((self.levels.len() - index) / LEVELS_PER_REDUCTION);
        self.levels[index..].iter_mut().for_each(|level| level.1 += u128::from(open_quantity.0));
    }

    /// Returns the quantity that accepts `price`.
    pub(crate) fn sum_quantity(&self, price: Price) -> u128 {
        let count = self.levels.partition_point(|level| level.0 <= price);
        self.levels[..count].last().map_or(0, |level| level.1)
    }
}

//! Searches a book's offers without changing a cache. A stop sale counts as an offer at its limit price.

use crate::{BookRef, OrderPool};
use lotus_types::{FirmId, Price, Sequence, Side, charge_reductions};

/// The most orders that a search visits of the firm, and then of the book.
const MAX_VISIT_COUNT: usize = 1024;

impl BookRef<'_> {
    fn iterate_offer_firms(&self, min_price: Price) -> impl Iterator<Item = FirmId> {
        let (OrderPool { levels, orders, waiting, .. }, book) = (self.store.pool, self.store.book);
        let levels =
            levels.iterate_levels(self.store.get_ladder(Side::Sell), Some(min_price), None);
        let offers = levels.flat_map(|level| self.store.iterate_queue(level.head));
        let keys = (book, min_price, Sequence(0))..(book + 1, Price(0), Sequence(0));
        let stops = waiting.by_sale_limit.range(keys).inspect(|_| charge_reductions(1));
        offers.map(|offer| offer.firm).chain(stops.map(|(_, &slot)| orders[slot].firm))
    }

    /// Returns whether the book has an offer above `price`.
    pub fn has_offer_above(&self, price: Price) -> bool {
        self.iterate_offer_firms(Price(price.min(Price::MAX).0 + 1)).next().is_some()
    }

    /// Returns true if `firm` has an offer. It may also do so for an auction-only sale, or if both
    /// the firm and the book have too many orders to visit.
    pub fn may_have_offer(&self, firm: FirmId) -> bool {
        let (pool, book) = (self.store.pool, self.store.book);
        pool.owners.find_firm_sale(&pool.orders, (firm, book), MAX_VISIT_COUNT).unwrap_or_else(
            || {
                let mut firms = self.iterate_offer_firms(Price(1)).enumerate();
                firms.any(|(index, it)| it == firm || index == MAX_VISIT_COUNT)
            },
        )
    }
}

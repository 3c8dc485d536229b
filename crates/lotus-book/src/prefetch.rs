//! Loads the memory of later actions while the processor would otherwise wait for one.
//!
//! A cancel reads the index, then the order, then its neighbours and its level. With thousands of
//! books each of those misses the cache, and each address depends on the read before it. Running one
//! stage for a whole batch of actions before the next stage overlaps the misses of the batch.

use crate::Book;
use lotus_types::{Action, Price, SessionId, Side};

/// The number of actions whose stage takes about as long as one read from memory.
pub const PREFETCH_BATCH_LENGTH: usize = 16;

/// Starts loading what [`Book::apply`] will read for the first [`PREFETCH_BATCH_LENGTH`] of
/// `actions`. The books' own fields should be loaded or loading. It has no other effect.
#[inline]
pub fn prefetch_actions<'a>(actions: impl Iterator<Item = (&'a Book, SessionId, &'a Action)>) {
    // Separate lists keep the unpredictable kind of each action out of the later stages.
    let mut removals = [None; PREFETCH_BATCH_LENGTH];
    let mut insertions = [None::<(_, Side, Price)>; PREFETCH_BATCH_LENGTH];
    let (mut removal_count, mut insertion_count) = (0, 0);
    for (Book { store, .. }, session, action) in actions.take(PREFETCH_BATCH_LENGTH) {
        if let Action::Cancel { order_id, .. } | Action::Replace { order_id, .. } = *action {
            removals[removal_count] = Some((store, store.prefetch_index(session, order_id)));
            removal_count += 1;
        }
        if let Action::New { order_id, side, price: Some(price), .. }
        | Action::Replace { new_order_id: order_id, side, price, .. } = *action
        {
            store.prefetch_index(session, order_id);
            store.prefetch_insertion(side, price);
            insertions[insertion_count] = Some((store, side, price));
            insertion_count += 1;
        }
    }
    let (removals, insertions) = (&mut removals[..removal_count], &insertions[..insertion_count]);
    for removal in &mut *removals {
        *removal = removal.and_then(|(store, hash)| Some((store, store.prefetch_order(hash)?)));
    }
    for &(store, side, price) in insertions.iter().flatten() {
        store.prefetch_level(side, price);
    }
    for &(store, slot) in removals.iter().flatten() {
        store.prefetch_queue(slot);
    }
    for &(store, side, price) in insertions.iter().flatten() {
        store.prefetch_level_links(side, price);
    }
    for &(store, slot) in removals.iter().flatten() {
        store.prefetch_branch(slot);
    }
}

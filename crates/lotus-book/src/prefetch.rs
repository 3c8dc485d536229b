//! Loads the memory of later actions while the processor would otherwise wait for one.
//!
//! A cancel reads the index, then the order, then its neighbours and its level. With thousands of
//! books each of those misses the cache, and each address depends on the read before it. Running one
//! stage for a whole batch of actions before the next stage overlaps the misses of the batch.

use crate::Book;
use lotus_types::{Action, SessionId};

/// One read in an action's chain of dependent reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PrefetchStage {
    /// The index bucket, and the slot and level of a new order.
    Index,
    /// The order that is named, or the one that a new order will follow.
    Order,
    /// The level and the neighbours of the order that is named.
    Queue,
}

impl PrefetchStage {
    /// The stages in order.
    pub const ALL: [Self; 3] = [Self::Index, Self::Order, Self::Queue];
    /// The number of actions whose stage takes about as long as one read from memory.
    pub const BATCH_LENGTH: usize = 16;
}

impl Book {
    /// Starts loading what [`apply`](Self::apply) will read. It has no other effect.
    #[inline(always)]
    pub fn prefetch(&self, stage: PrefetchStage, session: SessionId, action: &Action) {
        let store = &self.store;
        let create_key = |order_id| store.create_key(session, order_id);
        if let Action::Cancel { order_id, .. } | Action::Replace { order_id, .. } = *action {
            store.prefetch_removal(stage, create_key(order_id));
        }
        if let Action::New { order_id, side, price: Some(price), .. }
        | Action::Replace { new_order_id: order_id, side, price, .. } = *action
        {
            store.prefetch_insertion(stage, create_key(order_id), side, price);
        }
    }
}

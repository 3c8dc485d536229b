//! The orders that one generator has in the market.
//!
//! An order id holds the order's slot in its low bits, so a report finds its order without a hash
//! map, whose rehashing would stall the generator.
//!
//! Invariant: an order is in its symbol's `idle` list exactly while it is live and has no request in
//! flight, and its slot is free exactly while it is not live and has none. Only reports change
//! `is_live`, so a refused cancel returns the order to the list and depth does not leak.

use lotus_types::{OrderId, Price, Quantity, Report, ReportKind, SessionId, Side, prefetch};

const SLOT_BITS: u32 = 24;

/// The member's view of one order.
#[derive(Clone, Copy)]
pub(super) struct Order {
    pub order_id: OrderId,
    pub session: SessionId,
    pub symbol_index: u32,
    pub side: Side,
    pub price: Price,
    pub quantity: Quantity,
}

/// One cache line.
#[repr(align(64))]
struct Entry {
    order: Order,
    is_live: bool,
    in_flight_count: u8,
    idle_index: Option<u32>,
}

/// What a response changes in the table.
#[derive(Clone, Copy)]
enum Change {
    Liveness { session: SessionId, is_live: bool },
    Replacement { session: SessionId, new_order_id: OrderId, price: Price },
    Completion,
}

pub(super) struct OrderTable {
    /// The changes whose entries are being loaded into the cache, oldest first.
    pending_changes: Vec<(OrderId, Change)>,
    entries: Vec<Entry>,
    /// The last one is used first, because it is still cached.
    free_slots: Vec<u32>,
    /// For each symbol, the slots of the orders that can be canceled or replaced.
    idle: Vec<Vec<u32>>,
    next_serial: u64,
}

fn get_slot(order_id: OrderId) -> usize {
    (order_id.0 & ((1 << SLOT_BITS) - 1)) as usize
}

impl OrderTable {
    /// Creates a table with capacity for the given depth of each symbol.
    pub fn new(depths: impl Iterator<Item = u32>, first_serial: u64) -> Self {
        let idle: Vec<Vec<u32>> =
            depths.map(|depth| Vec::with_capacity(depth as usize * 5 / 4 + 16)).collect();
        let capacity = idle.iter().map(Vec::capacity).sum::<usize>() + (1 << 16);
        let (entries, free_slots) = (Vec::with_capacity(capacity), Vec::with_capacity(1 << 16));
        Self { pending_changes: Vec::new(), entries, free_slots, idle, next_serial: first_serial }
    }

    pub fn count_idle(&self, symbol_index: u32) -> usize {
        self.idle[symbol_index as usize].len()
    }

    /// Returns the id for the next call of [`insert`](Self::insert).
    pub fn create_order_id(&mut self) -> OrderId {
        let slot = self.free_slots.last().map_or(self.entries.len(), |&slot| slot as usize);
        assert!(slot < 1 << SLOT_BITS, "one generator has {slot} live or unanswered orders");
        self.create_replacement_id(OrderId(slot as u64))
    }

    /// Returns a new id for the order that is now named `order_id`.
    pub fn create_replacement_id(&mut self, order_id: OrderId) -> OrderId {
        self.next_serial += 1;
        OrderId(self.next_serial << SLOT_BITS | get_slot(order_id) as u64)
    }

    /// Adds an order whose entry request is in flight.
    pub fn insert(&mut self, order: Order) {
        let entry = Entry { order, is_live: false, in_flight_count: 1, idle_index: None };
        let slot = self.free_slots.pop().map_or(self.entries.len(), |slot| slot as usize);
        assert_eq!(slot, get_slot(order.order_id));
        match self.entries.get_mut(slot) {
            Some(free_entry) => *free_entry = entry,
            None => self.entries.push(entry),
        }
    }

    /// Starts to load a symbol's list, for [`prefetch_idle_slot`](Self::prefetch_idle_slot).
    pub fn prefetch_list(&self, symbol_index: u32) {
        prefetch(&self.idle[symbol_index as usize]);
    }

    /// Starts to load both ends of what [`claim_idle`](Self::claim_idle) changes in a symbol's list.
    pub fn prefetch_idle_slot(&self, symbol_index: u32, idle_index: usize) {
        let idle = &self.idle[symbol_index as usize];
        idle.get(idle_index).into_iter().chain(idle.last()).for_each(prefetch);
    }

    /// Starts to load the orders that [`claim_idle`](Self::claim_idle) changes.
    pub fn prefetch_idle_order(&self, symbol_index: u32, idle_index: usize) {
        let idle = &self.idle[symbol_index as usize];
        let slots = idle.get(idle_index).into_iter().chain(idle.last());
        slots.for_each(|&slot| prefetch(&self.entries[slot as usize]));
    }

    /// Starts a request for the idle order at `idle_index` of a symbol.
    pub fn claim_idle(&mut self, symbol_index: u32, idle_index: usize) -> Order {
        self.claim_slot(self.idle[symbol_index as usize][idle_index] as usize)
    }

    /// Starts a request for an order, unless it is known to be gone.
    pub fn claim(&mut self, order_id: OrderId) -> Option<Order> {
        let entry = self.entries.get(get_slot(order_id))?;
        let is_claimable = entry.order.order_id == order_id
            && (entry.idle_index.is_some() || !entry.is_live && entry.in_flight_count == 1);
        is_claimable.then(|| self.claim_slot(get_slot(order_id)))
    }

    fn claim_slot(&mut self, slot: usize) -> Order {
        self.entries[slot].in_flight_count += 1;
        self.restore_invariant(slot);
        self.entries[slot].order
    }

    /// Takes effect at the next [`apply_changes`](Self::apply_changes).
    pub fn handle_report(&mut self, session: SessionId, report: &Report) {
        let (order_id, change) = match report.kind {
            ReportKind::Accepted { order_id, .. } => {
                (order_id, Change::Liveness { session, is_live: true })
            }
            ReportKind::Replaced { order_id, new_order_id, price, .. } => {
                (order_id, Change::Replacement { session, new_order_id, price })
            }
            ReportKind::Canceled { order_id, .. }
            | ReportKind::Executed { order_id, open_quantity: Quantity(0), .. } => {
                (order_id, Change::Liveness { session, is_live: false })
            }
            _ => return,
        };
        self.entries.get(get_slot(order_id)).map(prefetch);
        self.pending_changes.push((order_id, change));
    }

    /// Takes effect at the next [`apply_changes`](Self::apply_changes).
    pub fn handle_completion(&mut self, order_id: OrderId) {
        self.pending_changes.push((order_id, Change::Completion));
    }

    #[inline]
    pub fn apply_changes(&mut self) {
        for index in 0..self.pending_changes.len() {
            let (order_id, change) = self.pending_changes[index];
            self.apply_change(order_id, change);
        }
        self.pending_changes.clear();
    }

    fn apply_change(&mut self, order_id: OrderId, change: Change) {
        let Some(entry) = self.entries.get_mut(get_slot(order_id)) else { return };
        // A cluster that was already running also reports on the orders of earlier runs.
        let owner = (entry.order.order_id == order_id
            && (entry.is_live || entry.in_flight_count > 0))
            .then_some(entry.order.session);
        match change {
            Change::Liveness { session, is_live } if owner == Some(session) => {
                entry.is_live = is_live
            }
            Change::Replacement { session, new_order_id, price } if owner == Some(session) => {
                (entry.order.order_id, entry.order.price) = (new_order_id, price);
                entry.is_live = true;
            }
            Change::Completion => entry.in_flight_count -= 1,
            _ => return,
        }
        self.restore_invariant(get_slot(order_id));
    }

    fn restore_invariant(&mut self, slot: usize) {
        let entry = &mut self.entries[slot];
        let idle = &mut self.idle[entry.order.symbol_index as usize];
        let (is_live, is_settled) = (entry.is_live, entry.in_flight_count == 0);
        if is_live && is_settled {
            entry.idle_index.get_or_insert_with(|| {
                idle.push(slot as u32);
                idle.len() as u32 - 1
            });
        } else if let Some(idle_index) = entry.idle_index.take() {
            idle.swap_remove(idle_index as usize);
            if let Some(&moved_slot) = idle.get(idle_index as usize) {
                self.entries[moved_slot as usize].idle_index = Some(idle_index);
            }
        }
        if !is_live && is_settled {
            self.free_slots.push(slot as u32);
        }
    }
}

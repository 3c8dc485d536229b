//! The orders that one generator has in the market.
//!
//! An order id holds the order's slot in its low bits, so a report finds its order without a hash
//! map, whose rehashing would stall the generator.
//!
//! Invariant: an order is in its symbol's `idle` list exactly while it is live and has no request in
//! flight, and its slot is free exactly while it is not live and has none. Only reports change
//! `is_live`, so a refused cancel returns the order to the list and depth does not leak.

use lotus_types::{OrderId, Price, Quantity, Report, ReportKind, SessionId, Side};
use slab::Slab;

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

struct Entry {
    order: Order,
    is_live: bool,
    in_flight_count: u8,
    idle_index: Option<u32>,
}

pub(super) struct OrderTable {
    entries: Slab<Entry>,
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
        Self { entries: Slab::with_capacity(capacity), idle, next_serial: first_serial }
    }

    pub fn count_idle(&self, symbol_index: u32) -> usize {
        self.idle[symbol_index as usize].len()
    }

    /// Returns the id for the next call of [`insert`](Self::insert).
    pub fn create_order_id(&mut self) -> OrderId {
        let slot = self.entries.vacant_key();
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
        assert_eq!(self.entries.insert(entry), get_slot(order.order_id));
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

    pub fn handle_report(&mut self, session: SessionId, report: &Report) {
        let (order_id, is_live) = match report.kind {
            ReportKind::Accepted { order_id, .. } | ReportKind::Replaced { order_id, .. } => {
                (order_id, true)
            }
            ReportKind::Canceled { order_id, .. }
            | ReportKind::Executed { order_id, open_quantity: Quantity(0), .. } => {
                (order_id, false)
            }
            _ => return,
        };
        // A cluster that was already running also reports on the orders of earlier runs.
        let Some(entry) = self
            .entries
            .get_mut(get_slot(order_id))
            .filter(|entry| entry.order.order_id == order_id && entry.order.session == session)
        else {
            return;
        };
        entry.is_live = is_live;
        if let ReportKind::Replaced { new_order_id, price, .. } = report.kind {
            entry.order.order_id = new_order_id;
            entry.order.price = price;
        }
        self.restore_invariant(get_slot(order_id));
    }

    pub fn handle_completion(&mut self, order_id: OrderId) {
        self.entries[get_slot(order_id)].in_flight_count -= 1;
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
            self.entries.remove(slot);
        }
    }
}

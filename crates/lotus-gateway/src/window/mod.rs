//! Counts what one firm has in flight from this gateway to each partition, against the [`Credit`]s of
//! the partition and the gateway, and against the firm's own window.
//!
//! Without them, a flood would queue in the sockets between nodes, where neither priority nor expiry
//! applies, and delay everyone.

mod credit;
mod probe;

use credit::{Conditions, Credit, Response};
use lotus_options::{CANCEL_CAPACITY_FACTOR, VenueOptions};
use lotus_runtime::Time;
use lotus_types::{Action, FirmId, GatewayId, PartitionId, prefetch};
use probe::Probe;
use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

/// A firm may have this many cancels in flight whatever the credit.
const MIN_CANCEL_COUNT: u32 = 128;
/// Outside a flood, cancels are limited only if this many are in flight for each order.
const CANCELS_PER_ORDER: u32 = 3;

/// Each kind is counted by itself, so that neither orders nor polling get a cancel refused.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Kind {
    #[default]
    Order,
    Cancel,
    Status,
}

/// What the firms at one gateway share in one partition.
pub(super) struct PartitionCredits {
    /// Indexed by [`Kind`].
    credits: [Credit; 3],
    probe: Probe,
    ping_interval: Duration,
    /// The credit for the orders of all partitions. Theirs cannot divide a saturated gateway's time:
    /// the one with the shortest path would take it all, and keep the others late.
    gateway_credit: Rc<Credit>,
}

impl PartitionCredits {
    /// Returns the credits of one gateway, indexed by partition.
    pub fn create_all(options: &VenueOptions, partition_count: usize) -> Box<[Rc<Self>]> {
        let gateway_credit = Rc::new(Credit::new(options.order_deadline));
        let create_credits = |_| Self {
            credits: std::array::from_fn(|_| Credit::new(options.order_deadline)),
            probe: Probe::default(),
            ping_interval: options.order_deadline / 2,
            gateway_credit: gateway_credit.clone(),
        };
        (0..partition_count).map(create_credits).map(Rc::new).collect()
    }

    /// Starts to measure the path of a new stream.
    pub fn handle_open(&self) {
        self.probe.reset();
    }

    /// Returns whether the caller must send a ping.
    #[inline]
    pub fn start_ping(&self, now: Time) -> bool {
        self.probe
            .start_ping(now, self.ping_interval, || self.credits.iter().any(Credit::needs_ping))
    }

    pub fn handle_pong(&self, send_time: Time, dominant_firm: Option<FirmId>, now: Time) {
        self.probe.dominant_firm.set(dominant_firm);
        self.probe.record_round_trip(now - send_time);
    }

    #[inline]
    fn record_response(&self, kind: Kind, response: Response) {
        self.credits[kind as usize].record_response(response, || self.get_conditions(kind));
        if kind == Kind::Order {
            self.gateway_credit.record_response(response, || Conditions {
                ping_delay: None,
                is_flood: false,
                refused_percent: self.gateway_credit.get_refused_percent(),
                has_precedence: false,
                is_minor_load: false,
            });
        }
    }

    #[cold]
    fn get_conditions(&self, kind: Kind) -> Conditions {
        let is_flood = self.probe.dominant_firm.get().is_some();
        let [order_count, cancel_count, _] = self.credits.each_ref().map(Credit::get_load);
        Conditions {
            ping_delay: Some(self.probe.get_queue_delay()),
            is_flood,
            refused_percent: match kind {
                Kind::Order if !is_flood => self.gateway_credit.get_refused_percent(),
                _ => 0,
            },
            has_precedence: match kind {
                Kind::Order => !is_flood && self.gateway_credit.is_binding(),
                Kind::Cancel => true,
                Kind::Status => false,
            },
            is_minor_load: kind == Kind::Cancel
                && !is_flood
                && cancel_count / CANCELS_PER_ORDER < order_count,
        }
    }
}

struct Window {
    firm: FirmId,
    /// Indexed by [`Kind`].
    loads: [Cell<u32>; 3],
    /// In a firm's first window, its orders in all partitions.
    total_order_count: Cell<u32>,
    /// The most orders at all gateways of the node.
    capacity: u32,
    shared: Rc<PartitionCredits>,
    /// The node's gateways at which the firm has a connection. They divide `capacity` equally.
    gateway_count: Arc<AtomicU32>,
}

impl Window {
    #[inline]
    fn has_room(&self, kind: Kind, load: u32) -> bool {
        let capacity =
            self.capacity * if kind == Kind::Cancel { CANCEL_CAPACITY_FACTOR } else { 1 };
        load < capacity / u32::from(GatewayId::MAX_SHARD_COUNT)
            || load.saturating_mul(self.gateway_count.load(Ordering::Relaxed).max(1)) < capacity
    }
}

/// One firm's windows, indexed by partition.
#[derive(Clone)]
pub(super) struct FirmWindows(Rc<[Window]>);

impl FirmWindows {
    /// `credits` is indexed by partition.
    pub fn new(
        firm: FirmId,
        credits: &[Rc<PartitionCredits>],
        capacity: u32,
        gateway_count: &Arc<AtomicU32>,
    ) -> Self {
        let create_window = |shared: &Rc<PartitionCredits>| Window {
            firm,
            loads: Default::default(),
            total_order_count: Cell::new(0),
            capacity,
            shared: shared.clone(),
            gateway_count: gateway_count.clone(),
        };
        Self(credits.iter().map(create_window).collect())
    }

    /// Starts loading the window of the partition.
    #[inline(always)]
    pub fn prefetch_window(&self, partition: PartitionId) {
        prefetch(&self.0[usize::from(partition.0)]);
    }

    /// Records an order whose deadline has passed before the gateway has read it.
    pub fn record_expiry(&self, partition: PartitionId, arrival_time: Time, now: Time) {
        let response = Response { arrival_time, send_time: None, time: now, has_report: false };
        self.0[usize::from(partition.0)].shared.record_response(Kind::Order, response);
    }

    /// Takes a slot, if the window and the credits have room.
    #[inline]
    pub fn try_acquire(
        &self,
        partition: PartitionId,
        action: &Action,
        now: Time,
    ) -> Option<Permit> {
        let kind = match action {
            _ if !action.is_cancel() => Kind::Order,
            _ if action.is_status_request() => Kind::Status,
            _ => Kind::Cancel,
        };
        let window = &self.0[usize::from(partition.0)];
        let PartitionCredits { credits, probe, gateway_credit, .. } = &*window.shared;
        let (load, credit) = (window.loads[kind as usize].get(), &credits[kind as usize]);
        let is_beside_flood = || probe.dominant_firm.get().is_some_and(|firm| firm != window.firm);
        let has_credit = || {
            (kind == Kind::Cancel && load < MIN_CANCEL_COUNT)
                || credit.has_room(load, now, is_beside_flood)
        };
        if !window.has_room(kind, load) || !has_credit() {
            if kind == Kind::Order && probe.dominant_firm.get().is_none() {
                gateway_credit.count_refusal();
            }
            return None;
        }
        if kind == Kind::Order {
            let total_count = &self.0[0].total_order_count;
            if !gateway_credit.has_room(total_count.get(), now, is_beside_flood) {
                return None;
            }
            gateway_credit.add_request(total_count.replace(total_count.get() + 1));
        }
        window.loads[kind as usize].set(load + 1);
        credit.add_request(load);
        Some(Permit { windows: Some(self.clone()), partition_index: partition.0, kind })
    }
}

/// A slot in a window. Dropping it frees the slot, also when its session crashes. The default holds
/// no slot.
#[derive(Default)]
pub(super) struct Permit {
    windows: Option<FirmWindows>,
    partition_index: u16,
    kind: Kind,
}

impl Permit {
    /// Frees the slot of a request that the leader has answered with a report, or else has declined.
    /// The times are those of its arrival, its sending and the answer.
    #[inline]
    pub fn record_response(self, has_report: bool, [arrival_time, send_time, time]: [Time; 3]) {
        let Some(FirmWindows(windows)) = &self.windows else { return };
        let response = Response { arrival_time, send_time: Some(send_time), time, has_report };
        windows[usize::from(self.partition_index)].shared.record_response(self.kind, response);
    }
}

impl Drop for Permit {
    #[inline]
    fn drop(&mut self) {
        let Some(FirmWindows(windows)) = &self.windows else { return };
        let Window { loads, shared, .. } = &windows[usize::from(self.partition_index)];
        let remove_request = |credit: &Credit, load: &Cell<u32>| {
            load.update(|load| load - 1);
            credit.remove_request(load.get());
        };
        remove_request(&shared.credits[self.kind as usize], &loads[self.kind as usize]);
        if self.kind == Kind::Order {
            remove_request(&shared.gateway_credit, &windows[0].total_order_count);
        }
    }
}

#[cfg(test)]
mod tests;

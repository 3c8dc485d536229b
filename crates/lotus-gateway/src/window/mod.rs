//! Counts what one firm has in flight from this gateway to each partition, against the partition's
//! [`Credit`] and the firm's own window.
//!
//! Without them, a flood would queue in the sockets between nodes, where neither priority nor expiry
//! applies, and delay everyone.

mod credit;
mod probe;

use credit::Credit;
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
}

impl PartitionCredits {
    pub fn new(options: &VenueOptions) -> Rc<Self> {
        let credits = [Kind::Order, Kind::Cancel, Kind::Status]
            .map(|kind| Credit::new(options.order_deadline, kind == Kind::Cancel));
        Rc::new(Self {
            credits,
            probe: Probe::default(),
            ping_interval: options.order_deadline / 2,
        })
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
}

struct Window {
    firm: FirmId,
    /// Indexed by [`Kind`].
    loads: [Cell<u32>; 3],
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
    pub fn record_expiry(&self, partition: PartitionId, now: Time) {
        let shared = &self.0[usize::from(partition.0)].shared;
        shared.credits[Kind::Order as usize].record_expiry(now, &shared.probe);
    }

    /// Takes a slot, if the window and the credit have room.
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
        let (load, credit) =
            (window.loads[kind as usize].get(), &window.shared.credits[kind as usize]);
        let has_credit = || {
            (kind == Kind::Cancel && load < MIN_CANCEL_COUNT)
                || credit.has_room(window.firm, load, now, &window.shared.probe)
        };
        (window.has_room(kind, load) && has_credit()).then(|| {
            window.loads[kind as usize].set(load + 1);
            credit.add_request(load);
            Permit { windows: Some(self.clone()), partition_index: partition.0, kind }
        })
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
    #[inline]
    fn find_window(&self) -> Option<&Window> {
        Some(&self.windows.as_ref()?.0[usize::from(self.partition_index)])
    }

    /// Frees the slot of a request that the leader has answered with a report, or else has declined.
    /// `times` are those of its arrival, its sending and the answer.
    #[inline]
    pub fn record_response(self, has_report: bool, times: [Time; 3]) {
        let Some(Window { shared, .. }) = self.find_window() else { return };
        let credit = &shared.credits[self.kind as usize];
        match has_report {
            true => credit.record_report(times, &shared.probe),
            false => credit.record_refusal(times, &shared.probe),
        }
    }
}

impl Drop for Permit {
    #[inline]
    fn drop(&mut self) {
        if let Some(Window { loads, shared, .. }) = self.find_window() {
            let load = &loads[self.kind as usize];
            load.update(|load| load - 1);
            shared.credits[self.kind as usize].remove_request(load.get());
        }
    }
}

#[cfg(test)]
mod tests;

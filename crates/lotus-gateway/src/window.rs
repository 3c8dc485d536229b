//! Limits what one firm has in flight from this gateway to one partition.
//!
//! Without the limit, a flood would queue in the sockets between nodes, where neither priority nor
//! expiry applies, and delay everyone. The window shrinks only while its firm both fills it and
//! sees slow responses, so the flooder is refused and a firm that shares its queue is not.
//!
//! "Slow" is stricter for a flood, which would otherwise keep its leader so busy that the other
//! firms' requests barely met their deadline (`journal/overload.md`).

use lotus_options::{CANCEL_CAPACITY_FACTOR, VenueOptions};
use lotus_runtime::Time;
use lotus_types::{Action, PartitionId, prefetch};
use std::cell::Cell;
use std::rc::Rc;

/// The limit is kept in these fractions of a request. A prompt response adds one of them, and a
/// slow one removes a whole request, so a full window settles where one response in nine is slow.
const SCALE: u32 = 8;
const MIN_LIMIT: u32 = 4;
const MIN_CANCEL_LIMIT: u32 = 128;
/// Fewer requests in flight than this are never taken for a standing queue.
const MIN_BACKLOG: u32 = 128;
/// A flood offers more than one request in this time, which is 62,500 per second.
const FLOOD_INTERVAL_NS: u64 = 16_000;
/// It has offered this many requests beyond that rate.
const FLOOD_EXCESS_COUNT: u64 = 256;
/// A window opens fully after this many order deadlines in which even a minimal one would have taken
/// every offer, so that one slow burst does not get the next one refused.
const RESET_DEADLINE_COUNT: u64 = 4;
/// The percentages of the order deadline after which a response is slow.
const SLOW_PERCENT: u64 = 60;
const FLOOD_SLOW_PERCENT: u64 = 35;
/// A response is not slow within this percentage of the latency that a minimal window still had. A
/// request can wait for the sync before its own.
const BASE_LATENCY_PERCENT: u64 = 225;

/// A self-adjusting limit on the unanswered requests of one kind.
#[derive(Clone)]
struct Limit {
    in_flight_count: Cell<u32>,
    scaled_limit: Cell<u32>,
    min_limit: u32,
    max_limit: u32,
    /// The lowest latency since a response was slow although the limit was minimal, or else 0.
    base_latency_ns: Cell<u64>,
}

impl Limit {
    fn new(min_limit: u32, max_limit: u32) -> Self {
        Self {
            in_flight_count: Cell::new(0),
            scaled_limit: Cell::new(max_limit * SCALE),
            min_limit: min_limit.min(max_limit),
            max_limit,
            base_latency_ns: Cell::new(0),
        }
    }
}

/// Orders and cancels have separate limits, so that slow orders never get a cancel refused.
#[derive(Clone)]
struct Window {
    /// Orders, then cancels.
    limits: [Limit; 2],
    /// When the offered requests would end if each took [`FLOOD_INTERVAL_NS`].
    offer_end_ns: Cell<u64>,
    /// `offer_end_ns` after the last offer that was part of a flood or found [`MIN_LIMIT`] requests in flight.
    busy_end_ns: Cell<u64>,
    order_deadline_ns: u64,
}

impl Window {
    #[inline]
    fn record_offer(&self, now: Time) {
        if now.0 > self.busy_end_ns.get() + self.order_deadline_ns * RESET_DEADLINE_COUNT {
            self.limits.iter().for_each(|limit| limit.scaled_limit.set(limit.max_limit * SCALE));
        }
        let max_end_ns = now.0 + 2 * FLOOD_EXCESS_COUNT * FLOOD_INTERVAL_NS;
        self.offer_end_ns.update(|end_ns| (end_ns.max(now.0) + FLOOD_INTERVAL_NS).min(max_end_ns));
        if self.limits.iter().any(|limit| limit.in_flight_count.get() >= MIN_LIMIT)
            || self.is_flood(now)
        {
            self.busy_end_ns.set(self.offer_end_ns.get());
        }
    }

    #[inline]
    fn is_flood(&self, now: Time) -> bool {
        self.offer_end_ns.get() > now.0 + FLOOD_EXCESS_COUNT * FLOOD_INTERVAL_NS
    }

    #[inline]
    fn is_slow(&self, limit: &Limit, send_time: Time, now: Time) -> bool {
        let deadline_ns = self.order_deadline_ns;
        let threshold_ns = match self.is_flood(now) {
            true => deadline_ns / 100 * FLOOD_SLOW_PERCENT,
            false => (limit.base_latency_ns.get() / 100 * BASE_LATENCY_PERCENT)
                .clamp(deadline_ns / 100 * SLOW_PERCENT, deadline_ns),
        };
        now.0 > send_time.0 + threshold_ns
    }
}

/// One firm's windows, two per partition. The second is for status requests, so that polling
/// neither fills nor shrinks the window of orders and cancels.
#[derive(Clone)]
pub(super) struct FirmWindows(Rc<[Window]>);

impl FirmWindows {
    pub fn new(partition_count: u16, options: &VenueOptions) -> Self {
        let window = Window {
            limits: [
                Limit::new(MIN_LIMIT, options.firm_window),
                Limit::new(MIN_CANCEL_LIMIT, options.firm_window * CANCEL_CAPACITY_FACTOR),
            ],
            offer_end_ns: Cell::new(0),
            busy_end_ns: Cell::new(0),
            order_deadline_ns: options.order_deadline.as_nanos() as u64,
        };
        Self(std::iter::repeat_n(window, 2 * usize::from(partition_count)).collect())
    }

    /// Starts loading the window of the partition's orders and cancels.
    #[inline(always)]
    pub fn prefetch_window(&self, partition: PartitionId) {
        prefetch(&self.0[2 * usize::from(partition.0)]);
    }

    /// Takes a slot, unless the window is full. The age of the session's oldest request in flight
    /// stops a growing queue before any slow response has come back.
    #[inline]
    pub fn try_acquire(
        &self,
        partition: PartitionId,
        action: &Action,
        get_oldest_send_time: impl FnOnce() -> Option<Time>,
        now: Time,
    ) -> Option<Permit> {
        let is_cancel = action.is_cancel() && !action.is_status_request();
        let window_index = 2 * u32::from(partition.0) + u32::from(action.is_status_request());
        let window = &self.0[window_index as usize];
        window.record_offer(now);
        let limit = &window.limits[usize::from(is_cancel)];
        let load = limit.in_flight_count.get();
        if load >= MIN_BACKLOG
            && !is_cancel
            && get_oldest_send_time().is_some_and(|time| window.is_slow(limit, time, now))
        {
            limit.scaled_limit.update(|limit| limit.min(load * SCALE));
        }
        (load < limit.scaled_limit.get() / SCALE).then(|| {
            limit.in_flight_count.set(load + 1);
            Permit { windows: Some(self.clone()), window_index, is_cancel, is_slow: false }
        })
    }
}

/// A slot in a window. Dropping it frees the slot, also when its session crashes. The default holds
/// no slot.
#[derive(Default)]
pub(super) struct Permit {
    windows: Option<FirmWindows>,
    window_index: u32,
    is_cancel: bool,
    is_slow: bool,
}

impl Permit {
    #[inline]
    fn find_limit(&self) -> Option<(&Window, &Limit)> {
        let window = &self.windows.as_ref()?.0[self.window_index as usize];
        Some((window, &window.limits[usize::from(self.is_cancel)]))
    }

    /// Records the arrival of the response, which adjusts the window when the slot is freed.
    #[inline]
    pub fn record_response(&mut self, send_time: Time, now: Time) {
        let Some((window, limit)) = self.find_limit() else { return };
        let (is_slow, latency_ns) =
            (window.is_slow(limit, send_time, now), now.0.saturating_sub(send_time.0));
        // Shrinking has not reduced the latency, so this firm's queue is not its cause.
        let is_unavoidable = is_slow && limit.scaled_limit.get() < 2 * limit.min_limit * SCALE;
        limit
            .base_latency_ns
            .update(|base_ns| if is_unavoidable { latency_ns } else { base_ns.min(latency_ns) });
        self.is_slow = is_slow;
    }
}

impl Drop for Permit {
    #[inline]
    fn drop(&mut self) {
        let Some((_, limit)) = self.find_limit() else { return };
        let (scaled_limit, load) = (limit.scaled_limit.get(), limit.in_flight_count.get());
        if !self.is_slow {
            limit.scaled_limit.set((scaled_limit + 1).min(limit.max_limit * SCALE));
        } else if load * SCALE * 2 > scaled_limit {
            limit.scaled_limit.set((scaled_limit - SCALE).max(limit.min_limit * SCALE));
        }
        limit.in_flight_count.set(load - 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::{OrderId, Price, ProtectionAction, Quantity, Side};

    const REPLACE: Action = Action::Replace {
        order_id: OrderId(1),
        new_order_id: OrderId(2),
        side: Side::Buy,
        price: Price(1),
        quantity: Quantity(1),
    };
    const CANCEL: Action = Action::Cancel { order_id: OrderId(1), side: Side::Buy };
    const STATUS: Action =
        Action::Protection(ProtectionAction::OrderStatus { order_id: OrderId(1) });
    const NOW: Time = Time(1_000_000_000);
    const SLOW_SEND_TIME: Time = Time(NOW.0 - 4_000_000);

    fn fill_window(windows: &FirmWindows, action: Action, is_backlogged: bool) -> Vec<Permit> {
        let oldest_send_time = is_backlogged.then_some(SLOW_SEND_TIME);
        std::iter::from_fn(|| {
            windows.try_acquire(PartitionId(0), &action, || oldest_send_time, NOW)
        })
        .collect()
    }

    fn run_round(windows: &FirmWindows, is_slow: bool) -> usize {
        let (permits, send_time) =
            (fill_window(windows, REPLACE, false), if is_slow { SLOW_SEND_TIME } else { NOW });
        let permit_count = permits.len();
        permits.into_iter().for_each(|mut permit| permit.record_response(send_time, NOW));
        permit_count
    }

    /// Offers orders for 0.2 s, each answered after 2.5 ms, and returns the share that is admitted.
    fn measure_admitted_share(rate: u64) -> f64 {
        let windows = FirmWindows::new(1, &VenueOptions::default());
        let mut in_flight = std::collections::VecDeque::<(Time, Permit)>::new();
        let (offered_count, mut admitted_count) = (rate / 5, 0);
        for now in (0..offered_count).map(|index| Time(index * 1_000_000_000 / rate)) {
            while let Some((send_time, mut permit)) =
                in_flight.pop_front_if(|(time, _)| time.0 + 2_500_000 <= now.0)
            {
                permit.record_response(send_time, now);
            }
            let oldest_send_time = in_flight.front().map(|(time, _)| *time);
            if let Some(permit) =
                windows.try_acquire(PartitionId(0), &REPLACE, || oldest_send_time, now)
            {
                in_flight.push_back((now, permit));
                admitted_count += 1;
            }
        }
        f64::from(admitted_count) / offered_count as f64
    }

    #[test]
    fn throttles_a_flood_but_not_the_required_rate_at_the_same_latency() {
        assert_eq!(measure_admitted_share(40_000), 1.0);
        let flood_share = measure_admitted_share(250_000);
        assert!(flood_share < 0.05, "flood_share is {flood_share}");
    }

    #[test]
    fn shrinks_under_a_slow_flood_and_recovers() {
        let windows = FirmWindows::new(1, &VenueOptions::default());
        let slow_counts: Vec<_> = (0..5).map(|_| run_round(&windows, true)).collect();
        let fast_counts: Vec<_> = (0..70).map(|_| run_round(&windows, false)).collect();

        assert_eq!((slow_counts[0], slow_counts[4], fast_counts[69]), (4096, 4, 4096));
    }

    #[test]
    fn opens_fully_after_a_pause() {
        let windows = FirmWindows::new(1, &VenueOptions::default());
        assert_eq!((0..5).map(|_| run_round(&windows, true)).min(), Some(4));
        let window = &windows.0[0];

        let limits = [10_000_000, 40_000_000].map(|delay_ns| {
            window.record_offer(Time(NOW.0 + delay_ns));
            window.limits[0].scaled_limit.get() / SCALE
        });

        assert_eq!(limits, [4, 4096]);
    }

    #[test]
    fn opens_fully_during_light_use_but_not_while_it_is_full() {
        let limits = [0, 4].map(|unanswered_count| {
            let windows = FirmWindows::new(1, &VenueOptions::default());
            assert_eq!((0..5).map(|_| run_round(&windows, true)).min(), Some(4));
            let mut unanswered = fill_window(&windows, REPLACE, false);
            unanswered.truncate(unanswered_count);

            for now in (1..10).map(|index| Time(NOW.0 + index * 5_000_000)) {
                windows.try_acquire(PartitionId(0), &REPLACE, || None, now);
            }
            windows.0[0].limits[0].scaled_limit.get() / SCALE
        });

        assert_eq!(limits, [4096, 4]);
    }

    #[test]
    #[should_panic(expected = "of 200 orders")]
    fn known_issue_busy_window_recovers_slowly() {
        let windows = FirmWindows::new(1, &VenueOptions::default());
        assert_eq!((0..5).map(|_| run_round(&windows, true)).min(), Some(4));
        let send_burst = |index: u64, order_count| {
            let now = Time(NOW.0 + index * 10_000_000);
            let acquire_permit = |_| windows.try_acquire(PartitionId(0), &REPLACE, || None, now);
            Vec::from_iter((0..order_count).filter_map(acquire_permit))
        };

        (1..100).for_each(|index| drop(send_burst(index, 5)));

        let admitted_count = send_burst(100, 200).len();
        assert!(admitted_count == 200, "the window admits {admitted_count} of 200 orders");
    }

    #[test]
    fn does_not_shrink_for_a_light_sender_that_sees_slow_responses() {
        let windows = FirmWindows::new(1, &VenueOptions::default());
        for _ in 0..100_000 {
            windows
                .try_acquire(PartitionId(0), &REPLACE, || Some(SLOW_SEND_TIME), NOW)
                .unwrap()
                .record_response(SLOW_SEND_TIME, NOW);
        }
        assert_eq!(fill_window(&windows, REPLACE, false).len(), 4096);
    }

    #[test]
    fn keeps_the_capacity_of_orders_and_cancels_during_slow_status_polling() {
        let windows = FirmWindows::new(1, &VenueOptions::default());
        for mut permit in fill_window(&windows, STATUS, true) {
            permit.record_response(Time::ZERO, NOW);
        }

        let permits = [STATUS, REPLACE, CANCEL].map(|action| fill_window(&windows, action, false));

        assert_eq!(permits.each_ref().map(Vec::len), [4, 4096, 16_384]);
    }

    #[test]
    fn stops_a_backlog_of_orders_and_keeps_room_for_cancels() {
        let windows = FirmWindows::new(1, &VenueOptions::default());
        let orders = fill_window(&windows, REPLACE, true);

        assert_eq!((orders.len(), fill_window(&windows, CANCEL, true).len()), (128, 16_384));
    }

    /// Each sync takes 35% of the deadline, and an order waits for the one before its own.
    #[test]
    fn reopens_after_a_burst_when_the_latency_is_that_of_the_disk() {
        const SYNC_NS: u64 = 1_750_000;
        let windows = FirmWindows::new(1, &VenueOptions::default());
        let mut in_flight = std::collections::VecDeque::<(Time, Permit)>::new();
        let (mut now, mut late_refusal_count) = (Time::ZERO, 0);
        for index in 0..20_000 {
            now.0 += if index < 1000 { 20_000 } else { 62_500 };
            while let Some((send_time, mut permit)) =
                in_flight.pop_front_if(|(time, _)| time.0 / SYNC_NS + 2 <= now.0 / SYNC_NS)
            {
                permit.record_response(send_time, now);
            }
            let oldest_send_time = in_flight.front().map(|(time, _)| *time);
            let permit = windows.try_acquire(PartitionId(0), &REPLACE, || oldest_send_time, now);
            late_refusal_count += usize::from(permit.is_none() && index >= 10_000);
            in_flight.extend(permit.map(|permit| (now, permit)));
        }
        assert_eq!(late_refusal_count, 0);
    }
}

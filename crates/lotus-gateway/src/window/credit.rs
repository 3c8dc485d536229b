//! How many requests of one kind a gateway may have unanswered in one partition, for all firms
//! together (`journal/admission-credit.md`).
//!
//! Beyond the capacity of any stage on the path, more requests in flight only add latency. So the
//! credit is unlimited until responses have been slow for a while, which a single stall does not cause.
//! From then on it follows the number that keeps the mean latency at a target, and the excess is refused
//! before it costs another node anything. If the [`Probe`] finds no queue, only responses beyond the
//! deadline limit it. A firm below an equal share may exceed it, so the refusals go to the firms that
//! cause the load.

use super::probe::Probe;
use lotus_runtime::Time;
use lotus_types::FirmId;
use std::cell::Cell;
use std::time::Duration;

const UNLIMITED: u32 = u32::MAX;
const MIN_LIMIT: u32 = 4;
/// Fewer requests in flight are not the cause of slow responses. The firms below their share may
/// exceed the limit by at least as many.
const LIGHT_LOAD: u32 = 32;
/// The other firms may exceed a flood's limit by this many.
const FLOOD_RESERVE: u32 = 256;
/// The target for the mean latency, in percent of the order deadline. That of orders falls by 4/7 of
/// the share of refused ones: a low target would keep refusing a load that the path can carry.
const ORDER_PERCENT: u64 = 90;
/// The target during a flood, which leaves room for the other firms' bursts.
const FLOOD_PERCENT: u64 = 25;
/// A flood is limited from this mean latency on, and any other load from the deadline. The target of
/// cancels stays there, so that orders yield first.
const FLOOD_START_PERCENT: u64 = 50;
/// The first limit of a flood, in percent of its load. That has grown since the measured requests were sent.
const FLOOD_START_CUT_PERCENT: u64 = 20;
/// Any other limit starts once the latency has stayed too high for this percentage of the deadline,
/// and has not fallen by a tenth. After a stall it falls by itself.
const START_DELAY_PERCENT: u64 = 200;
/// A target rises by this at [`MIN_LIMIT`], and by less as the limit grows. Among the credits that
/// share a bottleneck, the larger ones thus yield first.
const SMALL_LIMIT_PERCENT: u64 = 20;
/// The queue delay that is too short to be worth a refusal.
const QUEUE_DELAY_PERCENT: u64 = 5;
/// A limit falls no lower than this share of what the recent throughput has in flight at the target.
/// A queue takes several rounds to drain, and each would otherwise cut the limit again. Many small firms
/// have up to twice the limit in flight, so a higher share keeps their latency at the deadline.
const THROUGHPUT_PERCENT: u64 = 70;
/// The rounds over which that throughput is averaged.
const THROUGHPUT_ROUND_COUNT: u64 = 8;
/// A limit ends after this many order deadlines in which it has not fallen or been reached.
const EXPIRY_DEADLINE_COUNT: u32 = 4;

/// What has happened since the last change of the limit.
#[derive(Default)]
struct Round {
    /// Under a limit, only the responses to later requests count.
    start_time: Cell<Time>,
    /// A quarter of the order deadline after the first response.
    end_time: Cell<Time>,
    latency_sum_ns: Cell<u64>,
    /// The part of that before the gateway has read the requests.
    input_delay_sum_ns: Cell<u64>,
    response_count: Cell<u32>,
    /// The reports, including those of earlier requests.
    report_count: Cell<u32>,
    peak_load: Cell<u32>,
    admitted_count: Cell<u32>,
    refused_count: Cell<u32>,
}

pub(super) struct Credit {
    /// The requests in flight, and the firms that have one.
    load: Cell<u32>,
    firm_count: Cell<u32>,
    limit: Cell<u32>,
    round: Round,
    deadline: Duration,
    is_for_cancels: bool,
    /// The moving average of the share of refused requests.
    refused_percent: Cell<u64>,
    /// Decaying sums of the rounds' reports and nanoseconds. Their quotient is the recent throughput.
    recent_sums: Cell<[u64; 2]>,
    expiry_time: Cell<Time>,
    /// Whether a request has reached the limit since the last response. Only a response renews the
    /// limit, because requests that the gateway holds could otherwise keep it closed for all firms.
    is_reached: Cell<bool>,
    /// The end and the latency of the first of the consecutive slow rounds without a limit.
    first_slow_round: Cell<Option<(Time, u64)>>,
}

impl Credit {
    pub fn new(order_deadline: Duration, is_for_cancels: bool) -> Self {
        Self {
            load: Cell::new(0),
            firm_count: Cell::new(0),
            limit: Cell::new(UNLIMITED),
            round: Round::default(),
            deadline: order_deadline,
            is_for_cancels,
            refused_percent: Cell::new(0),
            recent_sums: Cell::default(),
            expiry_time: Cell::default(),
            is_reached: Cell::new(false),
            first_slow_round: Cell::new(None),
        }
    }

    /// Returns whether `firm`, which has `firm_load` requests in flight, may send another.
    #[inline]
    pub fn has_room(&self, firm: FirmId, firm_load: u32, now: Time, probe: &Probe) -> bool {
        self.load.get() < self.limit.get() || self.has_share(firm, firm_load, now, probe)
    }

    #[inline(never)]
    fn has_share(&self, firm: FirmId, firm_load: u32, now: Time, probe: &Probe) -> bool {
        let limit = self.limit.get();
        if now >= self.expiry_time.get() {
            self.limit.set(UNLIMITED);
            return true;
        }
        self.is_reached.set(true);
        let excess_count = self.load.get() - limit;
        let has_share = match probe.dominant_firm.get() {
            Some(other) if other != firm => excess_count < limit.max(FLOOD_RESERVE),
            _ => {
                firm_load.saturating_mul(self.firm_count.get()) < limit
                    && excess_count < limit.max(LIGHT_LOAD)
            }
        };
        self.round.refused_count.update(|count| count.saturating_add(u32::from(!has_share)));
        has_share
    }

    /// Records a request whose deadline has passed in its socket. The responses to the others would
    /// not show that the gateway is behind with its input.
    pub fn record_expiry(&self, now: Time, probe: &Probe) {
        let arrival_time = Time(now.0.saturating_sub(self.scale_deadline(200)));
        self.record_response([arrival_time, now, now], probe);
    }

    fn set_limit(&self, limit: u32, now: Time) {
        self.limit.set(limit);
        self.expiry_time.set(now + self.deadline * EXPIRY_DEADLINE_COUNT);
    }

    /// Returns whether its limit may depend on the next ping.
    #[inline]
    pub fn needs_ping(&self) -> bool {
        self.load.get() >= LIGHT_LOAD || self.limit.get() != UNLIMITED
    }

    /// Counts a request of a firm that had `firm_load` in flight.
    #[inline]
    pub fn add_request(&self, firm_load: u32) {
        self.load.update(|load| load + 1);
        self.firm_count.update(|count| count + u32::from(firm_load == 0));
        self.round.peak_load.update(|peak| peak.max(self.load.get()));
        self.round.admitted_count.update(|count| count.wrapping_add(1));
    }

    /// Ends a request of a firm that still has `firm_load` in flight.
    #[inline]
    pub fn remove_request(&self, firm_load: u32) {
        self.load.update(|load| load - 1);
        self.firm_count.update(|count| count - u32::from(firm_load == 0));
    }

    /// The latency counts from `arrival_time`, because the gateway itself can be the bottleneck.
    #[inline]
    fn record_response(&self, [arrival_time, send_time, now]: [Time; 3], probe: &Probe) {
        let round = &self.round;
        if self.is_reached.take() {
            self.set_limit(self.limit.get(), now);
        }
        if send_time < round.start_time.get() && self.limit.get() != UNLIMITED {
            return;
        }
        round.latency_sum_ns.update(|sum| sum.wrapping_add(now.0.saturating_sub(arrival_time.0)));
        let input_delay_ns = send_time.0.saturating_sub(arrival_time.0);
        round.input_delay_sum_ns.update(|sum| sum.wrapping_add(input_delay_ns));
        round.response_count.update(|count| count + 1);
        if now >= round.end_time.get() {
            self.advance_round(now, probe);
        }
    }

    #[inline]
    pub fn record_report(&self, times: [Time; 3], probe: &Probe) {
        self.round.report_count.update(|count| count.wrapping_add(1));
        self.record_response(times, probe);
    }

    /// Records a leader's refusal. A prompt one does not show that the partition has room.
    pub fn record_refusal(&self, times @ [arrival_time, _, now]: [Time; 3], probe: &Probe) {
        if now.0 > arrival_time.0 + self.scale_deadline(FLOOD_START_PERCENT) {
            self.record_response(times, probe);
        }
    }

    fn scale_deadline(&self, percent: u64) -> u64 {
        self.deadline.as_nanos() as u64 / 100 * percent
    }

    /// Returns the mean latency that the credit aims at, in percent of the order deadline.
    fn compute_target(&self, is_flood: bool) -> u64 {
        let limit = self.limit.get();
        let extra_percent = SMALL_LIMIT_PERCENT / u64::from(limit / MIN_LIMIT).isqrt();
        match (limit == UNLIMITED || self.is_for_cancels, is_flood) {
            (true, false) => 100,
            (true, true) => FLOOD_START_PERCENT,
            (false, false) => ORDER_PERCENT - self.refused_percent.get() * 4 / 7 + extra_percent,
            (false, true) => FLOOD_PERCENT + extra_percent,
        }
    }

    #[inline(never)]
    fn advance_round(&self, now: Time, probe: &Probe) {
        let round = &self.round;
        if round.response_count.get() == 1 {
            if now > round.start_time.get() + self.deadline * EXPIRY_DEADLINE_COUNT {
                // The load has paused, or the path has stalled again.
                self.first_slow_round.set(None);
            }
            return round.end_time.set(now + self.deadline / 4);
        }
        self.update_throughput(now - round.start_time.replace(now));
        if now >= self.expiry_time.get() {
            self.limit.set(UNLIMITED);
        }
        let response_count = u64::from(round.response_count.take());
        let [latency_ns, input_delay_ns] = [&round.latency_sum_ns, &round.input_delay_sum_ns]
            .map(|sum| sum.take() / response_count);
        let queue_ns = probe.get_queue_delay().as_nanos() as u64 + input_delay_ns;
        let refused_count = u64::from(round.refused_count.take());
        let offered_count = refused_count + u64::from(round.admitted_count.take());
        self.refused_percent
            .update(|mean| (3 * mean + 100 * refused_count / offered_count.max(1)) / 4);
        let is_flood = probe.dominant_firm.get().is_some();
        let target_percent = self.compute_target(is_flood);
        // By Little's law, a saturated path has a latency in proportion to its load.
        let divide =
            |percent, actual_ns: u64| 100 * self.scale_deadline(percent) / actual_ns.max(1);
        let mut percent = divide(target_percent, latency_ns);
        if latency_ns <= self.scale_deadline(100) {
            percent = percent.max(divide(QUEUE_DELAY_PERCENT, queue_ns));
        }
        let (limit, peak_load) = (self.limit.get(), round.peak_load.replace(self.load.get()));
        let scale = |load: u32, percent: u64| u32::try_from(u64::from(load) * percent / 100);
        let is_slow = percent < 100 && peak_load >= limit.min(LIGHT_LOAD);
        let has_queue = self.record_round(is_slow, latency_ns, now);
        // The other firms wait behind all that a flood gets before its limit.
        if has_queue || (is_slow && (is_flood || limit != UNLIMITED)) {
            let (percent, min_limit) = match (is_flood, limit) {
                (true, UNLIMITED) => (percent.min(FLOOD_START_CUT_PERCENT), 0),
                (true, _) => (percent.max(50), 0),
                (false, _) => (percent, self.compute_min_limit(target_percent).min(limit)),
            };
            let limit = scale(limit.min(peak_load), percent).unwrap_or(limit);
            self.set_limit(limit.max(min_limit).max(MIN_LIMIT), now);
        } else if percent >= 100 {
            // A quarter of the step, because other credits take theirs.
            let limit = scale(limit, (300 + percent.min(500)) / 4).unwrap_or(UNLIMITED);
            self.limit.set(limit.saturating_add(limit.isqrt() / 2));
        }
    }

    /// Adds the round that has ended. A pause of the load counts as two deadlines.
    fn update_throughput(&self, duration: Duration) {
        let duration_ns = duration.min(self.deadline * 2).as_nanos() as u64;
        let decay = |sum: u64| sum - sum.div_ceil(THROUGHPUT_ROUND_COUNT);
        let report_count = u64::from(self.round.report_count.take());
        self.recent_sums
            .update(|sums| [decay(sums[0]) + report_count, decay(sums[1]) + duration_ns]);
    }

    fn compute_min_limit(&self, target_percent: u64) -> u32 {
        let [report_count, duration_ns] = self.recent_sums.get();
        let latency_ns = self.scale_deadline(target_percent) / 100 * THROUGHPUT_PERCENT;
        let limit = report_count.saturating_mul(latency_ns) / duration_ns.max(1);
        limit.try_into().unwrap_or(UNLIMITED)
    }

    /// Returns whether the slow rounds so far show a standing queue.
    fn record_round(&self, is_slow: bool, latency_ns: u64, now: Time) -> bool {
        let first = self.first_slow_round.take().filter(|_| is_slow);
        let waiting =
            first.filter(|(time, _)| now.0 < time.0 + self.scale_deadline(START_DELAY_PERCENT));
        self.first_slow_round.set(waiting.or(is_slow.then_some((now, latency_ns))));
        waiting.is_none() && first.is_some_and(|(_, first_ns)| latency_ns > first_ns / 10 * 9)
    }
}

//! How many requests of one kind a gateway may have unanswered, for all firms together
//! (`journal/admission-credit.md`).
//!
//! Beyond the capacity of any stage on the path, more requests in flight only add latency. So the
//! credit is unlimited until responses are slow and do not get faster, which a single stall does not
//! cause. From then on it follows the number that keeps the mean latency at a target, and the excess is
//! refused before it costs another node anything. A firm below an equal share may exceed it, so the
//! refusals go to the firms that cause the load.

use lotus_runtime::Time;
use std::cell::Cell;
use std::time::Duration;

const UNLIMITED: u32 = u32::MAX;
const MIN_LIMIT: u32 = 4;
/// Fewer requests in flight are not the cause of slow responses. The firms below their share may
/// exceed the limit by at least as many.
const LIGHT_LOAD: u32 = 32;
/// The other firms may exceed a flood's limit by this many.
const FLOOD_RESERVE: u32 = 256;
/// The target for the mean latency of orders, in percent of the order deadline, and the percentages
/// of refused ones between which it falls. A low target would keep refusing a load that the path can
/// carry. Beyond the range it is constant, or a credit that has had more would keep taking more.
const ORDER_PERCENTS: [u64; 2] = [90, 50];
const REFUSED_PERCENTS: [u64; 2] = [15, 50];
/// That percentage rises by at most this in a round, so a short peak keeps a high target.
const MAX_REFUSED_STEP_PERCENT: u64 = 2;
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
/// It starts at once when the latency has reached this percentage of the first that was too high.
const START_RISE_PERCENT: u64 = 115;
/// From this mean latency on, an unlimited credit estimates that of its latest request from its load.
/// The responses show a growing queue only as it was when they entered it.
const ESTIMATE_PERCENT: u64 = 50;
/// An order that has expired counts with at least this latency, in percent of the deadline.
const EXPIRED_PERCENT: u64 = 200;
/// A target rises by this at [`MIN_LIMIT`], and by less as the limit grows. Among the credits that
/// share a bottleneck, the larger ones thus yield first.
const SMALL_LIMIT_PERCENT: u64 = 20;
/// The queue delay that is too short to be worth a refusal.
const QUEUE_DELAY_PERCENT: u64 = 5;
/// The input delay from which the gateway itself counts as saturated. That of a sleeping one is lower.
const SATURATED_INPUT_PERCENT: u64 = 10;
/// A limit falls no lower than this share of what the recent throughput has in flight at the target.
/// A queue takes several rounds to drain, and each would otherwise cut the limit again. Many small firms
/// have up to twice the limit in flight, so a higher share keeps their latency at the deadline.
const THROUGHPUT_PERCENT: u64 = 70;
/// The rounds over which that throughput is averaged.
const THROUGHPUT_ROUND_COUNT: u64 = 8;
/// A limit ends after this many order deadlines in which it has not fallen or been reached, and no
/// order has expired.
const EXPIRY_DEADLINE_COUNT: u32 = 4;

/// What the other credits and the pings show at the end of a round.
pub(super) struct Conditions {
    /// The queue delay between the gateway and the leader. If there is none, only responses beyond the
    /// deadline lower the limit. With `None`, only the gateway's own queue does.
    pub ping_delay: Option<Duration>,
    pub is_flood: bool,
    /// The share of its orders that the gateway refuses. A credit that refuses none of its own must
    /// lower its target too, or it would keep the others above theirs.
    pub refused_percent: u64,
    /// Whether another credit yields first, so that this one aims at no less than the deadline.
    pub has_precedence: bool,
    /// Whether other requests cause most of the load, so that the limit neither starts nor falls.
    pub is_minor_load: bool,
}

/// The outcome of a request, as evidence of the path's latency.
#[derive(Clone, Copy)]
pub(super) struct Response {
    /// The latency counts from here, because the gateway itself can be the bottleneck.
    pub arrival_time: Time,
    /// `None` if the request has expired before the gateway has read it.
    pub send_time: Option<Time>,
    pub time: Time,
    pub has_report: bool,
}

/// The first of the consecutive slow rounds.
#[derive(Clone, Copy)]
struct SlowRound {
    end_time: Time,
    latency_ns: u64,
    /// If a stall has ended the round, this is higher than the mean, and than any later latency.
    last_latency_ns: u64,
}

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
    /// The moving average of the share of refused requests.
    refused_percent: Cell<u64>,
    /// Decaying sums of the rounds' reports and nanoseconds. Their quotient is the recent throughput.
    recent_sums: Cell<[u64; 2]>,
    expiry_time: Cell<Time>,
    /// Whether a request has reached the limit since the last response. Only a response renews the
    /// limit, because requests that the gateway holds could otherwise keep it closed for all firms.
    is_reached: Cell<bool>,
    first_slow_round: Cell<Option<SlowRound>>,
}

impl Credit {
    pub fn new(order_deadline: Duration) -> Self {
        Self {
            load: Cell::new(0),
            firm_count: Cell::new(0),
            limit: Cell::new(UNLIMITED),
            round: Round::default(),
            deadline: order_deadline,
            refused_percent: Cell::new(0),
            recent_sums: Cell::default(),
            expiry_time: Cell::default(),
            is_reached: Cell::new(false),
            first_slow_round: Cell::new(None),
        }
    }

    #[inline]
    pub fn get_load(&self) -> u32 {
        self.load.get()
    }

    #[inline]
    pub fn is_limited(&self) -> bool {
        self.limit.get() != UNLIMITED
    }

    /// Returns whether the load is near the limit.
    pub fn is_binding(&self) -> bool {
        self.load.get() >= self.limit.get() / 4 * 3
    }

    pub fn get_refused_percent(&self) -> u64 {
        self.refused_percent.get()
    }

    #[inline]
    pub fn count_refusal(&self) {
        self.round.refused_count.update(|count| count.saturating_add(1));
    }

    /// Returns whether a firm that has `firm_load` requests in flight may send another.
    /// `is_beside_flood` tells whether another firm floods the path.
    #[inline]
    pub fn has_room(&self, firm_load: u32, now: Time, is_beside_flood: impl Fn() -> bool) -> bool {
        self.load.get() < self.limit.get() || self.has_share(firm_load, now, is_beside_flood())
    }

    #[inline(never)]
    fn has_share(&self, firm_load: u32, now: Time, is_beside_flood: bool) -> bool {
        let limit = self.limit.get();
        if now >= self.expiry_time.get() {
            self.limit.set(UNLIMITED);
            return true;
        }
        self.is_reached.set(true);
        let excess_count = self.load.get() - limit;
        let has_share = match is_beside_flood {
            true => excess_count < limit.max(FLOOD_RESERVE),
            false => {
                firm_load.saturating_mul(self.firm_count.get()) < limit
                    && excess_count < limit.max(LIGHT_LOAD)
            }
        };
        if !has_share {
            self.count_refusal();
        }
        has_share
    }

    fn set_limit(&self, limit: u32, now: Time) {
        self.limit.set(limit);
        self.expiry_time.set(now + self.deadline * EXPIRY_DEADLINE_COUNT);
    }

    /// Returns whether its limit may depend on the next ping.
    #[inline]
    pub fn needs_ping(&self) -> bool {
        self.load.get() >= LIGHT_LOAD || self.is_limited()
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

    /// Records `response`. At the end of a round, it adjusts the limit.
    #[inline(always)]
    pub fn record_response(&self, response: Response, get_conditions: impl FnOnce() -> Conditions) {
        let (Response { arrival_time, time: now, .. }, round) = (response, &self.round);
        let mut latency_ns = now.0.saturating_sub(arrival_time.0);
        let mut can_end_round = true;
        if response.has_report {
            round.report_count.update(|count| count.wrapping_add(1));
        } else if latency_ns <= self.scale_deadline(FLOOD_START_PERCENT) {
            // A prompt refusal does not show that the path has room.
            return;
        } else {
            // While its log is behind, a leader refuses just before the deadline. Only the next
            // report shows whether that is a stall.
            can_end_round = latency_ns >= self.scale_deadline(100);
            latency_ns = latency_ns.max(self.scale_deadline(EXPIRED_PERCENT));
        }
        if self.is_reached.take() || !response.has_report {
            self.set_limit(self.limit.get(), now);
        }
        let input_delay_ns = match response.send_time {
            Some(time) if time < round.start_time.get() && self.is_limited() => return,
            Some(time) => time.0.saturating_sub(arrival_time.0),
            None => latency_ns,
        };
        round.latency_sum_ns.update(|sum| sum.wrapping_add(latency_ns));
        round.input_delay_sum_ns.update(|sum| sum.wrapping_add(input_delay_ns));
        round.response_count.update(|count| count.saturating_add(1));
        if now >= round.end_time.get() {
            if round.response_count.get() == 1 {
                self.start_round(now);
            } else if can_end_round {
                self.finish_round(now, latency_ns, &get_conditions());
            }
        }
    }

    fn scale_deadline(&self, percent: u64) -> u64 {
        self.deadline.as_nanos() as u64 / 100 * percent
    }

    /// Returns the mean latency that the credit aims at, in percent of the order deadline.
    fn compute_target(&self, conditions: &Conditions) -> u64 {
        let ([max_target, min_target], [min_refused, max_refused]) =
            (ORDER_PERCENTS, REFUSED_PERCENTS);
        let is_overloaded = self.is_limited() || conditions.refused_percent > min_refused;
        let refused_percent = self.refused_percent.get().max(conditions.refused_percent);
        let step_count = refused_percent.clamp(min_refused, max_refused) - min_refused;
        let extra_percent = SMALL_LIMIT_PERCENT / u64::from(self.limit.get() / MIN_LIMIT).isqrt();
        match (is_overloaded && !conditions.has_precedence, conditions.is_flood) {
            (false, false) => 100,
            (false, true) => FLOOD_START_PERCENT,
            (true, false) => {
                max_target - (max_target - min_target) * step_count / (max_refused - min_refused)
                    + extra_percent
            }
            (true, true) => FLOOD_PERCENT + extra_percent,
        }
    }

    #[inline(never)]
    fn start_round(&self, now: Time) {
        if now > self.round.start_time.get() + self.deadline * EXPIRY_DEADLINE_COUNT {
            // The load has paused, or the path has stalled again.
            self.first_slow_round.set(None);
            self.refused_percent.set(0);
        }
        self.round.end_time.set(now + self.deadline / 4);
    }

    #[inline(never)]
    fn finish_round(&self, now: Time, last_latency_ns: u64, conditions: &Conditions) {
        let round = &self.round;
        let duration = now - round.start_time.replace(now);
        self.update_throughput(duration);
        if now >= self.expiry_time.get() {
            self.limit.set(UNLIMITED);
        }
        let response_count = u64::from(round.response_count.take());
        let [latency_ns, input_delay_ns] = [&round.latency_sum_ns, &round.input_delay_sum_ns]
            .map(|sum| sum.take() / response_count);
        let refused_count = u64::from(round.refused_count.take());
        let offered_count = refused_count + u64::from(round.admitted_count.take());
        let refused_percent = 100 * refused_count / offered_count.max(1);
        self.refused_percent
            .update(|mean| ((3 * mean + refused_percent) / 4).min(mean + MAX_REFUSED_STEP_PERCENT));
        let (is_flood, target_percent) = (conditions.is_flood, self.compute_target(conditions));
        // By Little's law, a saturated path has a latency in proportion to its load.
        let divide =
            |percent, actual_ns: u64| 100 * self.scale_deadline(percent) / actual_ns.max(1);
        let min_percent = match conditions.ping_delay {
            None if self.is_limited() => divide(QUEUE_DELAY_PERCENT, input_delay_ns),
            None => divide(SATURATED_INPUT_PERCENT, input_delay_ns),
            Some(_) if latency_ns > self.scale_deadline(100) => 0,
            Some(delay) => divide(QUEUE_DELAY_PERCENT, delay.as_nanos() as u64 + input_delay_ns),
        };
        let mut estimate_ns = latency_ns;
        if !self.is_limited()
            && !conditions.has_precedence
            && latency_ns > self.scale_deadline(ESTIMATE_PERCENT)
        {
            let interval_ns = duration.min(self.deadline * 2).as_nanos() as u64 / response_count;
            estimate_ns = latency_ns.max(input_delay_ns + interval_ns * u64::from(self.load.get()));
        }
        let percent = divide(target_percent, estimate_ns).max(min_percent);
        let (limit, peak_load) = (self.limit.get(), round.peak_load.replace(self.load.get()));
        let scale = |load: u32, percent: u64| u32::try_from(u64::from(load) * percent / 100);
        let is_slow =
            percent < 100 && peak_load >= limit.min(LIGHT_LOAD) && !conditions.is_minor_load;
        let has_queue = self.record_round(is_slow.then_some(SlowRound {
            end_time: now,
            latency_ns,
            last_latency_ns,
        }));
        // The other firms wait behind all that a flood gets before its limit.
        if has_queue || (is_slow && (is_flood || limit != UNLIMITED)) {
            let (percent, min_limit) = match (is_flood, limit) {
                (true, UNLIMITED) => (percent.min(FLOOD_START_CUT_PERCENT), 0),
                (true, _) => (percent.max(50), 0),
                (false, _) => (percent, self.compute_min_limit(target_percent).min(limit)),
            };
            let limit = scale(limit.min(peak_load), percent).unwrap_or(limit);
            self.set_limit(limit.max(min_limit).max(MIN_LIMIT), now);
        } else if percent >= 100 && peak_load >= limit {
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

    /// Records the round that has ended, or `None` if it was not slow. Returns whether the slow rounds
    /// so far show a queue that grows or stands.
    fn record_round(&self, slow_round: Option<SlowRound>) -> bool {
        let Some((first, last)) = self.first_slow_round.replace(slow_round).zip(slow_round) else {
            return false;
        };
        let is_due = last.end_time.0 >= first.end_time.0 + self.scale_deadline(START_DELAY_PERCENT);
        if !is_due {
            self.first_slow_round.set(Some(first));
        }
        last.latency_ns > first.latency_ns.max(first.last_latency_ns) / 100 * START_RISE_PERCENT
            || (is_due && last.latency_ns > first.latency_ns / 10 * 9)
    }
}

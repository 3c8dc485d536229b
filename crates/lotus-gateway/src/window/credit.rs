//! How many requests of one kind a gateway may have unanswered in one partition, for all firms
//! together (`journal/admission-credit.md`).
//!
//! Beyond the capacity of any stage on the path, more requests in flight only add latency. So the
//! credit is unlimited until responses are slow and the [`Probe`] finds a queue. From then on it
//! follows the number that keeps the mean latency at a target, and the excess is refused before it
//! costs another node anything. Without a queue, only responses beyond the deadline limit it. A
//! firm below an equal share may exceed it, so the refusals go to the firms that cause the load.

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
/// With this many in flight, the age of a request limits the credit before any response does.
const MIN_BACKLOG: u32 = 128;
/// The other firms may exceed a flood's limit by this many.
const FLOOD_RESERVE: u32 = 256;
/// The targets for the mean latency, in percent of the order deadline. The second applies once a
/// quarter of the requests are refused. The third leaves room for the other firms' bursts.
const NORMAL_PERCENT: u64 = 100;
const OVERLOAD_PERCENT: u64 = 70;
const FLOOD_PERCENT: u64 = 25;
/// The last two rise by this at [`MIN_LIMIT`], and by less as the limit grows. Among the credits that
/// share a bottleneck, the larger ones thus yield first.
const SMALL_LIMIT_PERCENT: u64 = 20;
/// The queue delay that is too short to be worth a refusal, in percent of the order deadline.
const QUEUE_DELAY_PERCENT: u64 = 5;
/// A limit ends after this many order deadlines in which it has not fallen or been reached.
const EXPIRY_DEADLINE_COUNT: u32 = 4;

/// What has happened since the last change of the limit.
#[derive(Default)]
struct Round {
    /// Only the responses to later requests count.
    start_time: Cell<Time>,
    /// A quarter of the order deadline after the first response.
    end_time: Cell<Time>,
    latency_sum_ns: Cell<u64>,
    response_count: Cell<u32>,
    peak_load: Cell<u32>,
    admitted_count: Cell<u32>,
    refused_count: Cell<u32>,
    /// The candidate of a Boyer-Moore majority vote among the refused requests, and its lead.
    vote: Cell<(FirmId, u32)>,
}

pub(super) struct Credit {
    /// The requests in flight, and the firms that have one.
    load: Cell<u32>,
    firm_count: Cell<u32>,
    limit: Cell<u32>,
    round: Round,
    deadline: Duration,
    expiry_time: Cell<Time>,
    /// The firm that had nearly all refusals of the last round, if those were half of the requests.
    flooding_firm: Cell<Option<FirmId>>,
}

impl Credit {
    pub fn new(order_deadline: Duration) -> Self {
        Self {
            load: Cell::new(0),
            firm_count: Cell::new(0),
            limit: Cell::new(UNLIMITED),
            round: Round::default(),
            deadline: order_deadline,
            expiry_time: Cell::default(),
            flooding_firm: Cell::new(None),
        }
    }

    /// Returns whether `firm`, which has `firm_load` requests in flight, may send another.
    #[inline]
    pub fn has_room(
        &self,
        (firm, firm_load): (FirmId, u32),
        get_oldest_send_time: impl FnOnce() -> Option<Time>,
        now: Time,
    ) -> bool {
        let load = self.load.get();
        if load >= MIN_BACKLOG
            && load < self.limit.get()
            && get_oldest_send_time().is_some_and(|time| now > time + self.deadline)
        {
            self.set_limit(load, now);
        }
        load < self.limit.get() || self.has_share(firm, firm_load, now)
    }

    #[inline(never)]
    fn has_share(&self, firm: FirmId, firm_load: u32, now: Time) -> bool {
        let (limit, round) = (self.limit.get(), &self.round);
        if now >= self.expiry_time.get() {
            self.limit.set(UNLIMITED);
            return true;
        }
        self.set_limit(limit, now);
        let excess_count = self.load.get() - limit;
        let has_share = match self.flooding_firm.get() {
            Some(other) if other != firm => excess_count < limit.max(FLOOD_RESERVE),
            _ => {
                firm_load.saturating_mul(self.firm_count.get()) < limit
                    && excess_count < limit.max(LIGHT_LOAD)
            }
        };
        if !has_share {
            round.refused_count.update(|count| count.saturating_add(1));
            round.vote.update(|(candidate, lead)| match candidate == firm || lead == 0 {
                true => (firm, lead.saturating_add(1)),
                false => (candidate, lead - 1),
            });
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
    pub fn record_response(&self, [arrival_time, send_time, now]: [Time; 3], probe: &Probe) {
        let round = &self.round;
        if send_time < round.start_time.get() {
            return;
        }
        round.latency_sum_ns.update(|sum| sum.saturating_add(now.0.saturating_sub(arrival_time.0)));
        round.response_count.update(|count| count + 1);
        if now >= round.end_time.get() {
            self.advance_round(now, probe.get_queue_delay());
        }
    }

    /// Records a leader's refusal. A prompt one does not show that the partition has room.
    pub fn record_refusal(&self, times @ [arrival_time, _, now]: [Time; 3], probe: &Probe) {
        if now.0 > arrival_time.0 + self.scale_deadline(OVERLOAD_PERCENT) {
            self.record_response(times, probe);
        }
    }

    fn scale_deadline(&self, percent: u64) -> u64 {
        self.deadline.as_nanos() as u64 / 100 * percent
    }

    /// Returns the target for the round that ends, in percent of the order deadline.
    fn classify_round(&self) -> u64 {
        let Round { admitted_count, refused_count, vote, .. } = &self.round;
        let (admitted_count, refused_count) = (admitted_count.take(), refused_count.take());
        let (firm, lead) = vote.take();
        let is_flood = refused_count / 2 > admitted_count && lead > refused_count / 4 * 3;
        self.flooding_firm.set(is_flood.then_some(firm));
        let extra_percent =
            knob(2, SMALL_LIMIT_PERCENT) / u64::from(self.limit.get() / MIN_LIMIT).isqrt();
        match refused_count > admitted_count / 3 {
            true if is_flood => knob(1, FLOOD_PERCENT) + extra_percent,
            true => knob(0, OVERLOAD_PERCENT) + extra_percent,
            false => knob(3, NORMAL_PERCENT),
        }
    }

    #[inline(never)]
    fn advance_round(&self, now: Time, queue_delay: Duration) {
        let round = &self.round;
        if round.response_count.get() == 1 {
            return round.end_time.set(now + self.deadline / 4);
        }
        round.start_time.set(now);
        let latency_ns = round.latency_sum_ns.take() / u64::from(round.response_count.take());
        // By Little's law, a saturated path has a latency in proportion to its load.
        let divide =
            |percent, actual_ns: u64| 100 * self.scale_deadline(percent) / actual_ns.max(1);
        let trace = (round.admitted_count.get(), round.refused_count.get(), self.limit.get());
        let target = self.classify_round();
        let mut percent = divide(target, latency_ns);
        if latency_ns <= self.scale_deadline(100) {
            let queue_ns = queue_delay.as_nanos() as u64;
            percent = percent.max(divide(knob(4, QUEUE_DELAY_PERCENT), queue_ns).min(knob(5, 300)));
        }
        if trace.2 != UNLIMITED && knob(6, 0) == 1 {
            use std::io::Write;
            let mut file =
                std::fs::File::options().append(true).create(true).open("/dev/shm/credit").unwrap();
            file.write_all(
                format!(
                    "{}{:x} L{} a{} r{} t{target} l{} q{}\n",
                    std::process::id(),
                    self as *const _ as usize,
                    trace.2,
                    trace.0,
                    trace.1,
                    latency_ns / 100_000,
                    queue_delay.as_micros() / 100
                )
                .as_bytes(),
            )
            .unwrap();
        }
        self.scale_limit(percent.clamp(50, 300), round.peak_load.replace(self.load.get()), now);
    }

    fn scale_limit(&self, percent: u64, peak_load: u32, now: Time) {
        if now >= self.expiry_time.get() {
            self.limit.set(UNLIMITED);
        }
        let limit = self.limit.get();
        let scale = |load: u32, percent: u64| u32::try_from(u64::from(load) * percent / 100);
        if percent >= 100 {
            // Half of the step, because other gateways take theirs.
            let limit = scale(limit, (100 + percent) / 2).unwrap_or(UNLIMITED);
            self.limit.set(limit.saturating_add(limit.isqrt() / 2));
        } else if peak_load >= limit.min(LIGHT_LOAD) {
            let limit = scale(limit.min(peak_load), percent).unwrap_or(limit);
            self.set_limit(limit.max(MIN_LIMIT), now);
        }
    }
}

fn knob(index: usize, default: u64) -> u64 {
    static KNOBS: std::sync::LazyLock<Vec<u64>> = std::sync::LazyLock::new(|| {
        std::env::var("KNOBS")
            .map(|text| text.split(',').map(|it| it.parse().unwrap()).collect())
            .unwrap_or_default()
    });
    KNOBS.get(index).copied().unwrap_or(default)
}

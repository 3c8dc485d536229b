//! Request and login rates of a session and of a firm, at all gateways of one node.
//!
//! A throttled request is refused, so it has no effect and the throttles need no journal.

use lotus_access::Logout;
use lotus_protocol::LogoutReason;
use lotus_runtime::Time;
use lotus_types::{Action, RateClass, RateLimits, Request, SessionId};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

/// An idle sender may use this much of its rate at once.
const BURST: Duration = Duration::from_secs(1);
/// Mass cancels of every instrument that a session may send at once, whatever its rate.
const MIN_MASS_CANCEL_BURST: u32 = 2;
/// Each earlier order id that a request journals beyond these counts as one more request.
const FREE_ID_COUNT: usize = 8;
/// How much of its future rate a session may borrow for the ids of its cancels.
const MAX_DEBT: Duration = Duration::from_secs(1);
/// The entries of mass quotes have their own buckets, with this multiple of each rate of requests.
const QUOTE_RATE_FACTOR: u32 = 10;
/// Logins of one session at one node, per second and at once.
const LOGIN_RATE: u32 = 10;
const LOGIN_BURST: u32 = 100;

/// A token bucket, stored as the time at which it is full again.
/// Gateways that take its last token at the same moment all pass, and leave it in debt.
#[derive(Default)]
struct Bucket(AtomicU64);

impl Bucket {
    #[inline]
    fn get(&self) -> Time {
        Time(self.0.load(Relaxed))
    }

    #[inline]
    fn update(&self, update: impl Fn(Time) -> Time) {
        let _ = self.0.fetch_update(Relaxed, Relaxed, |time| Some(update(Time(time)).0));
    }

    /// Fills it, if `rate` is newer than `stored_rate` and differs from it. Each gateway follows the
    /// reference data by itself, so `version` can be older.
    fn apply_rate(&self, stored_rate: &StoredRate, rate: u32, version: u64) {
        let mut stored = stored_rate.lock().unwrap_or_else(PoisonError::into_inner);
        if version >= stored.1 && std::mem::replace(&mut *stored, (rate, version)).0 != rate {
            self.0.store(0, Relaxed);
        }
    }
}

/// The rate at which a bucket was filled, and the last version of the reference data that has it.
type StoredRate = Mutex<(u32, u64)>;

#[derive(Clone, Copy)]
struct Rate {
    /// The time in which one token is refilled. Zero means no limit.
    interval: Duration,
    burst: Duration,
}

impl Rate {
    fn new(count_per_second: u32, min_burst_count: u32) -> Self {
        let interval = Duration::from_secs(1).checked_div(count_per_second).unwrap_or_default();
        Self { interval, burst: BURST }.extend_burst(min_burst_count)
    }

    /// Returns the value of `bucket` after `count` more requests, or the time until they pass.
    #[inline]
    fn reserve(self, bucket: &Bucket, count: u32, now: Time) -> Result<Time, Duration> {
        let full_time = bucket.get().max(now) + self.interval * count;
        let limit = now + self.burst;
        if full_time <= limit { Ok(full_time) } else { Err(full_time - limit) }
    }

    /// Returns the rate with a burst of at least `count` requests.
    fn extend_burst(self, count: u32) -> Self {
        Self { burst: self.burst.max(self.interval * count), ..self }
    }
}

/// The buckets of one session at one node, which outlive its connections.
#[derive(Default)]
pub(super) struct SessionBuckets {
    requests: Bucket,
    mass_cancels: Bucket,
    quote_entries: Bucket,
    logins: Bucket,
    /// When a login was last refused because the node was in a minority, in nanoseconds.
    minority_refusal_time: AtomicU64,
    /// Those of the first three.
    rates: [StoredRate; 3],
}

impl SessionBuckets {
    /// Refuses the first login since the node has entered a minority at `start_time`. The client then
    /// tries the other gateways, and returns only if none of them serves it.
    pub fn admit_minority_login(&self, start_time: Time, now: Time) -> Result<(), Logout> {
        if self.minority_refusal_time.load(Relaxed) >= start_time.0 {
            return Ok(());
        }
        self.minority_refusal_time.store(now.0, Relaxed);
        Err(LogoutReason::Move.into())
    }

    /// Counts an authenticated login, which the partitions journal. Clients answer the refusal by trying again.
    pub fn admit_login(&self, session: SessionId, now: Time) -> Result<(), Logout> {
        let rate = Rate::new(LOGIN_RATE, LOGIN_BURST);
        rate.reserve(&self.logins, 1, now).map_err(|_| {
            let text = format_args!("session {session} exceeds {LOGIN_RATE} logins per second");
            Logout::with_text(LogoutReason::Move, text)
        })?;
        self.logins.update(|time| time.max(now) + rate.interval);
        Ok(())
    }
}

/// The bucket that the sessions of one firm share at one node. It has its own cache line.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct FirmBucket {
    requests: Bucket,
    rate: StoredRate,
    quote_entries: Bucket,
    quote_rate: StoredRate,
}

pub(super) struct Throttle {
    session_rate: Rate,
    firm_rate: Rate,
    mass_cancel_rate: Rate,
    session_buckets: Arc<SessionBuckets>,
    firm_bucket: Arc<FirmBucket>,
    partition_count: u32,
}

impl Throttle {
    /// Returns `None` if `limits` limit nothing. `version` is that of the reference data.
    pub fn new(
        (limits, version): (RateLimits, u64),
        (session_buckets, firm_bucket): (Arc<SessionBuckets>, Arc<FirmBucket>),
        partition_count: u16,
    ) -> Option<Box<Self>> {
        let partition_count = u32::from(partition_count);
        let SessionBuckets { requests, mass_cancels, rates, .. } = &*session_buckets;
        requests.apply_rate(&rates[0], limits.session_rate, version);
        mass_cancels.apply_rate(&rates[1], limits.mass_cancel_rate, version);
        session_buckets.quote_entries.apply_rate(&rates[2], limits.session_rate, version);
        firm_bucket.quote_entries.apply_rate(&firm_bucket.quote_rate, limits.firm_rate, version);
        firm_bucket.requests.apply_rate(&firm_bucket.rate, limits.firm_rate, version);
        (limits != RateLimits::default()).then(|| {
            Box::new(Self {
                session_rate: Rate::new(limits.session_rate, 1),
                firm_rate: Rate::new(limits.firm_rate, 1),
                mass_cancel_rate: Rate::new(
                    limits.mass_cancel_rate,
                    MIN_MASS_CANCEL_BURST * partition_count,
                ),
                session_buckets,
                firm_bucket,
                partition_count,
            })
        })
    }

    /// Counts a request, or returns the time after which it would pass. A refusal costs nothing.
    #[inline]
    pub fn admit(&self, request: &Request, now: Time) -> Result<(), Duration> {
        if let Action::MassQuote { entry_count, .. } = request.action {
            return self.admit_entries(entry_count.into(), now);
        }
        let is_wildcard = request.symbol.get_wildcard_partition().is_some();
        let part_count = if is_wildcard { self.partition_count } else { 1 };
        let mut limits = self.iterate_limits(&request.action, part_count);
        if let Some(delay) = limits.find_map(|(rate, bucket)| rate.reserve(bucket, 1, now).err()) {
            // A retry repeats the parts of all partitions, so one token would not complete it.
            let wildcard_delay =
                is_wildcard.then(|| self.find_wildcard_delay(&request.action, now));
            return Err(wildcard_delay.flatten().unwrap_or(delay));
        }
        for (rate, bucket) in self.iterate_limits(&request.action, part_count) {
            bucket.update(|time| time.max(now) + rate.interval);
        }
        Ok(())
    }

    #[inline(never)]
    fn admit_entries(&self, entry_count: u32, now: Time) -> Result<(), Duration> {
        let limits = [
            (self.session_rate, &self.session_buckets.quote_entries),
            (self.firm_rate, &self.firm_bucket.quote_entries),
        ]
        .map(|(rate, bucket)| {
            let rate = Rate { interval: rate.interval / QUOTE_RATE_FACTOR, burst: BURST };
            (rate.extend_burst(lotus_types::MAX_QUOTE_ENTRY_COUNT as u32), bucket)
        });
        limits
            .iter()
            .try_for_each(|(rate, bucket)| rate.reserve(bucket, entry_count, now).map(drop))?;
        for (rate, bucket) in limits {
            bucket.update(|time| time.max(now) + rate.interval * entry_count);
        }
        Ok(())
    }

    /// Counts the `id_count` earlier order ids of a cancel, or returns the time until it could.
    pub fn charge_ids(&self, id_count: usize, now: Time) -> Result<(), Duration> {
        match id_count > FREE_ID_COUNT {
            true => self.borrow_tokens((id_count - FREE_ID_COUNT) as u32, now),
            false => Ok(()),
        }
    }

    /// Returns the `id_count` beyond which [`charge_ids`](Self::charge_ids) fails now.
    pub fn count_affordable_ids(&self, now: Time) -> usize {
        if self.get_credit_delay(now).is_zero() { usize::MAX } else { FREE_ID_COUNT }
    }

    /// Returns the time until a cancel may borrow tokens for its earlier ids.
    pub fn get_credit_delay(&self, now: Time) -> Duration {
        self.get_credit().reserve(&self.session_buckets.requests, 0, now).err().unwrap_or_default()
    }

    fn get_credit(&self) -> Rate {
        let burst = self.session_rate.extend_burst(self.partition_count).burst + MAX_DEBT;
        Rate { burst, ..self.session_rate }
    }

    /// Returns the time until `action` would pass once for each partition, unless it does now.
    pub fn find_wildcard_delay(&self, action: &Action, now: Time) -> Option<Duration> {
        let limits = self.iterate_limits(action, self.partition_count);
        limits
            .filter_map(|(rate, bucket)| rate.reserve(bucket, self.partition_count, now).err())
            .max()
    }

    #[inline]
    fn get_request_limits(&self) -> [(Rate, &Bucket); 2] {
        [
            (self.session_rate, &self.session_buckets.requests),
            (self.firm_rate, &self.firm_bucket.requests),
        ]
    }

    /// Iterates over the limits that count `action`, each with a burst of at least `part_count`.
    #[inline]
    fn iterate_limits(
        &self,
        action: &Action,
        part_count: u32,
    ) -> impl Iterator<Item = (Rate, &Bucket)> {
        let limits = match action.get_rate_class() {
            RateClass::Requests => self.get_request_limits().map(Some),
            RateClass::MassCancels => {
                [Some((self.mass_cancel_rate, &self.session_buckets.mass_cancels)), None]
            }
            // `admit_entries` counts the former, and the leader the latter.
            RateClass::QuoteEntries | RateClass::NoOpAllowance => [None; 2],
        };
        limits
            .into_iter()
            .flatten()
            .filter(|(rate, _)| !rate.interval.is_zero())
            .map(move |(rate, bucket)| (rate.extend_burst(part_count), bucket))
    }

    /// Takes `count` tokens, at most one burst, even from empty buckets. Only earlier debt of the
    /// session fails it, so orders never get a cancel refused.
    #[cold]
    fn borrow_tokens(&self, count: u32, now: Time) -> Result<(), Duration> {
        let credit = self.get_credit();
        credit.reserve(&self.session_buckets.requests, 0, now)?;
        for (rate, bucket) in self.get_request_limits() {
            bucket.update(|time| {
                let full_time = time.max(now) + (rate.interval * count).min(BURST);
                full_time.min(now + credit.burst + BURST).max(time)
            });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::{CancelScope, OrderId, PartitionId, ProtectionAction, Side, Symbol};

    const STATUS: Action =
        Action::Protection(ProtectionAction::OrderStatus { order_id: OrderId(1) });
    const LIMITS: RateLimits = RateLimits { session_rate: 10, firm_rate: 16, mass_cancel_rate: 1 };

    fn count_admitted(throttle: &Throttle, action: Action, now: Time) -> usize {
        (0..1000).filter(|_| throttle.admit(&create_request(action), now).is_ok()).count()
    }

    fn create_request(action: Action) -> Request {
        Request { request_id: Default::default(), symbol: "A".parse().unwrap(), action }
    }

    #[test]
    fn counts_quote_entries_apart_from_requests_and_never_a_cancel_of_quotes() {
        let limits = RateLimits { session_rate: 100, firm_rate: 0, ..LIMITS };
        let throttle = Throttle::new((limits, 0), Default::default(), 1).unwrap();
        let quote = Action::MassQuote { entry_count: 250, digest: 0 };

        let actions = [quote, STATUS, Action::QUOTE_CANCEL];
        let counts = actions.map(|action| count_admitted(&throttle, action, Time(0)));

        assert_eq!(counts, [4, 100, 1000]);
    }

    #[test]
    fn admits_the_parts_of_all_partitions_after_the_delay_of_one_refused_part() {
        let mass_cancel = ProtectionAction::MassCancel { scope: CancelScope::Session, side: None };
        for action in [mass_cancel, ProtectionAction::MassStatus { side: None }] {
            let throttle = Throttle::new((LIMITS, 0), Default::default(), 20).unwrap();
            let symbol = Symbol::create_wildcard(PartitionId(0));
            let request = Request { symbol, ..create_request(Action::Protection(action)) };
            let delay = (0..).find_map(|_| throttle.admit(&request, Time(0)).err()).unwrap();

            assert!((0..20).all(|_| throttle.admit(&request, Time(0) + delay).is_ok()));
        }
    }

    #[test]
    fn applies_a_changed_rate_at_once() {
        let release = Action::Protection(ProtectionAction::KillSwitch { is_engaged: false });
        let buckets = (Arc::default(), Arc::default());
        let counts = [1, 1, 100].map(|mass_cancel_rate| {
            let throttle =
                Throttle::new((RateLimits { mass_cancel_rate, ..LIMITS }, 0), buckets.clone(), 4);
            count_admitted(&throttle.unwrap(), release, Time(0))
        });
        assert_eq!(counts, [8, 0, 100]);
    }

    #[test]
    fn refills_the_firm_bucket_once_for_a_change_that_several_sessions_have_missed() {
        let (sessions, firm_bucket): ([Arc<SessionBuckets>; 4], Arc<_>) = Default::default();
        let counts = [1, 5].map(|firm_rate| {
            sessions.each_ref().map(|session| {
                let buckets = (session.clone(), Arc::clone(&firm_bucket));
                let throttle = Throttle::new((RateLimits { firm_rate, ..LIMITS }, 0), buckets, 1);
                count_admitted(&throttle.unwrap(), STATUS, Time(0))
            })
        });
        assert_eq!(counts, [[1, 0, 0, 0], [5, 0, 0, 0]]);
    }

    #[test]
    fn refills_the_firm_bucket_once_while_a_gateway_still_has_the_earlier_rate() {
        let firm_bucket = Arc::<FirmBucket>::default();
        let counts = [(5, 1), (8, 2), (5, 1), (8, 2)].map(|(firm_rate, version)| {
            let limits = (RateLimits { firm_rate, ..LIMITS }, version);
            let throttle = Throttle::new(limits, (Arc::default(), firm_bucket.clone()), 1);
            count_admitted(&throttle.unwrap(), STATUS, Time(0))
        });
        assert_eq!(counts, [5, 8, 0, 0]);
    }

    #[test]
    fn charges_the_ids_of_a_long_chain_and_lets_only_cancels_borrow() {
        let limits = RateLimits { session_rate: 10_000, firm_rate: 50_000, ..LIMITS };
        let throttle = Throttle::new((limits, 0), Default::default(), 4).unwrap();
        let order_count: usize = (0..11).map(|_| count_admitted(&throttle, STATUS, Time(0))).sum();

        let cancel_counts = [1008, 8].map(|id_count| {
            (0..1000).filter(|_| throttle.charge_ids(id_count, Time(0)).is_ok()).count()
        });

        assert_eq!((order_count, cancel_counts), (10_000, [11, 1000]));
    }

    #[test]
    fn admits_one_second_at_once_and_then_the_rate() {
        let throttle = Throttle::new((LIMITS, 0), Default::default(), 4).unwrap();
        assert_eq!(count_admitted(&throttle, STATUS, Time(5)), 10);
        let retry_after = throttle.admit(&create_request(STATUS), Time(5)).unwrap_err();

        assert_eq!(retry_after, Duration::from_millis(100));
        assert_eq!(count_admitted(&throttle, STATUS, Time(4) + retry_after), 0);
        assert_eq!(count_admitted(&throttle, STATUS, Time(5) + retry_after), 1);
    }

    #[test]
    fn limits_the_logins_of_each_session_separately() {
        let hub = crate::GatewayHub::default();
        let counts = [(1, 0), (2, 0), (1, 1)].map(|(session, seconds)| {
            let now = Time::ZERO + Duration::from_secs(seconds);
            let session = SessionId(session);
            (0..1000)
                .filter(|_| hub.get_session_buckets(session).admit_login(session, now).is_ok())
                .count()
        });
        assert_eq!(counts, [100, 100, 10]);
    }

    #[test]
    fn shares_the_firm_rate_between_sessions() {
        let firm_bucket = Arc::<FirmBucket>::default();
        let counts = [(); 3].map(|()| {
            count_admitted(
                &Throttle::new((LIMITS, 0), (Arc::default(), firm_bucket.clone()), 4).unwrap(),
                STATUS,
                Time(0),
            )
        });
        assert_eq!(counts, [10, 6, 0]);
    }

    #[test]
    fn shares_the_firm_rate_between_the_gateways_of_a_node() {
        let (hub, limits) = (
            crate::GatewayHub::default(),
            RateLimits { session_rate: 0, firm_rate: 1000, ..LIMITS },
        );
        let throttles = [0, 1, 2, 3].map(SessionId).map(|session| {
            let buckets =
                (hub.get_session_buckets(session), hub.get_firm_bucket(lotus_types::FirmId(1)));
            Throttle::new((limits, 0), buckets, 4).unwrap()
        });

        let count: usize = std::thread::scope(|scope| {
            let threads =
                throttles.each_ref().map(|it| scope.spawn(|| count_admitted(it, STATUS, Time(0))));
            threads.into_iter().map(|thread| thread.join().unwrap()).sum()
        });

        assert!((1000..1004).contains(&count), "4 gateways have admitted {count} requests");
    }

    #[test]
    fn admits_cancels_when_orders_are_throttled() {
        let throttle = Throttle::new((LIMITS, 0), Default::default(), 4).unwrap();
        let counts = [
            STATUS,
            Action::Protection(ProtectionAction::MassCancel {
                scope: CancelScope::Firm,
                side: None,
            }),
            Action::Cancel { order_id: OrderId(1), side: Side::Buy },
            Action::Protection(ProtectionAction::KillSwitch { is_engaged: true }),
        ]
        .map(|action| count_admitted(&throttle, action, Time(0)));
        assert_eq!(counts, [10, 8, 1000, 1000]);
    }
}

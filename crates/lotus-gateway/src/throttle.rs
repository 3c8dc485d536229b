//! Request and login rates of a session, and of a firm at one gateway.
//!
//! A throttled request is refused, so it has no effect and the throttles need no journal.

use lotus_access::Logout;
use lotus_protocol::LogoutReason;
use lotus_runtime::Time;
use lotus_types::{Action, ProtectionAction, RateLimits, SessionId};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

/// An idle sender may use this much of its rate at once.
const BURST: Duration = Duration::from_secs(1);
/// Mass cancels of every instrument that a session may send at once, whatever its rate.
const MIN_MASS_CANCEL_BURST: u32 = 2;
/// Logins of one session at one gateway, per second and at once.
const LOGIN_RATE: u32 = 10;
const LOGIN_BURST: u32 = 100;

/// A token bucket, stored as the time at which it is full again.
pub(super) type Bucket = Cell<Time>;

#[derive(Clone, Copy)]
struct Rate {
    /// The time in which one token is refilled. Zero means no limit.
    interval: Duration,
    burst: Duration,
}

impl Rate {
    fn new(count_per_second: u32, min_burst_count: u32) -> Self {
        let interval = Duration::from_secs(1).checked_div(count_per_second).unwrap_or_default();
        Self { interval, burst: BURST.max(interval * min_burst_count) }
    }

    /// Returns the value of `bucket` after one more request, or the time until there is a token.
    #[inline]
    fn reserve(self, bucket: &Bucket, now: Time) -> Result<Time, Duration> {
        let full_time = bucket.get().max(now) + self.interval;
        let limit = now + self.burst;
        if full_time <= limit { Ok(full_time) } else { Err(full_time - limit) }
    }
}

pub(super) struct Throttle {
    session: (Rate, Bucket),
    firm: (Rate, Rc<Bucket>),
    mass_cancel: (Rate, Bucket),
}

impl Throttle {
    /// Returns `None` if `limits` limit nothing.
    pub fn new(
        limits: RateLimits,
        firm_bucket: Rc<Bucket>,
        partition_count: u16,
    ) -> Option<Box<Self>> {
        let mass_cancel_burst = MIN_MASS_CANCEL_BURST * u32::from(partition_count);
        (limits != RateLimits::default()).then(|| {
            Box::new(Self {
                session: (Rate::new(limits.session_rate, 1), Bucket::default()),
                firm: (Rate::new(limits.firm_rate, 1), firm_bucket),
                mass_cancel: (
                    Rate::new(limits.mass_cancel_rate, mass_cancel_burst),
                    Bucket::default(),
                ),
            })
        })
    }

    /// Counts a request, or returns the time after which it would pass. A refusal costs nothing.
    #[inline]
    pub fn admit(&self, action: &Action, now: Time) -> Result<(), Duration> {
        let Self { session, firm, mass_cancel } = self;
        match action {
            Action::Cancel { .. }
            | Action::Protection(ProtectionAction::KillSwitch { is_engaged: true }) => {}
            // A release is counted because only it lets the next engagement scan the books again.
            Action::Protection(
                ProtectionAction::MassCancel { .. } | ProtectionAction::KillSwitch { .. },
            ) => mass_cancel.1.set(mass_cancel.0.reserve(&mass_cancel.1, now)?),
            _ => {
                let session_time = session.0.reserve(&session.1, now)?;
                firm.1.set(firm.0.reserve(&firm.1, now)?);
                session.1.set(session_time);
            }
        }
        Ok(())
    }
}

/// Limits how often each session logs in, because the partitions journal every login.
#[derive(Default)]
pub(super) struct LoginThrottle(RefCell<BTreeMap<SessionId, Bucket>>);

impl LoginThrottle {
    /// Counts an authenticated login. Clients answer the refusal by trying again.
    pub fn admit_login(&self, session: SessionId, now: Time) -> Result<(), Logout> {
        let mut buckets = self.0.borrow_mut();
        let bucket = buckets.entry(session).or_default();
        let full_time = Rate::new(LOGIN_RATE, LOGIN_BURST).reserve(bucket, now);
        full_time.map(|time| bucket.set(time)).map_err(|_| {
            let text = format_args!("session {session} exceeds {LOGIN_RATE} logins per second");
            Logout::with_text(LogoutReason::Move, text)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::{CancelScope, OrderId, Side};

    const STATUS: Action =
        Action::Protection(ProtectionAction::OrderStatus { order_id: OrderId(1) });
    const LIMITS: RateLimits = RateLimits { session_rate: 10, firm_rate: 16, mass_cancel_rate: 1 };

    fn count_admitted(throttle: &Throttle, action: Action, now: Time) -> usize {
        (0..1000).filter(|_| throttle.admit(&action, now).is_ok()).count()
    }

    #[test]
    fn admits_one_second_at_once_and_then_the_rate() {
        let throttle = Throttle::new(LIMITS, Rc::default(), 4).unwrap();
        assert_eq!(count_admitted(&throttle, STATUS, Time(5)), 10);
        let retry_after = throttle.admit(&STATUS, Time(5)).unwrap_err();

        assert_eq!(retry_after, Duration::from_millis(100));
        assert_eq!(count_admitted(&throttle, STATUS, Time(4) + retry_after), 0);
        assert_eq!(count_admitted(&throttle, STATUS, Time(5) + retry_after), 1);
    }

    #[test]
    fn limits_the_logins_of_each_session_separately() {
        let throttle = LoginThrottle::default();
        let counts = [(1, 0), (2, 0), (1, 1)].map(|(session, seconds)| {
            let now = Time::ZERO + Duration::from_secs(seconds);
            (0..1000).filter(|_| throttle.admit_login(SessionId(session), now).is_ok()).count()
        });
        assert_eq!(counts, [100, 100, 10]);
    }

    #[test]
    fn shares_the_firm_rate_between_sessions() {
        let firm_bucket = Rc::<Bucket>::default();
        let counts = [(); 3].map(|()| {
            count_admitted(&Throttle::new(LIMITS, firm_bucket.clone(), 4).unwrap(), STATUS, Time(0))
        });
        assert_eq!(counts, [10, 6, 0]);
    }

    #[test]
    fn admits_cancels_when_orders_are_throttled() {
        let throttle = Throttle::new(LIMITS, Rc::default(), 4).unwrap();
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

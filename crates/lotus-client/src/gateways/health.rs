//! The evidence that sessions have gathered about one gateway.
//!
//! While there is none against it, sending and receiving only read one flag.

use super::lock_mutex;
use crate::machine::MILLISECOND;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

/// Sessions do not move to a gateway for this long after a failure there.
const AVOIDANCE_NS: u64 = 2000 * MILLISECOND;
/// A gateway only refuses if this many consecutive outcomes are refusals, and they span
/// [`REFUSAL_DEADLINE_COUNT`] order deadlines, which is longer than a partition's failover.
const MIN_REFUSAL_COUNT: u32 = 8;
const REFUSAL_DEADLINE_COUNT: u64 = 10;
/// How long a gateway that only refused counts as unstable. Its sessions have left, so it gives no
/// new evidence until they return.
const REFUSAL_INSTABILITY_NS: u64 = 15_000 * MILLISECOND;
/// While a gateway is heard, one session in this time leaves it for a response timeout.
const TIMEOUT_INTERVAL_NS: u64 = 1000 * MILLISECOND;

static ABANDONMENT_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns a number that changes whenever [`Gateway::is_abandoned`] becomes true in this process.
pub(crate) fn get_abandonment_count() -> u64 {
    ABANDONMENT_COUNT.load(Relaxed)
}

/// Why a session that has a request must leave its gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Departure {
    Silent,
    Refusing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum SilenceLevel {
    /// A response is late. No session moves here.
    Overdue,
    /// A live gateway would have answered. Sessions with a request leave.
    Suspected,
    /// The silence has lasted for a response timeout. Idle sessions leave too.
    Abandoned,
}

#[derive(Debug, Default)]
struct Health {
    /// The level, and when the silence was first noticed. Any input ends it.
    silence: Option<(SilenceLevel, u64)>,
    refusal_count: u32,
    first_refusal_time: u64,
    is_refusing: bool,
    failure_time: Option<u64>,
    /// Until when the gateway counts as unstable, because it made sessions leave although it was
    /// running: it answered after a suspicion, or it only refused. A login does not erase this.
    unstable_until: Option<u64>,
    /// The venue's list omits the gateway: it is draining or removed.
    is_unlisted: bool,
}

impl Health {
    fn has_recent_failure(&self, now: u64) -> bool {
        // The clocks of two pollers differ if the wall clock was set between their starts.
        self.failure_time.is_some_and(|time| now.abs_diff(time) < AVOIDANCE_NS)
    }
}

#[derive(Debug)]
pub(crate) struct Gateway {
    pub address: SocketAddr,
    /// Whether `health` differs from its default.
    has_evidence: AtomicBool,
    is_probed: AtomicBool,
    /// When [`admit_timeout`](Self::admit_timeout) last let a session leave while the gateway was heard.
    timeout_time: Mutex<Option<u64>>,
    health: Mutex<Health>,
}

/// The exclusive right to test a gateway that is in trouble.
#[derive(Debug)]
pub(crate) struct ProbePermit(Arc<Gateway>);

impl Drop for ProbePermit {
    fn drop(&mut self) {
        self.0.is_probed.store(false, Relaxed);
    }
}

impl Gateway {
    pub(super) fn new(address: SocketAddr) -> Arc<Self> {
        let (has_evidence, is_probed, timeout_time, health) = Default::default();
        Arc::new(Self { address, has_evidence, is_probed, timeout_time, health })
    }

    #[inline]
    pub fn get_departure(&self) -> Option<Departure> {
        self.read_evidence(|health| match health.silence {
            Some((level, _)) if level >= SilenceLevel::Suspected => Some(Departure::Silent),
            _ => health.is_refusing.then_some(Departure::Refusing),
        })
    }

    #[inline]
    pub fn is_abandoned(&self) -> bool {
        self.read_evidence(|health| matches!(health.silence, Some((SilenceLevel::Abandoned, _))))
    }

    pub fn is_listed(&self) -> bool {
        !self.read_evidence(|health| health.is_unlisted)
    }

    pub(super) fn is_candidate(&self, now: u64) -> bool {
        !self.read_evidence(|health| health.is_unlisted || health.has_recent_failure(now))
    }

    pub(super) fn is_unstable(&self, now: u64) -> bool {
        self.read_evidence(|health| health.unstable_until > Some(now))
    }

    /// Returns `None` for a healthy gateway, and otherwise the time of its last failure.
    pub fn get_rank(&self, now: u64) -> Option<u64> {
        self.read_evidence(|health| {
            (health.is_unlisted || health.silence.is_some() || health.has_recent_failure(now))
                .then(|| health.failure_time.unwrap_or(0))
        })
    }

    pub fn acquire_probe_permit(self: &Arc<Self>) -> Option<ProbePermit> {
        (!self.is_probed.swap(true, Relaxed)).then(|| ProbePermit(self.clone()))
    }

    #[inline]
    pub fn record_input(&self, now: u64) {
        self.revise_evidence(|health| {
            if health.silence.is_some_and(|(level, _)| level >= SilenceLevel::Suspected) {
                health.unstable_until = health.unstable_until.max(Some(now + AVOIDANCE_NS));
            } else if health.unstable_until <= Some(now) {
                health.unstable_until = None;
            }
            if health.silence.take().is_some() || !health.has_recent_failure(now) {
                health.failure_time = None;
            }
        });
    }

    /// Records that a request was journaled.
    #[inline]
    pub fn record_success(&self) {
        self.revise_evidence(|health| (health.refusal_count, health.is_refusing) = (0, false));
    }

    /// Records that the gateway has accepted a login or a probe.
    pub fn record_readiness(&self) {
        self.revise_evidence(|health| {
            let Health { is_unlisted, unstable_until, .. } = *health;
            *health = Health { is_unlisted, unstable_until, ..Health::default() };
        });
    }

    /// Records a failed connection or a request to move. The gateway's other sessions stay.
    pub fn record_failure(&self, now: u64) {
        self.update_health(|health| health.failure_time = Some(now));
    }

    /// Records the gateway's own statement that it cannot serve anyone.
    pub fn record_unavailability(&self) {
        self.update_health(|health| health.is_refusing = true);
    }

    pub fn record_refusal(&self, now: u64, order_deadline_ns: u64) {
        self.update_health(|health| {
            if health.refusal_count == 0 {
                health.first_refusal_time = now;
            }
            health.refusal_count = health.refusal_count.saturating_add(1);
            if health.refusal_count >= MIN_REFUSAL_COUNT {
                health.failure_time = Some(now);
                let duration_ns = now.saturating_sub(health.first_refusal_time);
                if duration_ns >= REFUSAL_DEADLINE_COUNT * order_deadline_ns {
                    health.is_refusing = true;
                    health.unstable_until = Some(now + REFUSAL_INSTABILITY_NS);
                }
            }
        });
    }

    /// Records a late response, and returns since when no session has heard from the gateway.
    pub fn record_overdue(&self, now: u64) -> u64 {
        self.update_health(|health| {
            health.failure_time = Some(now);
            health.silence.get_or_insert((SilenceLevel::Overdue, now)).1
        })
    }

    pub fn record_suspicion(&self) {
        self.change_silence_level(SilenceLevel::Overdue, SilenceLevel::Suspected);
    }

    /// Returns whether a session whose response timeout has passed may leave. One late connection to
    /// a gateway that is heard may be broken. Many mean congestion, to which their logins would add.
    pub fn admit_timeout(&self, now: u64) -> bool {
        if self.get_departure().is_some() {
            return true;
        }
        let mut timeout_time = lock_mutex(&self.timeout_time);
        let is_admitted = timeout_time.is_none_or(|time| now.abs_diff(time) >= TIMEOUT_INTERVAL_NS);
        if is_admitted {
            *timeout_time = Some(now);
        }
        is_admitted
    }

    /// Records that a response timeout has passed. It has no effect unless the gateway is suspected.
    pub fn record_timeout(&self) {
        if self.change_silence_level(SilenceLevel::Suspected, SilenceLevel::Abandoned) {
            ABANDONMENT_COUNT.fetch_add(1, Relaxed);
        }
    }

    /// Lets the idle sessions stay, because no other gateway is better.
    pub fn cancel_abandonment(&self) {
        self.change_silence_level(SilenceLevel::Abandoned, SilenceLevel::Suspected);
    }

    pub(super) fn set_listed(&self, is_listed: bool) {
        self.update_health(|health| health.is_unlisted = !is_listed);
    }

    fn change_silence_level(&self, expected: SilenceLevel, new_level: SilenceLevel) -> bool {
        self.update_health(|health| {
            let silence = health.silence.as_mut().filter(|(level, _)| *level == expected);
            silence.map(|(level, _)| *level = new_level).is_some()
        })
    }

    #[inline]
    fn read_evidence<T: Default>(&self, read: impl FnOnce(&Health) -> T) -> T {
        match self.has_evidence.load(Relaxed) {
            true => read(&lock_mutex(&self.health)),
            false => T::default(),
        }
    }

    #[inline]
    fn revise_evidence(&self, revise: impl FnOnce(&mut Health)) {
        if self.has_evidence.load(Relaxed) {
            self.update_health(revise);
        }
    }

    #[cold]
    fn update_health<T>(&self, update: impl FnOnce(&mut Health) -> T) -> T {
        let mut health = lock_mutex(&self.health);
        let result = update(&mut health);
        let has_evidence = health.silence.is_some()
            || health.failure_time.is_some()
            || health.unstable_until.is_some()
            || health.refusal_count > 0
            || health.is_refusing
            || health.is_unlisted;
        self.has_evidence.store(has_evidence, Relaxed);
        result
    }
}

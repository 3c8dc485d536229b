//! Bounds on a gateway's clock, for stamping expiries.
//!
//! The gateway reads its clock between the client's send time and receive time, so each exchange
//! bounds the offset (gateway clock minus client clock) on both sides. Expiries use the upper
//! bound: a slow exchange can then only lengthen an order's life, and the venue's own deadline
//! still applies. The lower bound tells how late on the client's clock an expiry can fall. Both
//! bounds widen with age at the maximum drift rate.

/// How much longer than the session's shortest exchange a login may take and still count as the
/// network's delay.
const LOGIN_TOLERANCE_NS: u64 = 50_000_000;

/// What a session's exchanges have shown of the network's delay.
#[derive(Debug, Default)]
pub(super) struct LinkDelay {
    /// `None` until a heartbeat or a fast login, since an outage can have slowed any other login.
    shortest_exchange_ns: Option<u64>,
}

impl LinkDelay {
    pub fn is_measured(&self) -> bool {
        self.shortest_exchange_ns.is_some()
    }

    /// Returns the shortest round trip, or 0 until it is measured.
    pub fn get_round_trip(&self) -> u64 {
        self.shortest_exchange_ns.unwrap_or(0)
    }

    pub fn record_exchange(&mut self, clock: &ClockOffset) {
        let duration_ns = clock.get_uncertainty();
        self.shortest_exchange_ns =
            Some(self.shortest_exchange_ns.map_or(duration_ns, |ns| ns.min(duration_ns)));
    }

    /// Records the login that gave `clock`, and keeps it from lengthening expiries if an outage can
    /// have slowed it. That limit lasts until the next exchange.
    pub fn record_login(&mut self, clock: ClockOffset) -> ClockOffset {
        if self.is_measured() || clock.get_uncertainty() <= LOGIN_TOLERANCE_NS {
            self.record_exchange(&clock);
        }
        let delay_ns = self.shortest_exchange_ns.unwrap_or(LOGIN_TOLERANCE_NS);
        ClockOffset { max_width: delay_ns.saturating_add(LOGIN_TOLERANCE_NS), ..clock }
    }
}

/// An interval that contains the offset of one gateway's clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClockOffset {
    lower_bound: i128,
    upper_bound: i128,
    /// Client time at which the bounds hold without widening.
    sample_time: u64,
    max_drift_ppm: u32,
    /// How far above the lower bound an expiry may be.
    max_width: u64,
}

impl ClockOffset {
    /// Returns the bounds from one exchange.
    pub fn new(send_time: u64, gateway_time: u64, now: u64, max_drift_ppm: u32) -> Self {
        let gateway_time = i128::from(gateway_time);
        let drift = compute_drift(now.saturating_sub(send_time), max_drift_ppm);
        Self {
            lower_bound: gateway_time - i128::from(now) - drift,
            upper_bound: gateway_time - i128::from(send_time) + drift,
            sample_time: now,
            max_drift_ppm,
            max_width: u64::MAX,
        }
    }

    /// Intersects the bounds with those from another exchange.
    pub fn add_sample(&mut self, send_time: u64, gateway_time: u64, now: u64) {
        let sample = Self::new(send_time, gateway_time, now, self.max_drift_ppm);
        let drift = self.get_drift(now);
        let lower_bound = sample.lower_bound.max(self.lower_bound - drift);
        let upper_bound = sample.upper_bound.min(self.upper_bound + drift);
        // Disjoint intervals mean that a clock was suspended or drifts faster than assumed.
        let is_consistent = lower_bound <= upper_bound;
        *self = if is_consistent { Self { lower_bound, upper_bound, ..sample } } else { sample };
    }

    /// Returns the width of the interval at the time of the last exchange.
    pub fn get_uncertainty(&self) -> u64 {
        saturate(self.upper_bound - self.lower_bound)
    }

    /// Returns a gateway time that is reached no earlier than the client time `time`, unless expiries
    /// are limited, and the latest client time at which it is reached.
    pub fn convert_expiry(&self, time: u64) -> (u64, u64) {
        let drift = self.get_drift(time);
        let width = self.get_uncertainty().min(self.max_width);
        let offset = self.lower_bound + i128::from(width) + drift;
        let expiry = saturate(i128::from(time) + offset).max(1);
        let uncertainty = width.saturating_add(saturate(2 * drift));
        // The clocks keep drifting during the uncertainty itself.
        let late_drift = saturate(2 * compute_drift(uncertainty, self.max_drift_ppm));
        (expiry, time.saturating_add(uncertainty).saturating_add(late_drift))
    }

    /// Returns a gateway time that is reached no later than the client time `time`.
    pub fn convert_deadline(&self, time: u64) -> u64 {
        saturate(i128::from(time) + self.lower_bound - self.get_drift(time)).max(1)
    }

    fn get_drift(&self, time: u64) -> i128 {
        compute_drift(time.saturating_sub(self.sample_time), self.max_drift_ppm)
    }
}

fn compute_drift(duration_ns: u64, max_drift_ppm: u32) -> i128 {
    duration_ns.saturating_mul(max_drift_ppm.into()).div_ceil(1_000_000).into()
}

fn saturate(value: i128) -> u64 {
    value.clamp(0, u64::MAX.into()) as u64
}

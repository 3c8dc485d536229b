//! Bounds on a gateway's clock, for stamping expiries.
//!
//! The gateway reads its clock between the client's send time and receive time, so each exchange
//! bounds the offset (gateway clock minus client clock) on both sides. Expiries use the upper
//! bound: a slow exchange can then only lengthen an order's life, and the venue's own deadline
//! still applies. The lower bound tells how late on the client's clock an expiry can fall. Both
//! bounds widen with age at the maximum drift rate.

/// How much of a login's duration may lengthen an order's life. A single exchange does not show
/// whether the network or only that login was slow.
const MAX_LOGIN_UNCERTAINTY_NS: u64 = 50_000_000;

/// An interval that contains the offset of one gateway's clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClockOffset {
    lower_bound: i128,
    upper_bound: i128,
    /// Client time at which the bounds hold without widening.
    sample_time: u64,
    max_drift_ppm: u32,
    is_first_sample: bool,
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
            is_first_sample: true,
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
        self.is_first_sample = false;
    }

    /// Returns the width of the interval at the time of the last exchange.
    pub fn get_uncertainty(&self) -> u64 {
        saturate(self.upper_bound - self.lower_bound)
    }

    /// Returns a gateway time that is reached no earlier than the client time `time`, except after
    /// a slow login, and the latest client time at which it is reached.
    pub fn convert_expiry(&self, time: u64) -> (u64, u64) {
        let drift = self.get_drift(time);
        let max_width = if self.is_first_sample { MAX_LOGIN_UNCERTAINTY_NS } else { u64::MAX };
        let width = self.get_uncertainty().min(max_width);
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

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: u64 = 1_000_000;

    #[test]
    fn limits_the_expiry_after_a_slow_login_until_a_heartbeat_is_as_slow() {
        let mut clock = ClockOffset::new(0, 0, 400 * MILLISECOND, 0);
        assert_eq!(clock.convert_expiry(420 * MILLISECOND), (70 * MILLISECOND, 470 * MILLISECOND));

        clock.add_sample(400 * MILLISECOND, 400 * MILLISECOND, 800 * MILLISECOND);
        assert_eq!(clock.convert_expiry(820 * MILLISECOND).0, 820 * MILLISECOND);
    }
}

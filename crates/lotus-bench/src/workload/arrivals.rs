//! Arrival times: a Poisson process with one microburst in every second.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};

const SECOND_NS: u64 = 1_000_000_000;
const BURST_NS: u64 = 1_000_000;
/// A front-loaded peak changes its rate in steps of this length.
const PEAK_STEP_NS: u64 = 10_000_000;

/// One second at a higher rate.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Peak {
    pub second: u64,
    /// The mean rate of that second. It is above the normal rate.
    pub rate: f64,
    /// At least `rate`. If higher, the rate falls from it to the normal one within the second.
    pub start_rate: f64,
}

impl Peak {
    /// Returns the mean rate of the step `step_index`. The excess over `normal_rate` is a power of
    /// the remaining time, whose exponent gives the second its mean.
    fn compute_step_rate(&self, normal_rate: f64, step_index: u64) -> f64 {
        let step_count = (SECOND_NS / PEAK_STEP_NS) as f64;
        let exponent = (self.start_rate - normal_rate) / (self.rate - normal_rate);
        let [before, after] = [step_index, step_index + 1]
            .map(|index| (1.0 - index as f64 / step_count).powf(exponent));
        normal_rate + (self.rate - normal_rate) * (before - after) * step_count
    }
}

/// The request rate over time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RatePlan {
    pub duration_ns: u64,
    /// Mean requests per second, bursts included.
    pub rate: f64,
    pub peak: Option<Peak>,
    /// Mean number of extra requests in one millisecond of each second.
    pub burst_size: f64,
    /// Chooses the burst times. Generators share it, so their bursts coincide.
    pub burst_seed: u64,
}

impl RatePlan {
    /// Returns the same schedule with every rate multiplied by `factor`.
    pub fn multiply(self, factor: f64) -> Self {
        Self {
            rate: self.rate * factor,
            peak: self.peak.map(|peak| Peak {
                rate: peak.rate * factor,
                start_rate: peak.start_rate * factor,
                ..peak
            }),
            burst_size: self.burst_size * factor,
            ..self
        }
    }

    /// Returns the highest rate of any second.
    pub fn get_peak_rate(&self) -> f64 {
        self.peak.map_or(self.rate, |peak| peak.rate.max(self.rate))
    }

    /// Returns the mean number of requests of the whole schedule.
    pub fn estimate_request_count(&self) -> u64 {
        (self.rate * self.duration_ns as f64 / 1e9 + self.get_peak_rate() - self.rate) as u64
    }

    /// Returns the end of the constant-rate segment that contains `time_ns`, and its rate per ns.
    fn find_segment(&self, time_ns: u64) -> (u64, f64) {
        let second = time_ns / SECOND_NS;
        let (rate, step_ns) = match self.peak.filter(|peak| peak.second == second) {
            Some(peak) => (
                peak.compute_step_rate(self.rate, time_ns % SECOND_NS / PEAK_STEP_NS),
                PEAK_STEP_NS,
            ),
            None => (self.rate, SECOND_NS),
        };
        let step_end = (time_ns + 1).next_multiple_of(step_ns);
        let base_rate = (rate - self.burst_size) / SECOND_NS as f64;
        let mut random = Pcg64Mcg::seed_from_u64(self.burst_seed.rotate_left(32) ^ second);
        let burst_start = second * SECOND_NS + random.random_range(0..SECOND_NS - BURST_NS);
        if time_ns < burst_start {
            (step_end.min(burst_start), base_rate)
        } else if time_ns < burst_start + BURST_NS {
            (step_end.min(burst_start + BURST_NS), base_rate + self.burst_size / BURST_NS as f64)
        } else {
            (step_end, base_rate)
        }
    }
}

/// Iterator over arrival times in nanoseconds.
pub(super) struct Arrivals {
    plan: RatePlan,
    random: Pcg64Mcg,
    time_ns: f64,
    segment_end_ns: u64,
    segment_rate: f64,
}

impl Arrivals {
    pub fn new(plan: RatePlan, seed: u64) -> Self {
        let (segment_end_ns, segment_rate) = plan.find_segment(0);
        let random = Pcg64Mcg::seed_from_u64(seed);
        Self { plan, random, time_ns: 0.0, segment_end_ns, segment_rate }
    }
}

impl Iterator for Arrivals {
    type Item = u64;

    fn next(&mut self) -> Option<u64> {
        while (self.time_ns as u64) < self.plan.duration_ns {
            self.time_ns += self.random.sample::<f64, _>(rand_distr::Exp1) / self.segment_rate;
            if self.time_ns < self.segment_end_ns as f64 {
                return Some(self.time_ns as u64).filter(|&time| time < self.plan.duration_ns);
            }
            // The process is memoryless, so it can start again at the segment boundary.
            self.time_ns = self.segment_end_ns as f64;
            (self.segment_end_ns, self.segment_rate) = self.plan.find_segment(self.segment_end_ns);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEAK: Peak = Peak { second: 1, rate: 600_000.0, start_rate: 600_000.0 };
    const PLAN: RatePlan = RatePlan {
        duration_ns: 3 * SECOND_NS,
        rate: 120_000.0,
        peak: Some(PEAK),
        burst_size: 2_000.0,
        burst_seed: 7,
    };

    #[test]
    fn offers_the_planned_rate_in_each_second() {
        let mut counts = [0.0; 3];
        for time_ns in Arrivals::new(PLAN, 1) {
            counts[(time_ns / SECOND_NS) as usize] += 1.0;
        }
        for (actual, expected) in counts.into_iter().zip([120_000.0_f64, 600_000.0, 120_000.0]) {
            assert!((actual / expected - 1.0).abs() < 0.01, "{counts:?}");
        }
    }

    #[test]
    fn front_loaded_peak_falls_from_its_start_rate_and_keeps_its_total() {
        let peak = Some(Peak { start_rate: 1_200_000.0, ..PEAK });
        let times: Vec<_> = Arrivals::new(RatePlan { peak, burst_size: 0.0, ..PLAN }, 1).collect();
        for (range_ms, expected) in
            [(1000..1010, 12_000.0), (1000..2000, 600_000.0), (1990..2000, 1_200.0_f64)]
        {
            let actual =
                times.iter().filter(|&time| range_ms.contains(&(time / 1_000_000))).count();
            assert!(
                (actual as f64 - expected).abs() < 4.0 * expected.sqrt(),
                "{actual} in {range_ms:?}"
            );
        }
    }

    #[test]
    fn bursts_of_separate_generators_share_one_millisecond() {
        let plan = RatePlan { duration_ns: SECOND_NS, ..PLAN }.multiply(0.25);
        let mut times: Vec<u64> = (0..4).flat_map(|seed| Arrivals::new(plan, seed)).collect();
        times.sort_unstable();
        let shortest_ns = times.windows(1_900).map(|window| window[1_899] - window[0]).min();
        assert!(shortest_ns < Some(BURST_NS), "1,900 arrivals took {shortest_ns:?} ns");
    }
}

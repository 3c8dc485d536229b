//! Decides whether load or a fault impairs the node's links, without I/O
//! (`journal/network-congestion.md`).
//!
//! Both delay and lose packets. But moving work away from a congested node congests the next one, and
//! the sessions' logins add to that. The cause is load if the neighbors' links are impaired too, or if
//! the traffic is heavy and has risen, has built its queue gradually, or has congested a neighbor. A
//! fault starts at once, at the traffic of before.
//!
//! Heavy traffic leaves a doubt, and so does a congestion that lasts at one node alone. The node then
//! gives up only its leaderships, which is cheap. Its sessions follow if that does not help,
//! unless the impairment has come with the work of another degraded node: then the work is its cause.

use super::traffic::TrafficHistory;
use crate::DetectorOptions;
use lotus_runtime::Time;
use std::mem::replace;
use std::time::Duration;

/// A fault counts for this many ticks after its last symptom.
const HOLD_TICK_COUNT: u32 = 8;
/// A congestion counts for this long after its last symptom, so that its queues can drain.
const DRAIN_TIME: Duration = Duration::from_secs(2);
/// One that impairs this node alone for this long, without a break, is probably a fault: the credits
/// would have shortened a queue by then. The hand-over and the probation must end within a second.
const MAX_ISOLATED_CONGESTION: Duration = Duration::from_millis(500);
/// The neighbors explain an impairment after this many ticks.
const SHARED_TICK_COUNT: u32 = 4;
/// A queue is gradual if this many of the 16 ticks before the slow ones had a short one.
const GRADUAL_TICK_COUNT: u32 = 3;
/// A hand-over, and the draining of the queue, take this many ticks and order deadlines.
const PROBATION_TICK_COUNT: u32 = 3;
const PROBATION_DEADLINE_COUNT: u32 = 4;

/// What the node observes at one tick.
pub(super) struct Symptoms {
    /// The bytes that it has received and sent so far.
    pub total_lengths: [u64; 2],
    /// That of its best link, if the links have recent samples.
    pub round_trip: Option<Duration>,
    /// Whether the usual round trip is short.
    pub has_margin: bool,
    /// Whether the delay has lasted, or the node stalls again and again, or its links lose packets.
    pub is_impaired: bool,
    pub has_only_slow_neighbors: bool,
    pub has_marginal_neighbor: bool,
    pub degraded_peer_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Diagnosis {
    Healthy,
    Congestion,
    ProbableFault,
    ConfirmedFault,
}

pub(super) struct Diagnoser {
    options: DetectorOptions,
    traffic: TrafficHistory,
    diagnosis: Diagnosis,
    /// A bit for each tick, from the latest on: whether the round trip showed a short queue.
    queue_ticks: u32,
    /// The consecutive ticks with a long round trip. The node's own stalls interrupt an impairment,
    /// but not this.
    slow_count: u32,
    /// The consecutive slow or impaired ticks with and without a neighbor that is fast.
    isolated_count: u32,
    shared_count: u32,
    hold_count: u32,
    /// The ticks of `isolated_count` since a fault became probable.
    probation_count: u32,
    congestion_end_time: Time,
    degraded_peer_count: usize,
    /// Until then, additional traffic may be the work that a degraded peer has given up.
    transfer_end_time: Time,
}

impl Diagnoser {
    pub fn new(options: DetectorOptions) -> Self {
        Self {
            options,
            traffic: TrafficHistory::new(options.order_deadline),
            diagnosis: Diagnosis::Healthy,
            queue_ticks: 0,
            slow_count: 0,
            isolated_count: 0,
            probation_count: 0,
            shared_count: 0,
            hold_count: 0,
            congestion_end_time: Time::ZERO,
            degraded_peer_count: 0,
            transfer_end_time: Time::ZERO,
        }
    }

    pub fn handle_tick(&mut self, now: Time, symptoms: &Symptoms) -> Diagnosis {
        let DetectorOptions { heartbeat_interval, order_deadline, .. } = self.options;
        let &Symptoms { round_trip, is_impaired, has_only_slow_neighbors, .. } = symptoms;
        let was_congested = self.diagnosis == Diagnosis::Congestion;
        let count_tick = |count: u32, is_counted| count.saturating_add(1) * u32::from(is_counted);
        if let Some(round_trip) = round_trip {
            self.queue_ticks = self.queue_ticks << 1 | u32::from(round_trip > order_deadline / 4);
            self.slow_count = count_tick(self.slow_count, round_trip > order_deadline / 2);
        }
        let is_slow = is_impaired || self.slow_count > 0;
        let has_queue = is_slow || !symptoms.has_margin;
        self.traffic.record_tick(now, symptoms.total_lengths, has_queue || was_congested);
        let is_isolated = is_slow && !has_only_slow_neighbors;
        self.shared_count = count_tick(self.shared_count, is_impaired && !is_isolated);
        self.isolated_count = count_tick(self.isolated_count, is_isolated);
        self.probation_count = count_tick(self.probation_count, is_isolated);

        let previous_count = replace(&mut self.degraded_peer_count, symptoms.degraded_peer_count);
        if self.degraded_peer_count > previous_count
            || (now < self.transfer_end_time && self.diagnosis != Diagnosis::Healthy)
        {
            self.transfer_end_time = now + DRAIN_TIME;
        }

        // The gateways' credits keep the queues of a lasting overload too short to impair the links.
        // Traffic that rises after a fault does not explain it.
        let needs_cause =
            if was_congested { has_queue } else { is_impaired && self.hold_count == 0 };
        if self.shared_count >= SHARED_TICK_COUNT {
            self.traffic.forget_proven_rate();
            self.congestion_end_time = now + DRAIN_TIME;
        } else if heartbeat_interval * self.isolated_count > MAX_ISOLATED_CONGESTION {
            self.congestion_end_time = now;
        } else if needs_cause && self.is_explained_by_load(symptoms.has_marginal_neighbor) {
            self.congestion_end_time = now + DRAIN_TIME;
        }
        if now < self.congestion_end_time {
            (self.hold_count, self.diagnosis) = (0, Diagnosis::Congestion);
        } else {
            self.hold_count = if is_impaired && is_isolated {
                HOLD_TICK_COUNT
            } else {
                self.hold_count.saturating_sub(1)
            };
            self.diagnosis = self.diagnose_fault(now);
        }
        self.diagnosis
    }

    fn diagnose_fault(&mut self, now: Time) -> Diagnosis {
        match self.diagnosis {
            _ if self.hold_count == 0 => Diagnosis::Healthy,
            Diagnosis::Healthy | Diagnosis::Congestion if self.traffic.is_heavy() => {
                self.probation_count = 0;
                Diagnosis::ProbableFault
            }
            Diagnosis::ProbableFault if !self.has_failed_probation(now) => Diagnosis::ProbableFault,
            _ => Diagnosis::ConfirmedFault,
        }
    }

    /// Returns whether the links have stayed impaired after the hand-over, and not by a peer's work.
    fn has_failed_probation(&self, now: Time) -> bool {
        let DetectorOptions { heartbeat_interval, order_deadline, .. } = self.options;
        let tick_count = self.probation_count.saturating_sub(PROBATION_TICK_COUNT);
        heartbeat_interval * tick_count > order_deadline * PROBATION_DEADLINE_COUNT
            && !(now < self.transfer_end_time && self.traffic.has_risen(Duration::MAX))
    }

    fn is_explained_by_load(&self, has_marginal_neighbor: bool) -> bool {
        // Two congested neighbors must not prolong each other's congestion.
        let is_joining = has_marginal_neighbor && self.diagnosis == Diagnosis::Healthy;
        let earlier_ticks = self.queue_ticks.unbounded_shr(self.slow_count) as u16;
        let is_gradual = self.slow_count > 0 && earlier_ticks.count_ones() >= GRADUAL_TICK_COUNT;
        self.traffic.is_heavy()
            && (is_joining
                || is_gradual
                || self.traffic.has_risen(self.options.heartbeat_interval * self.slow_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;

    /// A tick's round trip in microseconds, whether the links count as impaired, and its bytes.
    type Tick = (Option<u64>, bool, u64);

    const HEAVY_LENGTH: u64 = 100_000;

    /// Returns the diagnosis after a second of heavy, prompt traffic and then `ticks`.
    fn diagnose_ticks(ticks: &[Tick]) -> Diagnosis {
        diagnose_beside_degraded_peer(ticks, 0..0)
    }

    /// One peer is degraded at the ticks in `peer_ticks`, of which the first 70 precede `ticks`.
    fn diagnose_beside_degraded_peer(ticks: &[Tick], peer_ticks: Range<usize>) -> Diagnosis {
        let options = DetectorOptions::default();
        let (mut diagnoser, mut now, mut total) = (Diagnoser::new(options), Time::ZERO, 0);
        for (index, &(round_trip_us, is_impaired, length)) in
            [(Some(100), false, HEAVY_LENGTH); 70].iter().chain(ticks).enumerate()
        {
            (now, total) = (now + options.heartbeat_interval, total + length);
            let symptoms = Symptoms {
                total_lengths: [total; 2],
                round_trip: round_trip_us.map(Duration::from_micros),
                has_margin: true,
                is_impaired,
                has_only_slow_neighbors: false,
                has_marginal_neighbor: false,
                degraded_peer_count: usize::from(peer_ticks.contains(&index)),
            };
            diagnoser.handle_tick(now, &symptoms);
        }
        diagnoser.diagnosis
    }

    #[test]
    fn finds_a_fault_in_a_sudden_delay_whose_evidence_is_interrupted() {
        let slow_ticks = [(Some(8000), false, HEAVY_LENGTH); 4];
        let last_ticks = [(None, false, HEAVY_LENGTH), (Some(8000), true, HEAVY_LENGTH)];

        assert_eq!(
            diagnose_ticks(&[&slow_ticks[..], &last_ticks].concat()),
            Diagnosis::ProbableFault
        );
    }

    #[test]
    fn confirms_a_fault_within_a_second_although_the_risen_traffic_never_falls() {
        let tick_count = 750 / DetectorOptions::default().heartbeat_interval.as_millis();
        let slow_ticks = vec![(Some(8000), true, 3 * HEAVY_LENGTH); tick_count as usize];

        assert_eq!(diagnose_ticks(&slow_ticks), Diagnosis::ConfirmedFault);
        assert_eq!(diagnose_ticks(&slow_ticks.repeat(10)), Diagnosis::ConfirmedFault);
    }

    #[test]
    fn keeps_its_sessions_if_the_work_of_a_degraded_peer_has_saturated_it() {
        let slow_ticks = [(Some(8000), true, 3 * HEAVY_LENGTH); 1000];

        assert_eq!(diagnose_beside_degraded_peer(&slow_ticks, 60..70), Diagnosis::ProbableFault);
    }

    #[test]
    fn confirms_a_fault_beside_a_degraded_peer_if_its_work_cannot_be_the_cause() {
        let equal_ticks = [(Some(8000), true, HEAVY_LENGTH); 50];
        let later_ticks = [
            &[(Some(100), false, HEAVY_LENGTH); 200][..],
            &[(Some(8000), true, 3 * HEAVY_LENGTH); 50],
        ];

        for ticks in [&equal_ticks[..], &later_ticks.concat()] {
            assert_eq!(diagnose_beside_degraded_peer(ticks, 60..1000), Diagnosis::ConfirmedFault);
        }
    }

    /// The ticks are those of a gateway whose link one member saturates.
    #[test]
    #[should_panic(expected = "the sessions move")]
    fn known_issue_uneven_overload_moves_sessions_once() {
        let diagnosis = diagnose_ticks(&[(Some(8000), true, 3 * HEAVY_LENGTH); 100]);

        assert_ne!(diagnosis, Diagnosis::ConfirmedFault, "the sessions move");
    }

    #[test]
    fn finds_congestion_after_a_rise_that_stays_far_below_an_earlier_peak() {
        let [peak_ticks, base_ticks] =
            [10, 1].map(|it| [(Some(100), false, it * HEAVY_LENGTH); 70]);
        let rising_ticks = [false, false, true].map(|it| (Some(8000), it, 2 * HEAVY_LENGTH));

        let ticks = [&peak_ticks[..], &base_ticks, &rising_ticks].concat();
        assert_eq!(diagnose_ticks(&ticks), Diagnosis::Congestion);
    }

    #[test]
    fn finds_congestion_in_a_gradual_delay_or_after_a_rise_of_the_traffic() {
        let gradual_ticks = [1400, 1800, 2200, 2600, 3000, 3400]
            .map(|round_trip_us| (Some(round_trip_us), round_trip_us == 3400, HEAVY_LENGTH));
        let rising_ticks = [false, false, true].map(|it| (Some(8000), it, HEAVY_LENGTH * 3 / 2));

        assert_eq!(diagnose_ticks(&gradual_ticks), Diagnosis::Congestion);
        assert_eq!(diagnose_ticks(&rising_ticks), Diagnosis::Congestion);
    }
}

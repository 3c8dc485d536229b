//! Random short pauses of single nodes, as a busy hypervisor causes them.

use super::{Fault, FaultKind, FaultTarget, ScheduledFault};
use rand::{Rng, SeedableRng};
use std::{ops::RangeInclusive, time::Duration};

const STALL_MILLISECONDS: RangeInclusive<u64> = 10..=100;

/// Returns one pause of one of `nodes` within each whole second of `duration`.
pub(crate) fn generate_stalls(nodes: &[u16], duration: Duration, seed: u64) -> Vec<ScheduledFault> {
    let mut random = rand_pcg::Pcg32::seed_from_u64(seed);
    let generate_stall = |second| {
        let length_ms = random.random_range(STALL_MILLISECONDS);
        ScheduledFault {
            start: Duration::from_millis(second * 1000 + random.random_range(0..1000 - length_ms)),
            fault: Fault {
                kind: FaultKind::Pause,
                target: FaultTarget::Node(nodes[random.random_range(0..nodes.len())]),
                duration: Some(Duration::from_millis(length_ms)),
            },
        }
    };
    (0..duration.as_secs()).map(generate_stall).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalls_every_node_and_one_at_a_time() {
        let stalls = generate_stalls(&[0, 2, 5], Duration::from_secs(60), 1);
        assert_eq!(stalls.len(), 60);
        assert!(stalls.is_sorted_by(|first, second| {
            first.start + first.fault.duration.unwrap() < second.start
        }));
        for node in [0, 2, 5] {
            assert!(stalls.iter().any(|stall| stall.fault.target == FaultTarget::Node(node)));
        }
    }
}

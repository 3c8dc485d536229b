//! Overrides while a job of a catch-up is still extending a survivor's archive.

use super::*;
use crate::chunk::ArchiveUpdate;
use crate::consensus::Effect;

const JOB_DELAY: Duration = ELECTION_TIMEOUT.saturating_mul(10);

/// Returns a group in which only node 0 and a slow job of node 1 hold the entries up to the returned
/// index. Node 2 has crashed, and has an old disk.
fn start_with_pending_append() -> (Scenario, u64) {
    let mut scenario = Scenario::start();
    scenario.stop_load();
    scenario.inject(&[RequestCheckpoint(1)]);
    scenario.advance(ELECTION_TIMEOUT);
    scenario.inject(&[SaveDisk(2), Crash(1)]);
    scenario.0.is_proposing = true;
    scenario.advance(10 * ELECTION_TIMEOUT);
    scenario.stop_load();
    scenario.inject(&[Start(1)]);
    let find_append = |world: &World| {
        world.nodes[1].running.as_ref()?.jobs.iter().find_map(|(_, job, _)| match job {
            Effect::UpdateArchive { update: ArchiveUpdate::Append(entries), .. } => {
                Some(entries.decode_pieces().last()?.unwrap().last()?.index)
            }
            _ => None,
        })
    };
    scenario.wait_until(ELECTION_TIMEOUT, |world| find_append(world).is_some());
    let index = find_append(&scenario.0).unwrap();
    assert!(index > scenario.get_status(1).last_index);
    scenario.0.delay_jobs(1, JOB_DELAY);
    scenario.inject(&[Crash(0), RollBack(2)]);
    scenario.0.checker.committed.truncate(index as usize);
    (scenario, index)
}

#[test]
fn forces_a_sole_voter_only_after_the_job_of_its_crashed_process_has_ended() {
    for restart_count in 0..3 {
        let (mut scenario, index) = start_with_pending_append();
        (0..restart_count).for_each(|_| scenario.inject(&[RestartProcess(1)]));
        scenario.advance(3 * ELECTION_TIMEOUT);

        scenario.0.force_survivors(&[1]).unwrap();

        scenario.advance(JOB_DELAY);
        let configuration = scenario.0.get_consensus(1).unwrap().get_log().get_configuration();
        assert_eq!(configuration.forced_range.get_end_index(), index + 1);
    }
}

#[test]
fn elects_a_leader_after_an_override_only_once_the_job_of_a_survivor_has_ended() {
    for (preferred_leader, is_restarted) in [(1, false), (1, true), (2, false), (2, true)] {
        let (mut scenario, index) = start_with_pending_append();
        if is_restarted {
            scenario.inject(&[RestartProcess(1)]);
        }
        scenario.inject(&[Start(2)]);
        scenario.deliver_target(&[preferred_leader, 3 - preferred_leader, 0], [1, 2]);
        scenario.advance(3 * ELECTION_TIMEOUT);
        scenario.0.is_proposing = true;

        scenario.0.force_survivors(&[1, 2]).unwrap();

        scenario.advance(JOB_DELAY);
        assert!(scenario.0.find_leader().is_some() && scenario.get_status(2).commit_index > index);
    }
}

#[test]
fn continues_from_the_other_survivor_if_a_crash_loses_the_pending_copy_of_a_forced_one() {
    assert_eq!(run_seed(7_000_080_644, SimulationOptions::default()).err(), None);
}

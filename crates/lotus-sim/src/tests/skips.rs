//! The votes that the skip record of a command that panics requires.

use super::administration::{restart_nodes, run_cluster};
use super::trading_day::outages::list_voters;
use crate::fault::Fault;
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_partition::{PartitionPhase, PartitionStatus};
use lotus_runtime::JobQueue;
use lotus_transport::GroupId;
use lotus_types::{NodeId, PartitionId};

const PARTITION: PartitionId = PartitionId(0);

fn find_leader_status(simulation: &Simulation) -> Option<PartitionStatus> {
    simulation.nodes[simulation.find_leader(PARTITION)?].get_status()?.partitions.pop()
}

/// Poisons an instrument, and returns a standby that learns of the commit and does not vote for 1 s.
fn poison_beside_slow_standby(simulation: &mut Simulation) -> Result<usize, Vec<String>> {
    let leader = simulation.find_leader(PARTITION).unwrap();
    let voters = list_voters(simulation, GroupId(0));
    let standby = voters.into_iter().rfind(|&node| node != leader).unwrap();
    simulation.nodes[standby].occupy_job_queue(JobQueue::Rebuild(0), simulation.now, SECOND);
    simulation.start_fault(&Fault::Poison { symbol: simulation.plan.instruments[0].symbol });
    simulation.run_for(100 * MILLISECOND)?;
    Ok(standby)
}

/// Asserts that the partition waits for `node`, which is no longer a member of its group.
fn check_wait_for_former_voter(simulation: &mut Simulation, node: usize) -> Verdict {
    let node = NodeId(node as u16);
    simulation.wait_until(60 * SECOND, |simulation| {
        let replica = find_leader_status(simulation).ok_or("no replica leads")?.replica;
        let is_replaced = replica.is_settled && !replica.voters.contains(&node);
        is_replaced.then_some(()).ok_or(format!("node {node} is not replaced"))
    })?;
    simulation.run_for(2 * SECOND)?;
    let status = find_leader_status(simulation).unwrap();
    assert_eq!((status.phase, status.former_voters), (PartitionPhase::AwaitingSkip, vec![node]));
    Ok(())
}

#[test]
fn skips_a_command_without_a_replaced_voter_only_on_the_statement_of_an_operator() {
    run_cluster(
        (6, 1),
        |_| {},
        |simulation| {
            let standby = poison_beside_slow_standby(simulation)?;
            simulation.nodes[standby].is_absent = true;
            simulation.nodes[standby].stop(false, &mut simulation.network, simulation.now);

            check_wait_for_former_voter(simulation, standby)?;
            simulation.refresh_layout();
            for node in list_voters(simulation, GroupId(0)) {
                restart_nodes(simulation, &[node], None);
                simulation.run_for(2 * SECOND)?;
            }
            check_wait_for_former_voter(simulation, standby)?;

            // This votes for the former voters.
            simulation.wait_until_healthy()?;
            let symbol = simulation.plan.instruments[0].symbol;
            let status = simulation.get_market_status(PARTITION).unwrap();
            assert!(status.interruptions.iter().any(|halt| halt.symbol == symbol), "{status:?}");
            Ok(())
        },
    );
}

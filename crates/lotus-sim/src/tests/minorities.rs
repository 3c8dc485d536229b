//! Logins at a minority of the nodes that has a quorum of the control group.

use super::administration::{restart_nodes, run_cluster};
use super::scenarios::create_kill;
use super::trading_day::outages::{find_remote_partition, list_other_nodes, list_voters};
use crate::fault::{Fault, list_two_way_links};
use crate::network::{Service, get_address};
use crate::plan::SECRET;
use crate::random::SECOND;
use crate::simulation::{Simulation, Verdict};
use lotus_access::{ReferenceChange, SecretHashes};
use lotus_transport::GroupId;
use lotus_types::{FirmId, PartitionId, SessionId};

/// The nodes 0 to 2 hold it, and three of the control group's five votes.
const CONTROL_PARTITION: PartitionId = PartitionId(0);
/// Its nodes have no vote in the control group.
const REMOTE_PARTITION: PartitionId = PartitionId(2);

/// Runs `script` on nine nodes, with the replicas of `partition` and the other nodes.
fn run_minority(
    partition: PartitionId,
    script: impl Fn(&mut Simulation, &[usize], &[usize]) -> Verdict,
) {
    run_cluster(
        (9, 3),
        |_| {},
        |simulation| {
            let minority = list_voters(simulation, GroupId(partition.0));
            script(simulation, &minority, &list_other_nodes(simulation, &minority))
        },
    );
}

fn count_logins(simulation: &Simulation, nodes: &[usize]) -> usize {
    let addresses =
        Vec::from_iter(nodes.iter().map(|&node| get_address(node, Service::Order).ip()));
    let members = simulation.members[..simulation.plan.member_count].iter();
    members.filter(|it| it.is_logged_in() && addresses.contains(&it.get_gateway().ip())).count()
}

#[test]
fn trades_when_most_nodes_stop_only_if_the_others_have_the_control_quorum() {
    for (partition, has_control_quorum) in [(CONTROL_PARTITION, true), (REMOTE_PARTITION, false)] {
        run_minority(partition, |simulation, minority, others| {
            let list_accepted_ids = |simulation: &Simulation| {
                Vec::from_iter(simulation.members.iter().map(|it| it.get_last_accepted(partition)))
            };
            simulation.start_fault(&create_kill(others));
            simulation.run_for(5 * SECOND)?;
            let accepted_ids = list_accepted_ids(simulation);

            simulation.run_for(2 * SECOND)?;

            assert_eq!(count_logins(simulation, minority) > 0, has_control_quorum);
            assert_eq!(list_accepted_ids(simulation) != accepted_ids, has_control_quorum);
            simulation.end_fault(&create_kill(others));
            Ok(())
        });
    }
}

/// The minority sees no more of this run than of one in which the other nodes are dead.
#[test]
fn commits_a_revocation_unseen_by_a_minority_without_the_control_quorum() {
    run_minority(REMOTE_PARTITION, |simulation, minority, others| {
        let get_version = |simulation: &Simulation, node: usize| {
            simulation.nodes[node].get_status().unwrap().control.version
        };
        let (session, hashes) = (SessionId(900), SecretHashes::compute(&SECRET));
        let login = ReferenceChange::AddLogin(session, FirmId(0), hashes, Default::default());
        assert!(simulation.change_reference(others[0], login));
        simulation.run_for(SECOND)?;
        let cut = Fault::Cut { links: list_two_way_links(minority, others) };
        simulation.start_fault(&cut);
        simulation.run_for(2 * SECOND)?;
        let expected = get_version(simulation, minority[0]);

        assert!(simulation.change_reference(others[0], ReferenceChange::SetSecret(session, None)));
        simulation.run_for(2 * SECOND)?;

        assert!(get_version(simulation, others[0]) > expected);
        assert_eq!(get_version(simulation, minority[0]), expected);
        assert_eq!(count_logins(simulation, minority), 0);
        simulation.end_fault(&cut);
        Ok(())
    });
}

/// That side cannot tell this run from one in which the other half is dead.
#[test]
#[should_panic(expected = "a revoked firm has logged in")]
fn known_issue_half_of_partitions_serve_revoked_login() {
    run_cluster(
        (6, 2),
        |_| {},
        |simulation| {
            let side = list_voters(simulation, GroupId(find_remote_partition(simulation).0));
            let others = list_other_nodes(simulation, &side);
            let member = simulation.plan.member_count;
            simulation.access_member(member, crate::client::Member::disconnect);
            simulation.start_fault(&Fault::Cut { links: list_two_way_links(&side, &others) });
            simulation.run_for(2 * SECOND)?;
            let revocation =
                ReferenceChange::SetFirmRevoked(simulation.plan.get_firm(member), true);
            assert!(simulation.change_reference(others[0], revocation));
            simulation.run_for(SECOND)?;

            simulation.restart_member(member, side[0]);
            simulation.run_for(SECOND)?;

            assert!(!simulation.members[member].is_logged_in(), "a revoked firm has logged in");
            Ok(())
        },
    );
}

#[test]
fn moves_the_sessions_of_a_minority_with_the_control_quorum_to_the_other_side_of_a_cut() {
    run_minority(CONTROL_PARTITION, |simulation, minority, others| {
        let cut = Fault::Cut { links: list_two_way_links(minority, others) };
        simulation.restart_member(0, minority[0]);
        simulation.run_for(SECOND)?;
        assert!(count_logins(simulation, minority) > 0);

        simulation.start_fault(&cut);
        simulation.run_for(SECOND)?;

        assert_eq!(count_logins(simulation, minority), 0);
        assert!(count_logins(simulation, others) > 0);
        simulation.end_fault(&cut);
        Ok(())
    });
}

#[test]
fn isolates_a_node_that_starts_in_a_minority_with_the_control_quorum() {
    run_minority(CONTROL_PARTITION, |simulation, minority, others| {
        simulation.start_fault(&create_kill(others));

        restart_nodes(simulation, &minority[..1], None);
        simulation.run_for(2 * SECOND)?;

        let is_isolated =
            |node: usize| simulation.nodes[node].get_status().unwrap().membership.is_isolated;
        assert_eq!([minority[0], minority[1]].map(is_isolated), [true, false]);
        simulation.end_fault(&create_kill(others));
        Ok(())
    });
}

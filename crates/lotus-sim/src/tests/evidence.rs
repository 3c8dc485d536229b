//! The evidence of other nodes against replicas that return with old disks.

use super::administration::run_cluster;
use super::generations::{has_proven_loss, roll_back_replicas};
use super::scenarios::*;
use crate::administration::{AdminAction, add_spare_node};
use crate::fault::{Fault, list_two_way_links};
use crate::node::Damage;
use crate::plan::{NodePlan, Plan};
use crate::random::SECOND;
use crate::simulation::{Simulation, Verdict};
use lotus_replication::RecoveryPhase;
use lotus_types::{NodeId, Side};

/// Commits an order that the replicas' saved disks lack, and stops the members, which know of it.
fn commit_unsaved_order(simulation: &mut Simulation) -> Verdict {
    REPLICAS.iter().for_each(|&node| simulation.nodes[node].back_up_disk());
    // It is rejected, so no subscriber knows of it.
    send_action(simulation, create_order(1, Side::Buy, 0))?;
    simulation.send_probe(PARTITION);
    simulation.run_for(ROUND_TRIP)?;
    for index in 0..simulation.members.len() {
        simulation.access_member(index, |member, context| member.pause_until(u64::MAX, context));
    }
    simulation.run_for(4 * SECOND)
}

#[test]
fn stops_on_the_stored_evidence_of_another_node_after_every_node_has_restarted() {
    let violations = run_script(
        0,
        |_| {},
        |simulation, _| {
            commit_unsaved_order(simulation)?;
            roll_back_replicas(simulation, &[0, 1, 2, GATEWAY])?;
            assert!(has_proven_loss(simulation, PARTITION));
            Ok(())
        },
    );
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn stops_on_evidence_whose_holder_first_learns_of_a_later_term() {
    const WITNESS: usize = 4;
    let add_witness = |plan: &mut Plan| {
        plan.nodes.push(NodePlan { zone: 0, is_matching: false, is_gateway: true, drift_ppm: 0 })
    };
    let violations = run_script(0, add_witness, |simulation, _| {
        commit_unsaved_order(simulation)?;
        let absence = create_kill(&[GATEWAY, WITNESS]);
        let cuts = [&[GATEWAY][..], &REPLICAS]
            .map(|nodes| Fault::Cut { links: list_two_way_links(&[WITNESS], nodes) });
        simulation.start_fault(&absence);
        simulation.nodes[GATEWAY].damage_disk(Damage::Wipe);
        cuts.iter().for_each(|cut| simulation.start_fault(cut));
        roll_back_replicas(simulation, &REPLICAS)?;
        simulation.end_fault(&absence);
        simulation.run_for(2 * SECOND)?;
        assert!(simulation.find_leader(PARTITION).is_some());

        let pause = Fault::Pause { nodes: REPLICAS.to_vec() };
        simulation.start_fault(&pause);
        simulation.end_fault(&cuts[0]);
        simulation.run_for(3 * SECOND)?;
        simulation.end_fault(&pause);
        simulation.end_fault(&cuts[1]);
        simulation.run_for(3 * SECOND)?;

        assert!(has_proven_loss(simulation, PARTITION));
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn founds_no_second_group_on_disks_that_predate_a_node_of_the_cluster_file() {
    // A disk that was never saved returns as cluster creation wrote it.
    for is_saved in [false, true] {
        let add_spares = |plan: &mut Plan| (0..2).for_each(|zone| add_spare_node(plan, zone));
        run_cluster((3, 1), add_spares, |simulation| {
            use AdminAction::{Drain, Join};
            if is_saved {
                REPLICAS.iter().for_each(|&node| simulation.nodes[node].back_up_disk());
            }
            for action in [Join, Join, Drain(0), Drain(1)] {
                simulation.start_admin_action(2, action);
                simulation.complete_administration()?;
                simulation.run_for(SECOND)?;
            }
            simulation.wait_until_healthy()?;
            simulation.plan.listed_spare_count = 2;
            let absence = create_kill(&[3, 4]);
            simulation.start_fault(&absence);

            roll_back_replicas(simulation, &REPLICAS)?;

            let status = get_status(simulation, 2);
            let expected = (Some(RecoveryPhase::Probing), vec![NodeId(3), NodeId(4)]);
            assert_eq!((status.recovery, status.waiting_for), expected);
            simulation.end_fault(&absence);
            Ok(())
        });
    }
}

#[test]
fn restarts_a_quorum_although_an_unregistered_node_has_connected() {
    let add_spares = |plan: &mut Plan| (0..2).for_each(|zone| add_spare_node(plan, zone));
    run_cluster((3, 1), add_spares, |simulation| {
        // Nodes 1 and 2 miss the registration of node 3, and fetch it after node 4 has connected.
        let restarted_nodes = [1, 2];
        restarted_nodes.iter().for_each(|&node| simulation.nodes[node].back_up_disk());
        simulation.start_admin_action(0, AdminAction::Join);
        simulation.complete_administration()?;
        let cut = Fault::Cut { links: list_two_way_links(&[0, 3], &[1, 2, 4]) };
        simulation.start_fault(&cut);
        simulation.nodes[4].is_absent = false;
        simulation.network.wake_host(4, simulation.now);
        roll_back_replicas(simulation, &restarted_nodes)?;
        simulation.nodes[4].is_absent = true;
        simulation.nodes[4].stop(false, &mut simulation.network, simulation.now);

        simulation.end_fault(&cut);

        simulation.wait_until_healthy()
    });
}

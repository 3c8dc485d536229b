//! An operator who paces disk replacements by the nodes' readiness.

use super::administration::{create_stop, get_control, restart_nodes, run_cluster, write_record};
use super::retention::{
    edit_settings, get_retention_error, remove_day_locally, trade_day, wait_for_days,
    wait_for_removal,
};
use super::scenarios::{PARTITION, get_status, send_traffic};
use super::storage::{list_files, set_small_files};
use crate::administration::{AdminAction, add_spare_node};
use crate::fault::Fault;
use crate::node::Damage;
use crate::plan::Plan;
use crate::random::{MICROSECOND, MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_placement::{Change, LayoutChange};
use lotus_replication::{Readiness, ReplicaOptions};
use lotus_transport::{CONTROL_GROUP, GroupId};

/// Wipes `nodes`, and returns the time until all of them are ready.
fn replace_disks(simulation: &mut Simulation, nodes: &[usize]) -> Result<u64, Vec<String>> {
    restart_nodes(simulation, nodes, Some(Damage::Wipe));
    let start_time = simulation.now;
    while let Err(cause) =
        nodes.iter().try_for_each(|&node| simulation.nodes[node].check_readiness())
    {
        assert!(simulation.now - start_time < 20 * SECOND, "nodes {nodes:?}: {cause}");
        simulation.run_for(100 * MICROSECOND)?;
    }
    Ok(simulation.now - start_time)
}

#[test]
fn is_not_ready_while_only_its_control_replica_recovers() {
    run_cluster(
        (6, 1),
        |_| {},
        |simulation| {
            let placement = &simulation.layout.placement;
            let mut voters = placement.get_voters(CONTROL_GROUP).to_vec();
            voters.retain(|node| !placement.get_voters(GroupId(0)).contains(node));
            let [stopped, wiped] = [0, 1].map(|index| voters[index].get_index());
            let stop = create_stop(&[stopped], None);
            simulation.start_fault(&stop);
            restart_nodes(simulation, &[wiped], Some(Damage::Wipe));
            // After an election timeout it would rejoin without the stopped voter.
            simulation.run_for(400 * MILLISECOND)?;

            let actual = simulation.nodes[wiped].check_readiness();

            assert_eq!(actual, Err("the control replica is recovering"));
            simulation.end_fault(&stop);
            simulation
                .wait_until(5 * SECOND, |simulation| Ok(simulation.nodes[wiped].check_readiness()?))
        },
    );
}

/// Node 0 is replaced and node 1 drained first, so the founding layout of a wiped node names a
/// removed control voter and one that runs no replica.
#[test]
fn replaces_the_disks_of_one_zone_after_another_without_waiting_for_a_timeout() {
    let adjust_plan = |plan: &mut Plan| {
        (0..2).for_each(|zone| add_spare_node(plan, zone));
        (plan.replica, plan.max_job_latency) = (ReplicaOptions::default(), MILLISECOND);
    };
    run_cluster((6, 3), adjust_plan, |simulation| {
        use AdminAction::{Drain, Join, Remove};
        for action in [Join, Join, Remove(0), Drain(1)] {
            simulation.start_admin_action(2, action);
            simulation.complete_administration()?;
            simulation.run_for(SECOND)?;
        }
        simulation.wait_until_healthy()?;
        // A node stops a replica only after a barrier, which a healthy layout does not imply.
        simulation.wait_until(SECOND, |simulation| {
            let is_stopped = get_control(simulation, 1).get_group().is_none();
            is_stopped.then_some(()).ok_or("node 1 still runs its control replica".into())
        })?;
        simulation.end_drain(2, 1);
        simulation.complete_administration()?;
        for (step, zone) in [&[3, 6][..], &[1, 4, 7], &[2, 5]].repeat(3).into_iter().enumerate() {
            if step < 3 {
                // Afterwards the archived entries are not in memory.
                write_record(simulation, 2, ("test/a", 100), None).unwrap();
                restart_nodes(simulation, &[1, 2, 3, 4, 5, 6, 7], None);
                simulation.wait_until_healthy()?;
            }
            let duration = replace_disks(simulation, zone)?;
            assert!(duration < 400 * MILLISECOND, "nodes {zone:?} took {duration} ns");
        }
        Ok(())
    });
}

pub(super) fn set_slow_backfill(plan: &mut Plan) {
    set_small_files(plan);
    (plan.replica.catch_up_chunk_bytes, plan.replica.catch_up_bytes_per_second) =
        (4 << 10, 50 << 10);
    plan.control.heal_delay = std::time::Duration::from_millis(300);
}

/// Leaves the whole history on the first of `voters` alone.
fn wipe_two_voters(simulation: &mut Simulation, voters: [usize; 3]) -> Verdict {
    simulation.set_trading(false);
    send_traffic(simulation, 10_000)?;
    for node in [voters[1], voters[2]] {
        assert!(simulation.may_lose_data(node));
        restart_nodes(simulation, &[node], Some(Damage::Wipe));
        simulation.wait_until(5 * SECOND, |simulation| {
            simulation.nodes[node].has_recovered().then_some(()).ok_or("it is recovering".into())
        })?;
    }
    assert!(!simulation.may_lose_data(voters[0]));
    Ok(())
}

fn get_voters(simulation: &Simulation) -> [usize; 3] {
    [0, 1, 2].map(|index| simulation.layout.placement.get_voters(GroupId(0))[index].get_index())
}

#[test]
fn is_not_ready_until_the_history_has_survived_two_overlapping_disk_losses() {
    run_cluster((3, 1), set_slow_backfill, |simulation| {
        let voters = get_voters(simulation);
        wipe_two_voters(simulation, voters)?;
        for &node in &voters[1..] {
            assert_eq!(simulation.nodes[node].check_readiness(), Err("a replica is recovering"));
        }
        simulation.poll_until(30 * SECOND, MILLISECOND, |simulation| {
            Ok(simulation.nodes[voters[1]].check_readiness()?)
        })?;
        restart_nodes(simulation, &voters[..1], Some(Damage::Wipe));
        Ok(())
    });
}

#[test]
fn regains_history_whose_last_holder_was_replaced_while_it_was_down() {
    run_cluster((6, 1), set_slow_backfill, |simulation| {
        let voters = get_voters(simulation);
        wipe_two_voters(simulation, voters)?;
        let stop = create_stop(&voters[..1], None);
        simulation.start_fault(&stop);
        simulation.run_for(10 * SECOND)?;
        let status = get_status(simulation, simulation.find_leader(PARTITION).unwrap());
        assert!(status.is_settled && status.history.missing_entry_count > 0, "{status:?}");
        assert!(status.voters.iter().all(|node| node.get_index() != voters[0]), "{status:?}");
        simulation.end_fault(&stop);
        Ok(())
    });
}

#[test]
fn is_not_ready_with_an_emptied_retiring_replica_until_its_successor_has_the_history() {
    run_cluster((6, 1), set_slow_backfill, |simulation| {
        let [leader, node, _] = get_voters(simulation);
        let successor = (node + 3) % 6;
        simulation.set_trading(false);
        send_traffic(simulation, 10_000)?;
        let stop = create_stop(&[node], Some(Damage::Wipe));
        simulation.start_fault(&stop);
        simulation.poll_until(5 * SECOND, MILLISECOND, |simulation| {
            let status = get_status(simulation, leader);
            let is_replaced = status.committed_voters.iter().all(|it| it.get_index() != node);
            is_replaced.then_some(()).ok_or(format!("{status:?}"))
        })?;
        assert!(get_status(simulation, successor).history.missing_entry_count > 0);

        simulation.end_fault(&stop);
        simulation.poll_until(60 * SECOND, MILLISECOND, |simulation| {
            Ok(simulation.nodes[node].check_readiness()?)
        })?;

        assert_eq!(get_status(simulation, successor).history.missing_entry_count, 0);
        Ok(())
    });
}

fn is_hosted(simulation: &mut Simulation, node: usize) -> bool {
    simulation.refresh_layout().iterate_hosts(GroupId(0)).any(|host| host.get_index() == node)
}

/// The replacement of an unavailable voter votes before it has the history.
#[test]
fn keeps_a_replaced_replica_until_every_voter_has_the_history() {
    for is_drained in [false, true] {
        run_cluster((6, 1), set_slow_backfill, |simulation| {
            let [leader, node, _] = get_voters(simulation);
            simulation.set_trading(false);
            send_traffic(simulation, 10_000)?;
            if is_drained {
                simulation.start_admin_action(leader, AdminAction::Drain(node));
            }
            let stop = create_stop(&[node], None);
            simulation.start_fault(&stop);

            simulation.poll_until(60 * SECOND, MILLISECOND, |simulation| {
                (!is_hosted(simulation, node)).then_some(()).ok_or("the replica stays".into())
            })?;

            for voter in get_voters(simulation) {
                assert_eq!(get_status(simulation, voter).history.missing_entry_count, 0);
            }
            simulation.end_fault(&stop);
            Ok(())
        });
    }
}

/// No closed day is retained until the settings are edited, and every day after that.
fn set_archiving_and_healing(plan: &mut Plan) {
    set_small_files(plan);
    plan.has_archive_directory = true;
    plan.retention.retained_day_count = Some(0);
    plan.edited_rules = lotus_options::VenueRules {
        market: plan.market.clone(),
        protection: plan.protection,
        ..Default::default()
    };
    plan.control.heal_delay = std::time::Duration::from_secs(2);
}

/// Trades day 1, waits until it has expired, and then retains every later day.
fn remove_first_day(simulation: &mut Simulation) -> Verdict {
    let voters = get_voters(simulation);
    simulation.set_trading(false);
    send_traffic(simulation, 3000)?;
    trade_day(simulation, 1)?;
    wait_for_removal(simulation, &voters)?;
    edit_settings(simulation, voters[0])
}

fn wait_for_release(simulation: &mut Simulation, node: usize) -> Verdict {
    simulation.poll_until(30 * SECOND, MILLISECOND, |simulation| {
        (!is_hosted(simulation, node)).then_some(()).ok_or("the replica stays".into())
    })
}

/// Returns the index from which the archive of `node` has no gap.
fn find_history_start(simulation: &mut Simulation, node: usize) -> u64 {
    let mut start_index = 0;
    simulation.nodes[node].access_partition(simulation.now, PARTITION, |venue| {
        let archive = venue.find_partition(PARTITION).unwrap().group.get_archive();
        start_index = archive.find_consecutive_start(archive.get_last_position().index);
    });
    start_index
}

#[test]
fn releases_a_dead_or_emptied_replica_after_the_retention_was_raised() {
    for is_emptied in [false, true] {
        run_cluster((6, 1), set_archiving_and_healing, |simulation| {
            let [node, peer, _] = get_voters(simulation);
            remove_first_day(simulation)?;
            trade_day(simulation, 2)?;
            let stop = create_stop(&[node], is_emptied.then_some(Damage::Wipe));

            simulation.start_fault(&stop);
            if is_emptied {
                simulation.poll_until(30 * SECOND, MILLISECOND, |simulation| {
                    simulation.refresh_layout();
                    (!get_voters(simulation).contains(&node))
                        .then_some(())
                        .ok_or("it is a voter".into())
                })?;
                simulation.end_fault(&stop);
            }

            wait_for_release(simulation, node)?;
            let expected = find_history_start(simulation, peer);
            assert_eq!(find_history_start(simulation, (node + 3) % 6), expected);
            if !is_emptied {
                simulation.end_fault(&stop);
            }
            Ok(())
        });
    }
}

/// Stops the first voter while only it holds day 1, as after an upgrade with unequal retention.
/// Returns that node and the fault, once it has been replaced.
fn stop_last_holder(simulation: &mut Simulation) -> Result<(usize, Fault), Vec<String>> {
    let voters @ [holder, _, _] = get_voters(simulation);
    simulation.set_trading(false);
    send_traffic(simulation, 3000)?;
    trade_day(simulation, 1)?;
    wait_for_days(simulation, &voters, 1)?;
    let stop = create_stop(&[holder], None);
    simulation.start_fault(&stop);
    remove_day_locally(simulation, &voters[1..]);
    simulation.run_for(10 * SECOND)?;
    simulation.refresh_layout();
    assert!(!get_voters(simulation).contains(&holder));
    Ok((holder, stop))
}

fn set_unlimited_retention_and_healing(plan: &mut Plan) {
    set_archiving_and_healing(plan);
    plan.edited_rules.retention.retained_day_count = plan.retention.retained_day_count.take();
}

#[test]
fn keeps_a_dead_replica_that_alone_holds_retained_days_unless_an_operator_gives_them_up() {
    for action in ["none", "discard", "expire"] {
        run_cluster((6, 1), set_unlimited_retention_and_healing, |simulation| {
            let (holder, stop) = stop_last_holder(simulation)?;
            let voter = get_voters(simulation)[0];

            assert!(is_hosted(simulation, holder));
            if action == "discard" {
                let change =
                    LayoutChange::DiscardRetiringReplicas(lotus_types::NodeId(holder as u16));
                let _submission = simulation.submit_change(voter, Change::Layout(change));
                wait_for_release(simulation, holder)?;
            } else if action == "expire" {
                edit_settings(simulation, voter)?;
                wait_for_release(simulation, holder)?;
            }
            simulation.end_fault(&stop);

            wait_for_release(simulation, holder)?;
            let start_index = find_history_start(simulation, (holder + 3) % 6);
            assert_eq!(start_index == 1, action == "none", "{action}");
            Ok(())
        });
    }
}

#[test]
fn keeps_retained_days_although_a_retiring_node_starts_without_its_volume() {
    run_cluster((6, 1), set_unlimited_retention_and_healing, |simulation| {
        let (holder, stop) = stop_last_holder(simulation)?;
        let volume = simulation.nodes[holder].copy_disk();

        simulation.nodes[holder].damage_disk(Damage::Wipe);
        simulation.end_fault(&stop);
        simulation.run_for(10 * SECOND)?;
        simulation.start_fault(&stop);
        simulation.nodes[holder].install_disk(volume);
        simulation.end_fault(&stop);

        wait_for_release(simulation, holder)?;
        let start_index = find_history_start(simulation, (holder + 3) % 6);
        assert_eq!(start_index, 1, "the replacement lacks day 1");
        Ok(())
    });
}

#[test]
fn archives_a_day_whose_last_holder_returns_after_its_replacement() {
    let adjust_plan = |plan: &mut Plan| {
        set_slow_backfill(plan);
        plan.has_archive_directory = true;
    };
    run_cluster((6, 1), adjust_plan, |simulation| {
        let voters = get_voters(simulation);
        wipe_two_voters(simulation, voters)?;
        let (stop, replacement) = (create_stop(&voters[..1], None), (voters[0] + 3) % 6);
        simulation.start_fault(&stop);
        simulation.run_for(5 * SECOND)?;
        trade_day(simulation, 1)?;
        simulation.run_for(5 * SECOND)?;
        assert!(list_files(simulation, replacement, "day-000001").is_empty());

        simulation.end_fault(&stop);

        wait_for_release(simulation, voters[0])?;
        wait_for_days(simulation, &[replacement], 1)?;
        assert!(!list_files(simulation, replacement, "/day-000001").is_empty());
        Ok(())
    });
}

#[test]
fn keeps_a_day_that_only_one_zone_archives_through_the_drain_of_every_replica() {
    let adjust_plan = |plan: &mut Plan| {
        set_archiving_and_healing(plan);
        plan.has_archive_directory = false;
    };
    run_cluster((6, 1), adjust_plan, |simulation| {
        let voters = get_voters(simulation);
        simulation.set_trading(false);
        simulation.plan.has_archive_directory = true;
        restart_nodes(simulation, &[voters[0], (voters[0] + 3) % 6], None);
        simulation.plan.has_archive_directory = false;
        simulation.wait_until_healthy()?;
        trade_day(simulation, 1)?;

        for node in voters {
            simulation.start_admin_action((node + 1) % 6, AdminAction::Drain(node));
            simulation.complete_administration()?;
            wait_for_release(simulation, node)?;
        }
        simulation.run_for(5 * SECOND)?;

        for node in get_voters(simulation) {
            assert_eq!(find_history_start(simulation, node), 1);
            assert!(
                get_retention_error(simulation, node)
                    .unwrap()
                    .contains("most replicas have an archive_directory")
            );
        }
        Ok(())
    });
}

#[test]
fn replaces_a_replica_with_a_hung_disk_after_retention_has_removed_a_day() {
    let adjust_plan = |plan: &mut Plan| {
        set_small_files(plan);
        plan.has_archive_directory = true;
        plan.retention.retained_day_count = Some(0);
    };
    run_cluster((6, 1), adjust_plan, |simulation| {
        simulation.set_trading(false);
        let voters @ [leader, _, node] = get_voters(simulation);
        send_traffic(simulation, 3000)?;
        trade_day(simulation, 1)?;
        wait_for_removal(simulation, &voters)?;
        let (hang, duration) = (Fault::HangDisk { node }, 20 * SECOND);
        simulation.start_fault(&hang);
        // The reads for a peer's backfill hang too.
        let queue = lotus_runtime::JobQueue::Bulk;
        simulation.nodes[node].occupy_job_queue(queue, simulation.now, duration + SECOND);
        send_traffic(simulation, 10)?;

        simulation.start_admin_action(leader, AdminAction::Drain(node));

        simulation.poll_until(duration, 100 * MILLISECOND, |simulation| {
            let status = simulation.nodes[(node + 3) % 6].get_status().map(|it| it.partitions);
            (!is_hosted(simulation, node)).then_some(()).ok_or(format!("replacement: {status:?}"))
        })?;
        simulation.end_fault(&hang);
        Ok(())
    });
}

#[test]
fn regains_history_whose_last_holder_was_drained_while_it_was_unavailable() {
    for is_paused in [false, true] {
        run_cluster((6, 1), set_slow_backfill, |simulation| {
            let voters = get_voters(simulation);
            wipe_two_voters(simulation, voters)?;
            let nodes = vec![voters[0]];
            let fault = if is_paused { Fault::Pause { nodes } } else { create_stop(&nodes, None) };
            simulation.start_fault(&fault);
            simulation.run_for(2 * SECOND)?;
            simulation.start_admin_action(voters[1], AdminAction::Drain(voters[0]));
            simulation.run_for(5 * SECOND)?;

            assert!(get_status(simulation, voters[1]).history.missing_entry_count > 0);
            assert!(is_hosted(simulation, voters[0]));
            simulation.end_fault(&fault);
            Ok(())
        });
    }
}

#[test]
fn is_ineligible_while_it_holds_the_log_but_is_far_from_having_applied_it() {
    let keep_log_in_memory = |plan: &mut Plan| {
        set_small_files(plan);
        // A slow shard 0 would deliver the log no faster than another shard applies it.
        (plan.replica, plan.thread_counts) = (ReplicaOptions::default(), vec![1]);
    };
    run_cluster((3, 1), keep_log_in_memory, |simulation| {
        let [_, node, _] = get_voters(simulation);
        simulation.set_trading(false);
        let pause = Fault::Pause { nodes: vec![node] };
        simulation.start_fault(&pause);
        simulation.run_for(2 * SECOND)?;
        send_traffic(simulation, 40_000)?;
        let slowdown = Fault::SlowProcessor { node, cost: 800 * MICROSECOND };
        simulation.start_fault(&slowdown);
        simulation.end_fault(&pause);

        simulation.wait_until(5 * SECOND, |simulation| {
            let status = get_status(simulation, node);
            (status.readiness == Readiness::Ineligible).then_some(()).ok_or(format!("{status:?}"))
        })?;
        simulation.end_fault(&slowdown);
        Ok(())
    });
}

#[test]
fn releases_a_dead_replica_during_the_backfill_if_an_operator_discards_it() {
    run_cluster((6, 1), set_slow_backfill, |simulation| {
        let [leader, node, _] = get_voters(simulation);
        simulation.set_trading(false);
        send_traffic(simulation, 10_000)?;
        let stop = create_stop(&[node], None);
        simulation.start_fault(&stop);
        simulation.run_for(2 * SECOND)?;
        // The replacement votes once it has a snapshot and the log after it, at the slow rate.
        simulation.poll_until(SECOND, MILLISECOND, |simulation| {
            let status = get_status(simulation, leader);
            status.is_settled.then_some(()).ok_or(format!("{status:?}"))
        })?;
        assert!(is_hosted(simulation, node));

        let change = LayoutChange::DiscardRetiringReplicas(lotus_types::NodeId(node as u16));
        let _submission = simulation.submit_change(leader, Change::Layout(change));
        simulation.run_for(200 * MILLISECOND)?;

        assert!(!is_hosted(simulation, node));
        let has_gap = |voter| get_status(simulation, voter).history.missing_entry_count > 0;
        assert!(get_voters(simulation).into_iter().any(has_gap));
        simulation.end_fault(&stop);
        Ok(())
    });
}

#[test]
fn outlasts_a_timeout_only_while_a_backfill_advances() {
    run_cluster((3, 1), set_slow_backfill, |simulation| {
        let voters = get_voters(simulation);
        wipe_two_voters(simulation, voters)?;
        let check_readiness =
            |simulation: &mut Simulation| Ok(simulation.nodes[voters[2]].check_readiness()?);
        let (start, timeout) = (simulation.now, 5 * SECOND);
        let pause = Fault::Pause { nodes: voters[..2].to_vec() };
        simulation.start_fault(&pause);

        let violations =
            simulation.poll_during_backfill(timeout, MILLISECOND, check_readiness).unwrap_err();

        assert_eq!(simulation.now, start + timeout, "{violations:?}");
        simulation.end_fault(&pause);
        simulation.poll_during_backfill(timeout, MILLISECOND, check_readiness)?;
        assert!(simulation.now > start + 2 * timeout, "the backfill was too short");
        Ok(())
    });
}

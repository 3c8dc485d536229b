//! Rolling upgrades, and the comparison of the replicas' output.

use super::administration::{get_control, restart_nodes, run_cluster};
use super::trading_day::execute_request;
use crate::fault::Fault;
use crate::node::Damage;
use crate::plan::Plan;
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use crate::upgrade::{NEW_VERSION, OLD_VERSION};
use lotus_partition::PartitionPhase;
use lotus_placement::{Change, ChangeError, LayoutChange};
use lotus_types::{NodeId, PartitionId};

const PARTITION: PartitionId = PartitionId(0);

fn start_with_old_release(plan: &mut Plan) {
    plan.new_release_percent = Some(0);
    plan.thread_counts = vec![1, 3];
}

fn install_release(simulation: &mut Simulation, nodes: &[usize], is_new: bool) -> Verdict {
    simulation.plan.new_release_percent = Some(if is_new { 100 } else { 0 });
    nodes.iter().try_for_each(|&node| {
        restart_nodes(simulation, &[node], None);
        simulation.wait_until_healthy()
    })
}

fn get_phase(simulation: &Simulation, node: usize) -> PartitionPhase {
    simulation.nodes[node].get_status().unwrap().partitions[0].phase
}

#[test]
fn reverses_an_upgrade_until_it_is_finalized_and_then_refuses_the_old_release() {
    run_cluster((3, 2), start_with_old_release, |simulation| {
        for is_new in [true, false, true] {
            install_release(simulation, &[0, 1, 2], is_new)?;
            simulation.run_for(300 * MILLISECOND)?;
            let status = simulation.nodes[0].get_status().unwrap();
            assert_eq!(status.control.cluster_version, OLD_VERSION);
            assert!(status.partitions.iter().all(|it| it.rules_version == OLD_VERSION));
        }
        simulation.complete_upgrade()?;
        simulation.run_for(SECOND)?;
        let now = simulation.now;
        for node in &mut simulation.nodes {
            let versions =
                node.access_shards(now, |it| it.get_control().get_status().cluster_version);
            assert!(versions.iter().all(|&version| version == NEW_VERSION), "{versions:?}");
        }

        simulation.plan.new_release_percent = Some(0);
        restart_nodes(simulation, &[0], None);
        let violations = simulation.run_for(SECOND).unwrap_err();
        assert!(violations[0].contains("cannot be reversed"), "{violations:?}");
        restart_nodes(simulation, &[0], Some(Damage::Wipe));
        simulation.run_for(SECOND)?;
        let membership = simulation.nodes[1].get_status().unwrap().membership;
        assert!(membership.last_refusal.unwrap().contains("versions 4 to 4"));
        assert!(!membership.links[0].is_connected);

        install_release(simulation, &[0], true)
    });
}

#[test]
fn refuses_to_finalize_without_the_support_of_every_member() {
    run_cluster((3, 1), start_with_old_release, |simulation| {
        install_release(simulation, &[0, 1], true)?;
        let supporting_nodes = vec![NodeId(0), NodeId(1)];
        let change = LayoutChange::FinalizeVersion { version: NEW_VERSION, supporting_nodes };

        let mut submission = simulation.submit_change(0, Change::Layout(change)).unwrap();
        simulation.run_for(SECOND)?;

        let expected = "node 2 is not known to support version 5".to_owned();
        assert_eq!(submission.take_result(), Some(Err(ChangeError::Invalid(expected))));
        assert_eq!(get_control(simulation, 0).get_status().cluster_version, OLD_VERSION);
        Ok(())
    });
}

#[test]
fn stops_a_release_that_skips_the_version_of_the_cluster() {
    run_cluster((3, 1), start_with_old_release, |simulation| {
        install_release(simulation, &[0, 1, 2], true)?;
        simulation.plan.new_release_percent = None;
        let control = &mut simulation.plan.control;
        (control.versions.min, control.versions.max) = (NEW_VERSION, NEW_VERSION + 1);
        control.initial_version = OLD_VERSION;

        restart_nodes(simulation, &[0], Some(Damage::Wipe));

        let violations = simulation.run_for(2 * SECOND).unwrap_err();
        assert!(violations[0].contains("upgrade through each release"), "{violations:?}");
        install_release(simulation, &[0], true)
    });
}

#[test]
fn stops_a_standby_whose_output_differs_until_it_restarts() {
    for is_trading in [true, false] {
        run_cluster(
            (3, 1),
            |_| {},
            |simulation| {
                simulation.run_for(200 * MILLISECOND)?;
                simulation.set_trading(is_trading);
                let leader = simulation.find_leader(PARTITION).unwrap();
                let (standby, now) = ((leader + 1) % 3, simulation.now);

                simulation.nodes[standby].access_shards(now, |node| {
                    let partition = node.find_partition(PARTITION)?;
                    partition.applier.call(|applier, _| applier.corrupt_digest()).ok()
                });
                simulation.run_for(SECOND)?;

                assert_eq!(get_phase(simulation, standby), PartitionPhase::OutputDiffers);
                assert_eq!(get_phase(simulation, (leader + 2) % 3), PartitionPhase::Standby);
                assert_eq!(simulation.find_leader(PARTITION), Some(leader));
                let status = simulation.nodes[standby].get_status().unwrap();
                assert!(status.check_readiness().unwrap_err().contains("differs"));
                // The stopped replica still stores entries, so the third can take over.
                let pause = Fault::Pause { nodes: vec![leader] };
                simulation.check_failover(&pause)?;
                assert_eq!(get_phase(simulation, standby), PartitionPhase::OutputDiffers);
                simulation.end_fault(&pause);
                simulation.run_for(SECOND)?;
                // A snapshot can have the difference too.
                restart_nodes(simulation, &[standby], Some(Damage::Wipe));
                simulation.wait_until_healthy()
            },
        );
    }
}

#[test]
fn expires_the_orders_of_an_upgraded_first_day_at_its_end() {
    end_upgraded_first_day(false);
}

#[test]
#[should_panic(expected = "an order of the day's date is live after its end")]
fn known_issue_upgraded_first_day_keeps_dated_orders() {
    end_upgraded_first_day(true);
}

/// If `is_cut`, retention removes the start of the log before the upgrade.
fn end_upgraded_first_day(is_cut: bool) {
    use super::scenarios::{create_order, find_violations, list_reports, send_action};
    use lotus_types::{Action, BusinessDate, CancelReason, ReportKind, Side, TimeInForce};
    let start_at_old_version = |plan: &mut Plan| {
        plan.new_release_percent = Some(100);
        if is_cut {
            super::storage::set_small_files(plan);
            (plan.has_archive_directory, plan.retention.retained_day_count) = (true, Some(0));
        }
    };
    let violations = find_violations(0, start_at_old_version, |simulation, _| {
        if is_cut {
            for cut_count in 0..3 {
                super::scenarios::send_traffic(simulation, 500)?;
                execute_request(
                    simulation,
                    lotus_partition::MarketRequest::CutJournal { cut_count },
                )?;
            }
            super::retention::wait_for_removal(simulation, &[0, 1, 2])?;
        }
        simulation.complete_upgrade()?;
        send_action(simulation, create_order(2, Side::Buy, 0))?;
        let mut order = create_order(1, Side::Buy, simulation.plan.instruments[0].lot_size.0);
        let time = simulation.members[simulation.plan.member_count].reports.last();
        if let Action::New { time_in_force, options, .. } = &mut order {
            *time_in_force = TimeInForce::GoodTillDate;
            options.terms.expire_date = BusinessDate::from_timestamp(time.unwrap().timestamp);
        }
        send_action(simulation, order)?;

        execute_request(simulation, lotus_partition::MarketRequest::EndDay { day_number: 1 })?;
        simulation.run_for(SECOND)?;

        let actual = list_reports(simulation).pop();
        assert!(
            matches!(actual, Some(ReportKind::Canceled { reason: CancelReason::Expired, .. })),
            "an order of the day's date is live after its end: {actual:?}"
        );
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

//! A large mass cancel whose history ends between two of its steps.

use super::generations::force_every_replica;
use super::scenarios::{PARTITION, create_kill, create_order, run_script, send_action_and_wait};
use super::sites::run_sites;
use crate::plan::Plan;
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_node::SiteChange;
use lotus_types::{Action, CancelScope, JournalRecord, ProtectionAction, ReportKind, Side};

const ORDER_COUNT: u64 = 1200;

fn set_short_steps(plan: &mut Plan) {
    (plan.protection.risk_limits, plan.protection.rate_limits) = Default::default();
    let limits = &mut plan.market.work_limits;
    (limits.max_atomic_cancel_count, limits.cancel_step_length) = (1, 1);
}

fn start_mass_cancel(simulation: &mut Simulation) -> Verdict {
    simulation.set_trading(false);
    let quantity = simulation.plan.instruments[0].lot_size.0;
    for order_id in 1..=ORDER_COUNT {
        send_action_and_wait(
            simulation,
            create_order(order_id, Side::Buy, quantity),
            3 * MILLISECOND,
        )?;
    }
    let action = ProtectionAction::MassCancel { scope: CancelScope::Session, side: None };
    send_action_and_wait(simulation, Action::Protection(action), 100 * MILLISECOND)
}

fn has_job(simulation: &mut Simulation) -> bool {
    let leader = simulation.find_leader(PARTITION).expect("the partition has a leader");
    let read = |node: &lotus_node::Node| {
        node.find_partition(PARTITION)?.access_ledger(|ledger| ledger.has_cancel_jobs())
    };
    simulation.nodes[leader].access_partition(simulation.now, PARTITION, read).flatten().unwrap()
}

fn assert_one_outcome(simulation: &mut Simulation) {
    assert!(!has_job(simulation));
    let is_outcome = |record: &&JournalRecord| {
        matches!(record, JournalRecord::Report(_, report)
            if matches!(report.kind, ReportKind::MassCanceled { canceled_count: ORDER_COUNT, .. }))
    };
    assert_eq!(simulation.read_journals().unwrap()[0].iter().filter(is_outcome).count(), 1);
}

#[test]
fn completes_a_mass_cancel_after_a_forced_recovery() {
    let violations = run_script(0, set_short_steps, |simulation, roles| {
        start_mass_cancel(simulation)?;
        assert!(has_job(simulation));

        let kill = create_kill(&[roles.third]);
        simulation.start_fault(&kill);
        simulation.run_for(2 * SECOND)?;
        force_every_replica(simulation, [roles.leader, roles.successor], &kill)?;
        simulation.run_for(2 * SECOND).err();

        assert_one_outcome(simulation);
        Ok(())
    });
    assert_eq!(violations, [""; 0]);
}

#[test]
fn completes_a_mass_cancel_after_a_promotion_or_a_switchover() {
    for is_promotion in [true, false] {
        run_sites(set_short_steps, |sites| {
            start_mass_cancel(&mut sites.sites[0])?;
            sites.wait_until(|sites| {
                has_job(&mut sites.sites[1]).then_some(()).ok_or("the job is not copied".into())
            })?;

            if is_promotion {
                let kill = create_kill(&Vec::from_iter(0..sites.sites[0].nodes.len()));
                sites.sites[0].start_fault(&kill);
                sites.submit_change(1, SiteChange::Promote { epoch: 1, time_ms: 0 })?;
            } else {
                sites.switch_over(1, 1)?;
                assert!(has_job(&mut sites.sites[0]), "the job has ended before the seal");
            }
            sites.run_for(3 * SECOND)?;

            assert_one_outcome(&mut sites.sites[1]);
            Ok(())
        });
    }
}

//! Sequences of faults that random schedules rarely produce. Each catches a planted bug.

use super::scenarios::{
    GATEWAY, REPLICAS, ROUND_TRIP, Roles, create_kill, create_order, find_violations, run_fault,
    run_scenario, run_script, send_action,
};
use crate::fault::{Fault, list_two_way_links};
use crate::node::Damage;
use crate::plan::Plan;
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_types::Side;
use std::time::Duration;

fn assert_no_violation(
    adjust_plan: impl Fn(&mut Plan),
    script: impl Fn(&mut Simulation, Roles) -> Verdict,
) {
    for seed in 0..20 {
        let violations = find_violations(seed, &adjust_plan, &script);
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn voids_orders_that_are_sequenced_after_their_fence() {
    // Orders then wait in a mailbox for long enough to be sequenced after their gateway's fence.
    let adjust_plan = |plan: &mut Plan| {
        (plan.venue.commit_window, plan.venue.order_deadline) = (1, Duration::from_millis(200));
    };
    assert_no_violation(adjust_plan, |simulation, roles| {
        (0..5).try_for_each(|_| {
            run_fault(simulation, &Fault::Overload { member: 0, request_count: 100 }, MILLISECOND)?;
            run_fault(simulation, &Fault::Reset { host: roles.leader, percent: 30 }, 5 * ROUND_TRIP)
        })
    });
}

/// In random schedules a node proves such a loss first. Here only the member's record shows it.
#[test]
fn acknowledges_nothing_that_only_a_wiped_leader_had() {
    let script = |simulation: &mut Simulation, Roles { leader, successor, third }| {
        simulation.run_for(SECOND)?;
        let cut = Fault::Cut { links: list_two_way_links(&[leader, GATEWAY], &[successor, third]) };
        simulation.start_fault(&cut);
        send_action(simulation, create_order(1, Side::Buy, 10))?;
        simulation.access_member(simulation.plan.member_count, |member, context| {
            member.pause_until(u64::MAX, context)
        });
        let kill = create_kill(&[leader, GATEWAY]);
        simulation.start_fault(&kill);
        simulation.nodes[leader].damage_disk(Damage::Wipe);
        simulation.run_for(SECOND)?;
        [cut, kill].iter().for_each(|fault| simulation.end_fault(fault));
        simulation.run_for(SECOND)?;
        simulation.check_surviving_history()
    };
    assert_eq!(run_script(0, |plan| plan.subscriber_count = 0, script), Vec::<String>::new());
}

#[test]
fn acknowledges_nothing_that_a_power_loss_discards() {
    assert_no_violation(
        |_| {},
        |simulation, _| {
            let hangs = REPLICAS.map(|node| Fault::HangDisk { node });
            hangs.iter().for_each(|hang| simulation.start_fault(hang));
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            send_action(simulation, create_order(2, Side::Buy, 10))?;
            let power_loss =
                Fault::Stop { nodes: REPLICAS.into(), is_power_loss: true, damage: None };
            run_fault(simulation, &power_loss, ROUND_TRIP)?;
            hangs.iter().for_each(|hang| simulation.end_fault(hang));
            Ok(())
        },
    );
}

#[test]
fn trusts_no_old_disk_while_the_leader_is_cut_off() {
    assert_no_violation(
        |_| {},
        |simulation, Roles { leader, successor, third }| {
            let cuts = [&[third][..], &[successor, GATEWAY]]
                .map(|others| Fault::Cut { links: list_two_way_links(&[leader], others) });
            simulation.start_fault(&Fault::BackUpDisk { node: successor });
            simulation.start_fault(&cuts[0]);
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            simulation.start_fault(&cuts[1]);
            let damage = Some(Damage::Rollback);
            let rollback = Fault::Stop { nodes: vec![successor], is_power_loss: false, damage };
            run_fault(simulation, &rollback, ROUND_TRIP)?;
            simulation.run_for(2 * SECOND)?;
            cuts.iter().for_each(|cut| simulation.end_fault(cut));
            Ok(())
        },
    );
}

#[test]
fn leaves_a_delayed_leader_while_a_replica_is_down() {
    run_scenario(|simulation, Roles { leader, successor, third }| {
        let kill = create_kill(&[third]);
        simulation.start_fault(&kill);
        simulation.run_for(SECOND)?;
        let links = list_two_way_links(&[leader], &[successor, GATEWAY]);
        let delay = Fault::Delay { links, delay: ROUND_TRIP / 2 };
        simulation.check_failover(&delay)?;
        [kill, delay].iter().for_each(|fault| simulation.end_fault(fault));
        Ok(())
    });
}

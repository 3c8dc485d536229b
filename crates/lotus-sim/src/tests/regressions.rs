//! Defects that random seeds found, reduced to the faults that matter. `journal/simulation.md`
//! describes them.

use super::scenarios::{create_order, list_reports, run_scenario, send_action};
use crate::fault::Fault;
use crate::plan::{NodePlan, Plan};
use crate::random::SECOND;
use crate::runner::run_simulation;
use lotus_types::Side;

#[test]
fn keeps_log_time_from_decreasing_when_the_leaders_clock_steps_back() {
    run_scenario(|simulation, roles| {
        send_action(simulation, create_order(1, Side::Buy, 10))?;
        simulation.start_fault(&Fault::StepClock { node: roles.leader, offset: -(SECOND as i64) });
        send_action(simulation, create_order(2, Side::Buy, 10))?;
        assert_eq!(list_reports(simulation).len(), 2);
        Ok(())
    });
}

#[test]
fn moves_a_session_past_several_silent_gateways_within_a_second() {
    let adjust_plan = |plan: &mut Plan| {
        // Zone 0 has four of the six gateways.
        let create_node =
            |zone| NodePlan { zone, is_matching: true, is_gateway: true, drift_ppm: 0 };
        plan.nodes = [0, 0, 0, 0, 1, 2].map(create_node).into();
    };
    for seed in 0..8 {
        let result = run_simulation(seed, adjust_plan, |simulation, _| {
            simulation.wait_until_healthy()?;
            simulation.check_failover(&Fault::Pause { nodes: simulation.plan.list_zone_nodes(0) })
        });
        assert_eq!(result.violations, Vec::<String>::new(), "seed {seed}");
    }
}

/// The window is 60 µs wide, so this replays the seed instead of a script.
#[test]
fn answers_an_attach_that_reaches_a_leader_which_has_paused_serving() {
    assert_eq!(crate::simulate_cluster(9638, false).violations, Vec::<String>::new());
}

//! Scripted failures of FIX sessions.

use super::scenarios::{PARTITION, find_violations, get_status};
use crate::fault::Fault;
use crate::plan::{NodePlan, Plan, list_probe_symbols};
use crate::random::SECOND;

#[test]
fn logs_on_while_a_partition_that_holds_its_checkpoint_is_unavailable() {
    let set_topology = |plan: &mut Plan| {
        let create_node = |index: u16| NodePlan {
            zone: index % 3,
            is_matching: index < 9,
            is_gateway: index == 9,
            drift_ppm: 0,
        };
        plan.nodes = (0..10).map(create_node).collect();
        (plan.partition_count, plan.probe_symbols) = (3, list_probe_symbols(3));
        plan.fix_garble_percent = Some(0);
    };
    let violations = find_violations(0, set_topology, |simulation, roles| {
        let fault = Fault::Pause { nodes: vec![roles.leader, roles.successor] };
        simulation.start_fault(&fault);
        simulation.access_member(0, |member, context| member.reconnect(false, context));
        simulation.run_for(SECOND)?;
        let (symbol, order) = (
            simulation.plan.probe_symbols[1],
            super::scenarios::create_order(1, lotus_types::Side::Buy, 1),
        );
        simulation.access_member(0, |member, context| member.send_request(symbol, order, context));
        simulation.run_for(SECOND)?;

        assert!(!get_status(simulation, roles.third).is_serving, "{PARTITION} has a leader");
        assert_eq!(simulation.members[0].reports.len(), 1);
        simulation.end_fault(&fault);
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

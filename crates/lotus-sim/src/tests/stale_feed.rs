//! A replica that stops receiving entries must not claim to be current.

use super::logins::Connection;
use super::scenarios::*;
use crate::administration::AdminAction;
use crate::plan::{NodePlan, Plan};
use crate::random::MILLISECOND;
use lotus_protocol::ServerMessage;
use lotus_types::Side;

#[test]
fn claims_to_be_current_only_while_it_publishes_when_its_replica_moves_away() {
    let add_nodes = |plan: &mut Plan| {
        let create_node =
            |zone| NodePlan { zone, is_matching: true, is_gateway: false, drift_ppm: 0 };
        plan.nodes.extend((0..3).map(create_node));
        plan.venue.session_heartbeat_interval = std::time::Duration::from_secs(10);
    };
    for seed in 0..3 {
        let violations = run_script(seed, add_nodes, |simulation, Roles { leader, third, .. }| {
            // The member's host must leave the input of the script's connection unread.
            simulation.access_member(0, |member, context| member.pause_until(u64::MAX, context));
            let mut connection = Connection::subscribe(simulation, third, PARTITION);
            let mut heartbeat_counts = [0; 2];
            for order_id in 1..1000 {
                if order_id == 10 {
                    simulation.run_for(100 * MILLISECOND)?;
                    connection.receive_messages(simulation, 0)?.iter().for_each(|message| {
                        heartbeat_counts[1] += u32::from(matches!(
                            message,
                            ServerMessage::ChannelHeartbeat { is_current: true, .. }
                        ));
                    });
                    assert!(simulation.start_admin_action(leader, AdminAction::Drain(third)));
                }
                let published =
                    simulation.nodes[leader].get_status().unwrap().partitions[0].feed_number;
                connection.receive_messages(simulation, 5 * MILLISECOND)?;
                send_action(simulation, create_order(order_id, Side::Buy, 10))?;
                for message in connection.receive_messages(simulation, 0)? {
                    if let ServerMessage::ChannelHeartbeat { next_number, is_current, .. } = message
                    {
                        assert!(
                            !is_current || next_number > published,
                            "{message:?} after {published}"
                        );
                        heartbeat_counts[usize::from(is_current)] += 1;
                    }
                }
                if heartbeat_counts[0] > 5 {
                    break;
                }
            }
            assert!(!heartbeat_counts.contains(&0), "{heartbeat_counts:?}");
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

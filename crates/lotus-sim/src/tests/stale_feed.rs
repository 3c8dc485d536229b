//! A replica that stops receiving entries must not claim to be current.

use super::logins::Connection;
use super::scenarios::*;
use crate::administration::AdminAction;
use crate::fault::{Fault, list_links, list_two_way_links};
use crate::network::{Segment, Service, get_address};
use crate::plan::{NodePlan, Plan, SECRET};
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::Simulation;
use lotus_itch::soup::{ClientPacket, Login, Password, ServerPacket, Username};
use lotus_itch::{Content, SessionName};
use lotus_protocol::ServerMessage;
use lotus_runtime::JobQueue;
use lotus_types::{SessionId, Side};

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
            let (mut heartbeat_counts, mut has_ended) = ([0; 2], false);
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
                let is_rejection =
                    |message: &_| matches!(message, ServerMessage::SubscribeRejected { .. });
                has_ended |= connection
                    .receive_messages(simulation, 5 * MILLISECOND)?
                    .iter()
                    .any(is_rejection);
                send_action(simulation, create_order(order_id, Side::Buy, 10))?;
                for message in connection.receive_messages(simulation, 0)? {
                    has_ended |= is_rejection(&message);
                    if let ServerMessage::ChannelHeartbeat { next_number, is_current, .. } = message
                    {
                        assert!(
                            !is_current || next_number > published,
                            "{message:?} after {published}"
                        );
                        heartbeat_counts[usize::from(is_current)] += 1;
                    }
                }
                if has_ended {
                    break;
                }
            }
            assert!(has_ended && heartbeat_counts[1] > 0, "{has_ended}, {heartbeat_counts:?}");
            let is_heartbeat =
                |message: &_| matches!(message, ServerMessage::ChannelHeartbeat { .. });
            assert!(!connection.receive_messages(simulation, SECOND)?.iter().any(is_heartbeat));
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn withholds_soup_heartbeats_and_then_disconnects_when_its_replica_is_cut_off() {
    let violations = run_script(
        0,
        |_| {},
        |simulation, Roles { leader, successor, third }| {
            simulation.access_member(0, |member, context| member.pause_until(u64::MAX, context));
            simulation.run_for(500 * MILLISECOND)?;
            let (host, address) =
                (simulation.plan.get_member_host(0), get_address(third, Service::Itch));
            let endpoint = simulation.network.connect(host, address, simulation.now);
            let mut login = Vec::new();
            ClientPacket::Login(Login {
                username: Username::new(SessionId(0)).unwrap(),
                password: Password::derive(&SECRET),
                session: SessionName::for_current_day(Content::Itch, PARTITION).to_bytes(),
                sequence: 0,
            })
            .encode(&mut login);
            simulation.network.send(endpoint, &login, simulation.now);
            // Runs for `duration`, and returns the number of heartbeats and the debug text.
            let receive_packets = |simulation: &mut Simulation, duration| {
                simulation.run_for(duration).unwrap();
                let (Simulation { network, now, .. }, mut input) = (simulation, Vec::new());
                while let Some((_, segment)) = network.receive(endpoint, *now, || usize::MAX) {
                    if let Segment::Data(bytes) = segment {
                        input.extend(bytes);
                    }
                }
                let (mut input, mut heartbeat_count, mut text) = (&input[..], 0, String::new());
                while let Some(packet) = ServerPacket::decode(&mut input).unwrap() {
                    match packet {
                        ServerPacket::LoginRejected(reason) => {
                            panic!("the login failed: {reason:?}")
                        }
                        ServerPacket::Heartbeat => heartbeat_count += 1,
                        ServerPacket::Debug(bytes) => text += &String::from_utf8_lossy(bytes),
                        _ => {}
                    }
                }
                (heartbeat_count, text)
            };
            assert!(receive_packets(simulation, 500 * MILLISECOND).0 >= 4);

            let cut =
                Fault::Cut { links: list_two_way_links(&[third], &[leader, successor, GATEWAY]) };
            simulation.start_fault(&cut);
            // The evidence of the last Raft heartbeat lasts for 200 ms.
            receive_packets(simulation, 200 * MILLISECOND);

            assert_eq!(receive_packets(simulation, 250 * MILLISECOND), (0, String::new()));
            let expected = (0, "this replica is not current".to_owned());
            assert_eq!(receive_packets(simulation, 500 * MILLISECOND), expected);
            Ok(())
        },
    );
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn reports_on_a_busy_channel_that_a_delayed_standby_is_not_current() {
    let adjust_plan = |plan: &mut Plan| {
        plan.set_typical_timing(MILLISECOND);
        plan.venue.session_heartbeat_interval = std::time::Duration::from_secs(10);
    };
    let violations =
        run_script(0, adjust_plan, |simulation, Roles { leader, successor, third }| {
            simulation.access_member(0, |member, context| member.pause_until(u64::MAX, context));
            simulation.run_for(200 * MILLISECOND)?;
            let mut connection = Connection::subscribe(simulation, third, PARTITION);
            let links = list_links(&[leader, successor, GATEWAY], &[third]);
            // The delay grows to 400 ms, too slowly for a suspicion.
            for order_id in 1..=100 {
                if order_id <= 80 {
                    let (links, delay) = (links.clone(), order_id * 5 * MILLISECOND);
                    simulation.start_fault(&Fault::Delay { links, delay });
                    connection.receive_messages(simulation, 0)?;
                }
                send_action(simulation, create_order(order_id, Side::Buy, 10))?;
            }

            let (mut message_count, mut claims) = (0, Vec::new());
            for message in connection.receive_messages(simulation, 0)? {
                match message {
                    ServerMessage::ChannelHeartbeat { is_current, .. } => claims.push(is_current),
                    _ => message_count += 1,
                }
            }
            assert!(message_count > 15, "the standby has published {message_count} messages");
            assert!(claims.len() > 10 && !claims.contains(&true), "{claims:?}");
            Ok(())
        });
    assert_eq!(violations, [""; 0]);
}

#[test]
fn takes_over_the_mold_lines_of_senders_that_run_but_are_not_current() {
    let adjust_plan = |plan: &mut Plan| {
        let faults = Default::default();
        plan.market_data = Some(crate::market_data::MarketDataPlan { faults, seed: 0 });
    };
    let violations = find_violations(0, adjust_plan, |simulation, roles| {
        let count_messages = |simulation: &Simulation| {
            simulation.receivers.as_ref().unwrap().list_records(PARTITION)[0].events.len()
        };
        simulation.run_for(SECOND)?;
        let initial_count = count_messages(simulation);
        for node in [roles.successor, roles.third] {
            let now = simulation.now;
            simulation.nodes[node].occupy_job_queue(JobQueue::Rebuild(0), now, 3 * SECOND);
            simulation.start_fault(&Fault::CrashProcess { node, name: "applier-0".into() });
        }
        simulation.run_for(ROUND_TRIP)?;

        send_action(simulation, create_order(1, Side::Buy, 10))?;
        simulation.run_for(SECOND - 2 * ROUND_TRIP)?;

        assert_eq!(count_messages(simulation), initial_count + 1);
        Ok(())
    });
    assert_eq!(violations, [""; 0]);
}

//! Logins that skip the partitions that their session has never used.
//!
//! Most connections here present no positions, like a client that has lost its state. The client
//! library would name the partitions that it has used, and so hide a wrong usage register.

use super::scenarios::{ROUND_TRIP, create_kill, create_order, run_script};
use crate::fault::{Fault, list_links, list_two_way_links};
use crate::network::{EndpointId, HostIndex, Segment, Service, get_address};
use crate::plan::{NodePlan, Plan, SECRET, list_probe_symbols};
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_options::PlantedBug;
use lotus_protocol::{
    ClientMessage, LogoutReason, PROTOCOL_VERSION, PartitionPosition, ServerMessage,
};
use lotus_types::{
    Action, JournalRecord, OrderId, PartitionId, ProtectionEvent, Request, RequestId, SessionId,
    Side,
};
use std::time::Duration;

const PARTITION_COUNT: u16 = 9;
const GATEWAYS: [HostIndex; 2] = [9, 10];
/// Its usage register is in the partitions `HOMES`.
const SESSION: SessionId = SessionId(0);
const HOMES: [u16; 3] = [0, 3, 6];
const TARGET: u16 = 7;

/// One connection of `SESSION`.
pub(super) struct Connection {
    endpoint: EndpointId,
    input: Vec<u8>,
}

impl Connection {
    /// Opens a connection to the feed port, and subscribes to the live messages of `partition`.
    pub fn subscribe(simulation: &mut Simulation, node: HostIndex, partition: PartitionId) -> Self {
        let (host, address) =
            (simulation.plan.get_member_host(0), get_address(node, Service::Feed));
        let endpoint = simulation.network.connect(host, address, simulation.now);
        let connection = Self { endpoint, input: Vec::new() };
        let login = ClientMessage::FeedLogin {
            protocol_version: PROTOCOL_VERSION,
            session: SESSION,
            secret: SECRET,
        };
        connection.send_message(simulation, &login);
        connection.send_message(
            simulation,
            &ClientMessage::Subscribe { partition, from_number: 0, count: 0 },
        );
        connection
    }

    /// `serial` orders the logins of one script.
    fn log_in(simulation: &mut Simulation, gateway: HostIndex, serial: u64) -> Self {
        Self::log_in_with_positions(simulation, gateway, serial, Vec::new())
    }

    fn log_in_with_positions(
        simulation: &mut Simulation,
        gateway: HostIndex,
        serial: u64,
        partitions: Vec<PartitionPosition>,
    ) -> Self {
        let (host, address) =
            (simulation.plan.get_member_host(0), get_address(gateway, Service::Order));
        let endpoint = simulation.network.connect(host, address, simulation.now);
        let connection = Self { endpoint, input: Vec::new() };
        let login = ClientMessage::Login {
            protocol_version: PROTOCOL_VERSION,
            session: SESSION,
            secret: SECRET,
            login_epoch: (crate::clock::WALL_TIME_ORIGIN + 3600 * SECOND) / 1000 + serial,
            cancel_on_disconnect: false,
            is_auxiliary: false,
            disconnect_grace_period_ms: 0,
            partitions,
        };
        connection.send_message(simulation, &login);
        connection
    }

    fn send_message(&self, simulation: &mut Simulation, message: &ClientMessage) {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        assert_eq!(simulation.network.send(self.endpoint, &bytes, simulation.now), bytes.len());
    }

    fn send_action(&self, simulation: &mut Simulation, partition: u16, id: u64, action: Action) {
        let symbol = simulation.plan.probe_symbols[usize::from(partition)];
        let request = Request { request_id: RequestId(id), symbol, action };
        self.send_message(simulation, &ClientMessage::Request { request, expiry: 0 });
    }

    fn send_order(&self, simulation: &mut Simulation, partition: u16, id: u64) {
        self.send_action(simulation, partition, id, create_order(id, Side::Sell, 10));
    }

    /// Runs for `duration` and returns the messages that arrive.
    pub fn receive_messages(
        &mut self,
        simulation: &mut Simulation,
        duration: u64,
    ) -> Result<Vec<ServerMessage>, Vec<String>> {
        simulation.run_for(duration)?;
        let Simulation { network, now, .. } = simulation;
        while let Some((_, segment)) = network.receive(self.endpoint, *now, || usize::MAX) {
            if let Segment::Data(bytes) = segment {
                self.input.extend(bytes);
            }
        }
        let mut messages = Vec::new();
        while let Some((message, length)) = ServerMessage::decode(&self.input).unwrap() {
            self.input.drain(..length);
            messages.push(message);
        }
        Ok(messages)
    }

    fn close(self, simulation: &mut Simulation) {
        simulation.network.close(self.endpoint, simulation.now);
    }
}

/// Runs `script` on nine matching nodes, each of which leads one partition, and two gateways.
fn run_login_script(
    seed: u64,
    planted_bug: Option<PlantedBug>,
    script: impl FnOnce(&mut Simulation) -> Verdict,
) -> Vec<String> {
    let adjust_plan = |plan: &mut Plan| {
        let create_node = |index| {
            let is_matching = index < PARTITION_COUNT;
            NodePlan { zone: index % 3, is_matching, is_gateway: !is_matching, drift_ppm: 0 }
        };
        plan.nodes = (0..PARTITION_COUNT + 2).map(create_node).collect();
        plan.partition_count = PARTITION_COUNT;
        plan.probe_symbols = list_probe_symbols(PARTITION_COUNT);
        plan.replica.leader_return_delay = Duration::from_millis(100);
        plan.venue.order_deadline = Duration::from_millis(100);
        plan.venue.session_heartbeat_interval = Duration::from_secs(10);
        plan.venue.planted_bug = planted_bug;
    };
    run_script(seed, adjust_plan, |simulation, _| {
        simulation.access_member(0, |member, context| member.disconnect(context));
        simulation.run_for(SECOND)?;
        // The member's host must leave the input of the script's connections unread.
        simulation.access_member(0, |member, context| member.pause_until(u64::MAX, context));
        script(simulation)
    })
}

fn run_login_scenario(script: impl Fn(&mut Simulation) -> Verdict) {
    for seed in 0..4 {
        assert_eq!(run_login_script(seed, None, &script), Vec::<String>::new(), "seed {seed}");
    }
}

fn find_leader(simulation: &Simulation, partition: u16) -> HostIndex {
    simulation.find_leader(PartitionId(partition)).expect("the partition has a leader")
}

/// Returns each partition's `last_report_number`, or `None` if it has no `ReplayComplete`.
fn list_replay_ends(messages: &[ServerMessage]) -> Vec<Option<u64>> {
    let mut numbers = vec![None; PARTITION_COUNT.into()];
    for message in messages {
        if let ServerMessage::ReplayComplete { partition, last_report_number, .. } = *message {
            assert_eq!(numbers[usize::from(partition.0)].replace(last_report_number), None);
        }
    }
    numbers
}

fn count_reports(messages: &[ServerMessage]) -> usize {
    messages.iter().filter(|message| matches!(message, ServerMessage::Report(_))).count()
}

fn count_records(
    simulation: &mut Simulation,
    is_counted: fn(&&JournalRecord) -> bool,
) -> Vec<usize> {
    let journals = simulation.read_journals().unwrap();
    journals.iter().map(|journal| journal.iter().filter(is_counted).count()).collect()
}

fn count_attaches(simulation: &mut Simulation) -> Vec<usize> {
    count_records(simulation, |record| {
        matches!(
            record,
            JournalRecord::Protection(_, ProtectionEvent::Attached { session: SESSION, .. })
        )
    })
}

/// Checks that no journal has a report beyond those that a login's `messages` declared complete.
fn check_replay_ends(simulation: &mut Simulation, messages: &[ServerMessage]) -> Verdict {
    simulation.run_for(SECOND)?;
    let counts =
        count_records(simulation, |record| matches!(record, JournalRecord::Report(SESSION, _)));
    let expected = Vec::from_iter(counts.into_iter().map(|count| Some(count as u64)));
    let actual = list_replay_ends(messages);
    let violation = format!("the replays ended at {actual:?}, but the journals at {expected:?}");
    (actual == expected).then_some(()).ok_or(vec![violation])
}

#[test]
fn attaches_only_to_used_partitions_unless_the_previous_gateway_failed() {
    run_login_scenario(|simulation| {
        let mut first = Connection::log_in(simulation, GATEWAYS[0], 1);
        assert_eq!(
            list_replay_ends(&first.receive_messages(simulation, ROUND_TRIP)?),
            [Some(0); 9]
        );
        first.send_order(simulation, TARGET, 5);
        assert_eq!(count_reports(&first.receive_messages(simulation, ROUND_TRIP)?), 1);
        first.close(simulation);
        simulation.run_for(ROUND_TRIP)?;

        let mut second = Connection::log_in(simulation, GATEWAYS[1], 2);
        second.send_order(simulation, TARGET, 5);
        let messages = second.receive_messages(simulation, 3 * ROUND_TRIP)?;
        assert!(messages.iter().any(|message| matches!(message, ServerMessage::Invalid { .. })));
        check_replay_ends(simulation, &messages)?;
        assert_eq!(count_attaches(simulation), [0, 0, 0, 0, 0, 0, 0, 2, 0]);

        simulation.start_fault(&create_kill(&GATEWAYS[1..]));
        for serial in [3, 4] {
            let mut next = Connection::log_in(simulation, GATEWAYS[0], serial);
            let messages = next.receive_messages(simulation, 3 * ROUND_TRIP)?;
            next.close(simulation);
            check_replay_ends(simulation, &messages)?;
            assert_eq!(count_attaches(simulation), [1, 1, 1, 1, 1, 1, 1, serial as usize, 1]);
        }
        Ok(())
    });
}

#[test]
fn answers_the_first_order_in_a_partition_after_one_round_trip() {
    run_login_scenario(|simulation| {
        let mut connection = Connection::log_in(simulation, GATEWAYS[0], 1);
        connection.receive_messages(simulation, ROUND_TRIP)?;
        let links = list_links(&GATEWAYS, &[find_leader(simulation, TARGET)]);
        simulation.start_fault(&Fault::Delay { links, delay: 20 * MILLISECOND });

        connection.send_order(simulation, TARGET, 1);

        assert_eq!(count_reports(&connection.receive_messages(simulation, 30 * MILLISECOND)?), 1);
        Ok(())
    });
}

#[test]
fn repeats_a_first_order_with_its_attach_directly_after_a_fence() {
    run_login_scenario(|simulation| {
        let mut connection = Connection::log_in(simulation, GATEWAYS[0], 1);
        connection.receive_messages(simulation, ROUND_TRIP)?;
        let links = list_links(&GATEWAYS, &Vec::from_iter(0..GATEWAYS[0]));
        simulation.start_fault(&Fault::Delay { links, delay: 30 * MILLISECOND });
        let leader = [find_leader(simulation, TARGET)];
        connection.send_order(simulation, TARGET, 1);
        simulation.run_for(2 * MILLISECOND)?;

        simulation.start_fault(&create_kill(&leader));

        assert_eq!(count_reports(&connection.receive_messages(simulation, 89 * MILLISECOND)?), 1);
        Ok(())
    });
}

#[test]
fn enters_a_first_order_once_when_its_attach_or_the_answer_is_lost() {
    for is_answer_lost in [false, true] {
        run_login_scenario(|simulation| {
            let mut connection = Connection::log_in(simulation, GATEWAYS[0], 1);
            connection.receive_messages(simulation, ROUND_TRIP)?;
            let leader = [find_leader(simulation, TARGET)];
            let links = if is_answer_lost {
                list_links(&leader, &GATEWAYS)
            } else {
                list_links(&GATEWAYS, &leader)
            };
            simulation.start_fault(&Fault::Cut { links });
            connection.send_order(simulation, TARGET, 1);
            assert_eq!(connection.receive_messages(simulation, ROUND_TRIP)?, []);

            simulation.start_fault(&create_kill(&leader));

            let messages = connection.receive_messages(simulation, SECOND)?;
            assert!(matches!(messages[..], [ServerMessage::Report(_)]), "{messages:?}");
            Ok(())
        });
    }
}

#[test]
fn needs_two_home_partitions_only_for_the_first_request_in_a_partition() {
    for unavailable_count in [1, 2] {
        run_login_scenario(|simulation| {
            let first = Connection::log_in(simulation, GATEWAYS[0], 1);
            first.send_order(simulation, TARGET, 1);
            simulation.run_for(ROUND_TRIP)?;
            first.close(simulation);
            let placement = simulation.plan.compute_placement();
            for &home in &HOMES[..unavailable_count] {
                let voters = &placement.get_voters(lotus_journal::GroupId(home))[..2];
                simulation
                    .start_fault(&create_kill(&[voters[0].get_index(), voters[1].get_index()]));
            }
            simulation.run_for(SECOND)?;

            let mut second = Connection::log_in(simulation, GATEWAYS[1], 2);
            let cancel = Action::Cancel { order_id: OrderId(1), side: Side::Sell };
            second.send_action(simulation, TARGET, 2, cancel);
            second.send_order(simulation, TARGET + 1, 3);

            let messages = second.receive_messages(simulation, SECOND)?;
            assert_eq!(count_reports(&messages), 4 - unavailable_count, "{messages:?}");
            assert_eq!(list_replay_ends(&messages)[6..], [0, 1, 0].map(Some));
            Ok(())
        });
    }
}

#[test]
fn logs_out_a_superseded_connection_that_has_attached_nowhere() {
    run_login_scenario(|simulation| {
        let mut first = Connection::log_in(simulation, GATEWAYS[0], 1);
        first.receive_messages(simulation, ROUND_TRIP)?;

        Connection::log_in(simulation, GATEWAYS[1], 2);

        let messages = first.receive_messages(simulation, ROUND_TRIP)?;
        assert!(matches!(
            messages[..],
            [ServerMessage::Logout { reason: LogoutReason::Superseded, .. }]
        ));
        Ok(())
    });
}

#[test]
fn voids_a_delayed_first_order_although_a_later_login_also_uses_a_provisional_epoch() {
    run_login_scenario(|simulation| {
        let mut stale = Connection::log_in(simulation, GATEWAYS[0], 1);
        stale.receive_messages(simulation, ROUND_TRIP)?;
        let cut = Fault::Cut {
            links: list_two_way_links(&GATEWAYS[..1], &Vec::from_iter(0..=GATEWAYS[1])),
        };
        simulation.start_fault(&cut);
        stale.send_order(simulation, TARGET, 1);
        let mut second = Connection::log_in(simulation, GATEWAYS[1], 2);
        assert_eq!(
            list_replay_ends(&second.receive_messages(simulation, ROUND_TRIP)?),
            [Some(0); 9]
        );
        second.close(simulation);
        simulation.run_for(ROUND_TRIP / 2)?;
        let mut third = Connection::log_in(simulation, GATEWAYS[1], 3);
        third.receive_messages(simulation, ROUND_TRIP / 2)?;
        third.send_order(simulation, TARGET, 2);
        simulation.run_for(ROUND_TRIP / 2)?;

        simulation.end_fault(&cut);

        assert_eq!(count_reports(&third.receive_messages(simulation, SECOND)?), 1);
        Ok(())
    });
}

/// The first order in `TARGET` is delayed until its connection has closed and another has logged in.
fn close_with_a_first_order_in_flight(simulation: &mut Simulation) -> Verdict {
    let mut first = Connection::log_in(simulation, GATEWAYS[0], 1);
    first.receive_messages(simulation, ROUND_TRIP)?;
    let cut = Fault::Cut { links: list_links(&GATEWAYS[..1], &[find_leader(simulation, TARGET)]) };
    simulation.start_fault(&cut);
    first.send_order(simulation, TARGET, 1);
    first.close(simulation);
    simulation.run_for(ROUND_TRIP / 2)?;
    let messages =
        Connection::log_in(simulation, GATEWAYS[1], 2).receive_messages(simulation, ROUND_TRIP)?;
    simulation.end_fault(&cut);
    check_replay_ends(simulation, &messages)
}

/// A gateway reads a stale login with an order after a later login has skipped every partition.
fn read_a_stale_login_late(simulation: &mut Simulation) -> Verdict {
    let messages =
        Connection::log_in(simulation, GATEWAYS[1], 2).receive_messages(simulation, ROUND_TRIP)?;
    send_stale_login_and_order(simulation);
    check_replay_ends(simulation, &messages)
}

/// The login's attach arrives before the home partitions can refuse it.
fn send_stale_login_and_order(simulation: &mut Simulation) -> Connection {
    let links = list_links(&GATEWAYS[..1], &HOMES.map(|home| find_leader(simulation, home)));
    simulation.start_fault(&Fault::Delay { links, delay: ROUND_TRIP });
    let stale = Connection::log_in(simulation, GATEWAYS[0], 1);
    stale.send_order(simulation, TARGET, 1);
    stale
}

fn assert_fails_only_with_bug(bug: PlantedBug, script: fn(&mut Simulation) -> Verdict) {
    run_login_scenario(script);
    let violations = run_login_script(0, Some(bug), script);
    assert!(violations.iter().any(|text| text.contains("the replays ended")), "{violations:?}");
}

#[test]
fn fences_a_first_order_that_is_in_flight_when_its_connection_closes() {
    assert_fails_only_with_bug(
        PlantedBug::CloseWithoutRequestsInFlight,
        close_with_a_first_order_in_flight,
    );
}

#[test]
fn voids_a_first_order_and_repairs_a_register_that_omits_its_partition() {
    // The bug stands for a write of the register that a forced recovery has lost.
    let violations = run_login_script(0, Some(PlantedBug::UsePartitionBeforeOpen), |simulation| {
        let mut current = Connection::log_in(simulation, GATEWAYS[1], 2);
        current.receive_messages(simulation, ROUND_TRIP)?;
        send_stale_login_and_order(simulation);
        current.receive_messages(simulation, ROUND_TRIP)?;

        current.send_order(simulation, TARGET, 2);

        let messages = current.receive_messages(simulation, ROUND_TRIP)?;
        assert!(
            matches!(messages[..], [ServerMessage::Logout { reason: LogoutReason::Move, .. }]),
            "{messages:?}"
        );
        let messages = Connection::log_in(simulation, GATEWAYS[1], 3)
            .receive_messages(simulation, 3 * ROUND_TRIP)?;
        assert_eq!(count_reports(&messages), 1);
        check_replay_ends(simulation, &messages)
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn distrusts_a_register_that_the_positions_of_a_login_contradict() {
    // The bug stands for a write of the register that a forced recovery has lost.
    let violations = run_login_script(0, Some(PlantedBug::UsePartitionBeforeOpen), |simulation| {
        let mut current = Connection::log_in(simulation, GATEWAYS[1], 2);
        current.receive_messages(simulation, ROUND_TRIP)?;
        let stale = send_stale_login_and_order(simulation);
        stale.send_order(simulation, TARGET, 2);
        stale.send_order(simulation, TARGET + 1, 3);
        current.close(simulation);
        simulation.run_for(3 * ROUND_TRIP)?;
        // A login without positions trusts the register, which omits both partitions.
        let mut next = Connection::log_in(simulation, GATEWAYS[1], 3);
        assert_eq!(list_replay_ends(&next.receive_messages(simulation, ROUND_TRIP)?), [Some(0); 9]);
        next.close(simulation);
        simulation.run_for(ROUND_TRIP)?;

        let position = PartitionPosition {
            partition: PartitionId(TARGET),
            last_report_number: 1,
            is_urgent: false,
        };
        let messages =
            Connection::log_in_with_positions(simulation, GATEWAYS[1], 4, vec![position])
                .receive_messages(simulation, 3 * ROUND_TRIP)?;

        assert_eq!(count_reports(&messages), 2, "{messages:?}");
        check_replay_ends(simulation, &messages)
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn keeps_a_stale_login_out_of_the_partitions_that_a_later_one_has_skipped() {
    assert_fails_only_with_bug(PlantedBug::UsePartitionBeforeOpen, read_a_stale_login_late);
}

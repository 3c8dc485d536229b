//! Attaches, and the requests that do not wait for their reply or for a replay.
//!
//! Most connections here present no positions, like a client that has lost its state.

use super::scenarios::{ROUND_TRIP, create_kill, create_order, run_script};
use crate::fault::{Fault, list_links, list_two_way_links};
use crate::network::{EndpointId, HostIndex, Segment, Service, get_address};
use crate::plan::{NodePlan, Plan, SECRET};
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_access::{ReferenceChange, SecretHashes};
use lotus_options::VenueOptions;
use lotus_protocol::{
    ClientMessage, LogoutReason, PROTOCOL_VERSION, PartitionPosition, ServerMessage,
};
use lotus_types::{
    Action, CancelScope, FirmId, JournalRecord, OrderId, PartitionId, ProtectionAction,
    ProtectionEvent, Request, RequestId, SessionId, Side, Symbol,
};
use std::time::Duration;

pub(super) const PARTITION_COUNT: u16 = 9;
pub(super) const GATEWAYS: [HostIndex; 2] = [9, 10];
const SESSION: SessionId = SessionId(0);
pub(super) const TARGET: u16 = 7;
pub(super) const BASE_EPOCH: u64 = (crate::clock::WALL_TIME_ORIGIN + 3600 * SECOND) / 1000;

/// A script counts request ids from this one, and each of its logins continues them.
pub(super) const BASE_REQUEST_ID: u64 = lotus_protocol::FIRST_REQUEST_ID_RANGE.start;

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
        let mut bytes = Vec::new();
        ClientMessage::FeedLogin {
            protocol_version: PROTOCOL_VERSION,
            session: SESSION,
            secret: SECRET,
        }
        .encode(&mut bytes);
        ClientMessage::Subscribe {
            partition,
            from_number: 0,
            count: 0,
            generation_id: Default::default(),
        }
        .encode(&mut bytes);
        assert_eq!(simulation.network.send(endpoint, &bytes, simulation.now), bytes.len());
        Self { endpoint, input: Vec::new() }
    }

    /// `serial` orders the logins of one script.
    pub(super) fn log_in(simulation: &mut Simulation, gateway: HostIndex, serial: u64) -> Self {
        Self::log_in_with_positions(simulation, gateway, serial, Vec::new())
    }

    pub fn log_in_with_positions(
        simulation: &mut Simulation,
        gateway: HostIndex,
        serial: u64,
        partitions: Vec<PartitionPosition>,
    ) -> Self {
        Self::log_in_as(simulation, SESSION, gateway, BASE_EPOCH + serial, partitions)
    }

    /// `next_id` is the login's `next_request_id`.
    pub fn log_in_at_id(
        simulation: &mut Simulation,
        gateway: HostIndex,
        serial: u64,
        next_id: Option<u64>,
    ) -> Self {
        let (epoch, next_id) = (BASE_EPOCH + serial, next_id.map(RequestId));
        Self::send_login(simulation, SESSION, gateway, epoch, next_id, Vec::new())
    }

    pub fn log_in_as(
        simulation: &mut Simulation,
        session: SessionId,
        gateway: HostIndex,
        login_epoch: u64,
        partitions: Vec<PartitionPosition>,
    ) -> Self {
        let next_request_id = Some(RequestId(BASE_REQUEST_ID + 1));
        Self::send_login(simulation, session, gateway, login_epoch, next_request_id, partitions)
    }

    pub fn open(simulation: &mut Simulation, gateway: HostIndex) -> Self {
        Self::open_address(simulation, get_address(gateway, Service::Order))
    }

    pub fn open_address(simulation: &mut Simulation, address: std::net::SocketAddr) -> Self {
        let host = simulation.plan.get_member_host(0);
        let endpoint = simulation.network.connect(host, address, simulation.now);
        Self { endpoint, input: Vec::new() }
    }

    pub fn send_login(
        simulation: &mut Simulation,
        session: SessionId,
        gateway: HostIndex,
        login_epoch: u64,
        next_request_id: Option<RequestId>,
        partitions: Vec<PartitionPosition>,
    ) -> Self {
        let connection = Self::open(simulation, gateway);
        let login = ClientMessage::Login {
            protocol_version: PROTOCOL_VERSION,
            session,
            secret: SECRET,
            login_epoch,
            cancel_on_disconnect: false,
            is_auxiliary: false,
            skips_replay: false,
            site_token: Default::default(),
            disconnect_grace_period_ms: 0,
            next_request_id,
            partitions,
        };
        connection.send_message(simulation, &login);
        connection
    }

    pub fn send_message(&self, simulation: &mut Simulation, message: &ClientMessage) {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        assert_eq!(simulation.network.send(self.endpoint, &bytes, simulation.now), bytes.len());
    }

    pub(super) fn send_action(
        &self,
        simulation: &mut Simulation,
        partition: u16,
        id: u64,
        action: Action,
    ) {
        let symbol = simulation.plan.probe_symbols[usize::from(partition)];
        self.send_requests(simulation, id, [(symbol, action)]);
    }

    /// Sends `requests` in one write, with consecutive ids from `first_id`.
    pub fn send_requests(
        &self,
        simulation: &mut Simulation,
        first_id: u64,
        requests: impl IntoIterator<Item = (Symbol, Action)>,
    ) {
        let mut bytes = Vec::new();
        for ((symbol, action), id) in requests.into_iter().zip(first_id..=u64::MAX) {
            let request = Request { request_id: RequestId(BASE_REQUEST_ID + id), symbol, action };
            ClientMessage::Request { request, expiry: 0 }.encode(&mut bytes);
        }
        assert_eq!(simulation.network.send(self.endpoint, &bytes, simulation.now), bytes.len());
    }

    pub(super) fn send_order(&self, simulation: &mut Simulation, partition: u16, id: u64) {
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

    pub(super) fn close(self, simulation: &mut Simulation) {
        simulation.network.close(self.endpoint, simulation.now);
    }
}

/// Runs `script` on nine matching nodes, each of which leads one partition, and two gateways.
pub(super) fn run_script_with_options(
    seed: u64,
    adjust_options: fn(&mut VenueOptions),
    script: impl FnOnce(&mut Simulation) -> Verdict,
) -> Vec<String> {
    run_script_with_plan(seed, |plan| adjust_options(&mut plan.venue), script)
}

pub(super) fn run_script_with_plan(
    seed: u64,
    adjust_options: impl FnOnce(&mut Plan),
    script: impl FnOnce(&mut Simulation) -> Verdict,
) -> Vec<String> {
    let adjust_plan = |plan: &mut Plan| {
        let create_node = |index| {
            let is_matching = index < PARTITION_COUNT;
            NodePlan { zone: index % 3, is_matching, is_gateway: !is_matching, drift_ppm: 0 }
        };
        plan.nodes = (0..PARTITION_COUNT + 2).map(create_node).collect();
        (plan.partition_count, plan.idle_login_count) = (PARTITION_COUNT, 2);
        list_tradable_probes(plan);
        plan.replica.leader_return_delay = Duration::from_millis(100);
        plan.venue.order_deadline = Duration::from_millis(100);
        plan.venue.session_heartbeat_interval = Duration::from_secs(10);
        adjust_options(plan);
    };
    run_script(seed, adjust_plan, |simulation, _| {
        simulation.wait_until(5 * SECOND, |simulation| {
            let is_attached = !count_attaches(simulation).contains(&0);
            is_attached.then_some(()).ok_or("member 0 has not logged in".to_owned())
        })?;
        simulation.access_member(0, |member, context| member.disconnect(context));
        simulation.run_for(SECOND)?;
        // The member's host must leave the input of the script's connections unread.
        simulation.access_member(0, |member, context| member.pause_until(u64::MAX, context));
        script(simulation)
    })
}

pub(super) fn run_login_scenario(script: impl Fn(&mut Simulation) -> Verdict) {
    run_login_seeds(4, script);
}

fn run_login_seeds(seed_count: u64, script: impl Fn(&mut Simulation) -> Verdict) {
    for seed in 0..seed_count {
        assert_eq!(
            run_script_with_options(seed, |_| {}, &script),
            Vec::<String>::new(),
            "seed {seed}"
        );
    }
}

pub(super) fn find_leader(simulation: &Simulation, partition: u16) -> HostIndex {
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
    is_counted: impl Fn(&&JournalRecord) -> bool + Copy,
) -> Vec<usize> {
    let journals = simulation.read_journals().unwrap();
    journals.iter().map(|journal| journal.iter().filter(is_counted).count()).collect()
}

fn count_attaches(simulation: &mut Simulation) -> Vec<usize> {
    count_session_attaches(simulation, SESSION)
}

fn count_session_attaches(simulation: &mut Simulation, expected: SessionId) -> Vec<usize> {
    count_records(simulation, |record| {
        matches!(
            record,
            JournalRecord::Protection(_, ProtectionEvent::Attached { session, .. }) if *session == expected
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

/// Gives the instruments of [`Connection::send_action`] ordinary symbols, in which orders can rest.
pub(super) fn list_tradable_probes(plan: &mut Plan) {
    let count = plan.partition_count;
    plan.probe_symbols = Vec::from_iter((0..count).filter_map(|partition| {
        let mut symbols = (0..).map(|index| format!("P{index}").parse::<Symbol>().unwrap());
        symbols.find(|symbol| symbol.get_partition(count).0 == partition)
    }));
}

#[test]
fn attaches_each_login_everywhere_and_declines_a_used_request_id() {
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

        let mut second =
            Connection::log_in_at_id(simulation, GATEWAYS[1], 2, Some(BASE_REQUEST_ID + 6));
        second.send_order(simulation, TARGET, 5);
        let messages = second.receive_messages(simulation, 3 * ROUND_TRIP)?;
        assert!(messages.iter().any(|message| matches!(message, ServerMessage::Invalid { .. })));
        check_replay_ends(simulation, &messages)?;
        // The simulation's own member has logged in once before.
        assert_eq!(count_attaches(simulation), [3; 9]);

        simulation.start_fault(&create_kill(&GATEWAYS[1..]));
        for serial in [3, 4] {
            let mut next = Connection::log_in(simulation, GATEWAYS[0], serial);
            let messages = next.receive_messages(simulation, 3 * ROUND_TRIP)?;
            next.close(simulation);
            check_replay_ends(simulation, &messages)?;
            assert_eq!(count_attaches(simulation), [serial as usize + 1; 9]);
        }
        Ok(())
    });
}

#[test]
fn answers_the_first_order_of_a_login_after_one_round_trip() {
    run_login_scenario(|simulation| {
        let links = list_links(&GATEWAYS, &[find_leader(simulation, TARGET)]);
        simulation.start_fault(&Fault::Delay { links, delay: 20 * MILLISECOND });

        let mut connection = Connection::log_in(simulation, GATEWAYS[0], 1);
        connection.send_order(simulation, TARGET, 1);

        assert_eq!(count_reports(&connection.receive_messages(simulation, 30 * MILLISECOND)?), 1);
        Ok(())
    });
}

#[test]
fn repeats_a_first_order_with_its_attach_directly_after_a_fence() {
    run_login_scenario(|simulation| {
        let links = list_links(&GATEWAYS, &Vec::from_iter(0..GATEWAYS[0]));
        simulation.start_fault(&Fault::Delay { links, delay: 30 * MILLISECOND });
        let leader = [find_leader(simulation, TARGET)];
        let mut connection = Connection::log_in(simulation, GATEWAYS[0], 1);
        connection.send_order(simulation, TARGET, 1);
        simulation.run_for(2 * MILLISECOND)?;

        simulation.start_fault(&create_kill(&leader));

        assert_eq!(count_reports(&connection.receive_messages(simulation, 89 * MILLISECOND)?), 1);
        Ok(())
    });
}

/// Names the messages that concern `TARGET` or a request.
pub(super) fn describe_messages(messages: &[ServerMessage]) -> Vec<String> {
    let name_request = |name, id: RequestId| {
        Some(format!("{name} {}", id.0.checked_sub(BASE_REQUEST_ID).unwrap_or(id.0)))
    };
    let describe = |message: &ServerMessage| match *message {
        ServerMessage::Report(report) => name_request("Report", report.kind.get_request_id()?),
        ServerMessage::Invalid { request_id, .. } => name_request("Invalid", request_id),
        ServerMessage::Refused { request_id, .. } => name_request("Refused", request_id),
        ServerMessage::ReplayComplete {
            partition: PartitionId(TARGET),
            last_report_number,
            ..
        } => Some(format!("ReplayComplete {last_report_number}")),
        ServerMessage::Logout { reason, .. } => Some(format!("{reason:?}")),
        _ => None,
    };
    messages.iter().filter_map(describe).collect()
}

pub(super) fn check_messages(actual: &[String], expected: &[&str]) -> Verdict {
    let violation = format!("the client received {actual:?}, expected {expected:?}");
    (actual == expected).then_some(()).ok_or(vec![violation])
}

/// Enters the orders with the ids up to `count` on a connection that then closes.
fn create_history(simulation: &mut Simulation, count: u64) -> Verdict {
    let mut connection = Connection::log_in(simulation, GATEWAYS[0], 1);
    connection.receive_messages(simulation, ROUND_TRIP)?;
    for id in 1..=count {
        connection.send_order(simulation, TARGET, id);
        connection.receive_messages(simulation, MILLISECOND / 2)?;
    }
    connection.close(simulation);
    simulation.run_for(ROUND_TRIP)
}

/// A new login sends a used and a new request id, and then the leader dies.
fn lose_an_attach(simulation: &mut Simulation, is_reply_lost: bool) -> Verdict {
    create_history(simulation, 1)?;
    let leader = [find_leader(simulation, TARGET)];
    let links =
        if is_reply_lost { list_links(&leader, &GATEWAYS) } else { list_links(&GATEWAYS, &leader) };
    simulation.start_fault(&Fault::Cut { links });
    let mut connection =
        Connection::log_in_at_id(simulation, GATEWAYS[0], 2, Some(BASE_REQUEST_ID + 2));
    (1..=2).for_each(|id| connection.send_order(simulation, TARGET, id));
    let messages = describe_messages(&connection.receive_messages(simulation, ROUND_TRIP)?);
    check_messages(&messages, &["Invalid 1"])?;

    simulation.start_fault(&create_kill(&leader));

    let messages = describe_messages(&connection.receive_messages(simulation, SECOND)?);
    check_messages(&messages, &["Report 1", "ReplayComplete 1", "Report 2"])
}

#[test]
fn enters_a_first_order_once_when_its_attach_or_the_answer_is_lost() {
    run_login_scenario(|simulation| lose_an_attach(simulation, false));
    run_login_scenario(|simulation| lose_an_attach(simulation, true));
}

#[test]
fn trades_in_a_new_partition_while_others_are_unavailable() {
    run_login_scenario(|simulation| {
        create_history(simulation, 1)?;
        let placement = simulation.plan.compute_placement();
        for partition in [0, 3] {
            let voters = &placement.get_voters(lotus_journal::GroupId(partition))[..2];
            simulation.start_fault(&create_kill(&[voters[0].get_index(), voters[1].get_index()]));
        }
        simulation.run_for(SECOND)?;

        let mut second = Connection::log_in(simulation, GATEWAYS[1], 2);
        let cancel = Action::Cancel { order_id: OrderId(1), side: Side::Sell };
        second.send_action(simulation, TARGET, 2, cancel);
        second.send_order(simulation, TARGET + 1, 3);

        let messages = second.receive_messages(simulation, SECOND)?;
        assert_eq!(count_reports(&messages), 3, "{messages:?}");
        assert_eq!(list_replay_ends(&messages)[6..], [0, 1, 0].map(Some));
        Ok(())
    });
}

/// During a replay of 16 round trips, a connection sends an order and then `cancel`.
fn cancel_during_a_replay(
    simulation: &mut Simulation,
    cancel: Action,
    has_failover: bool,
) -> Verdict {
    create_history(simulation, 2000)?;
    let links = list_links(&GATEWAYS, &Vec::from_iter(0..GATEWAYS[0]));
    simulation.start_fault(&Fault::Delay { links, delay: 20 * MILLISECOND });
    let mut connection = Connection::log_in(simulation, GATEWAYS[1], 2);
    let mut messages = connection.receive_messages(simulation, 60 * MILLISECOND)?;

    connection.send_order(simulation, TARGET, 2001);
    connection.send_action(simulation, TARGET, 2002, cancel);

    messages.extend(connection.receive_messages(simulation, 60 * MILLISECOND)?);
    assert_eq!(list_replay_ends(&messages)[usize::from(TARGET)], None);
    let is_cancel = |record: &&JournalRecord| matches!(record, JournalRecord::Request(applied) if applied.request.action == cancel);
    assert_eq!(count_records(simulation, is_cancel)[usize::from(TARGET)], 1);
    if has_failover {
        simulation.start_fault(&create_kill(&[find_leader(simulation, TARGET)]));
    }
    for _ in 0..2000 {
        messages.extend(connection.receive_messages(simulation, MILLISECOND)?);
    }
    let mut messages = describe_messages(&messages);
    messages.retain(|text| !(1..=2000).contains(&text.replace("Report ", "").parse().unwrap_or(0)));
    check_messages(&messages, &["Refused 2001", "ReplayComplete 2000", "Report 2002"])
}

fn check_cancel_during_a_replay(seed: u64, cancel: Action, has_failover: bool) {
    let extend_deadline = |venue: &mut VenueOptions| venue.order_deadline = Duration::from_secs(1);
    let violations = run_script_with_options(seed, extend_deadline, |simulation| {
        cancel_during_a_replay(simulation, cancel, has_failover)
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn applies_a_cancel_during_a_replay_and_reports_it_afterwards() {
    let cancel = Action::Cancel { order_id: OrderId(2001), side: Side::Sell };
    check_cancel_during_a_replay(0, cancel, false);
}

#[test]
fn applies_a_mass_cancel_during_a_replay_and_reports_it_afterwards() {
    let action = ProtectionAction::MassCancel { scope: CancelScope::Session, side: None };
    check_cancel_during_a_replay(1, Action::Protection(action), true);
}

#[test]
fn applies_a_kill_switch_during_a_replay_and_reports_it_afterwards() {
    let action = ProtectionAction::KillSwitch { is_engaged: true };
    check_cancel_during_a_replay(2, Action::Protection(action), false);
}

#[test]
fn refuses_an_order_that_waits_for_a_replay_only_for_a_mass_cancel_of_its_side() {
    let extend_deadline = |venue: &mut VenueOptions| {
        (venue.order_deadline, venue.cancel_deadline) =
            (Duration::from_secs(2), Duration::from_secs(2))
    };
    for (side, expected) in [
        (Some(Side::Buy), None),
        (Some(Side::Sell), Some("Refused 2001")),
        (None, Some("Refused 2001")),
    ] {
        let violations = run_script_with_options(0, extend_deadline, |simulation| {
            create_history(simulation, 2000)?;
            let links = list_links(&Vec::from_iter(0..GATEWAYS[0]), &GATEWAYS);
            simulation.start_fault(&Fault::Delay { links, delay: 20 * MILLISECOND });
            let mut connection = Connection::log_in(simulation, GATEWAYS[1], 2);
            connection.receive_messages(simulation, 60 * MILLISECOND)?;
            let scope = CancelScope::Session;

            connection.send_order(simulation, TARGET, 2001);
            let action = Action::Protection(ProtectionAction::MassCancel { scope, side });
            connection.send_action(simulation, TARGET, 2002, action);

            let mut messages = Vec::new();
            for _ in 0..50 {
                messages.extend(describe_messages(
                    &connection.receive_messages(simulation, MILLISECOND)?,
                ));
            }
            let refusal = messages.iter().find(|message| message.starts_with("Refused"));
            assert_eq!(refusal.map(String::as_str), expected);
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new());
    }
}

#[test]
fn repeats_a_kill_switch_that_a_failover_loses_during_a_replay() {
    for is_journaled in [false, true] {
        let extend_deadline =
            |venue: &mut VenueOptions| venue.cancel_deadline = Duration::from_secs(1);
        let violations = run_script_with_options(0, extend_deadline, |simulation| {
            create_history(simulation, 2000)?;
            let links = list_links(&Vec::from_iter(0..GATEWAYS[0]), &GATEWAYS);
            simulation.start_fault(&Fault::Delay { links, delay: 20 * MILLISECOND });
            let mut connection = Connection::log_in(simulation, GATEWAYS[1], 2);
            let mut messages = connection.receive_messages(simulation, 60 * MILLISECOND)?;
            let action = Action::Protection(ProtectionAction::KillSwitch { is_engaged: true });
            let is_kill_switch = |record: &&JournalRecord| matches!(record, JournalRecord::Request(applied) if applied.request.action == action);

            connection.send_action(simulation, TARGET, 2001, action);
            simulation.run_for(if is_journaled { 10 * MILLISECOND } else { 0 })?;
            simulation.start_fault(&create_kill(&[find_leader(simulation, TARGET)]));

            messages.extend(connection.receive_messages(simulation, 150 * MILLISECOND)?);
            assert_eq!(list_replay_ends(&messages)[usize::from(TARGET)], None);
            assert_eq!(count_records(simulation, is_kill_switch)[usize::from(TARGET)], 1);
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new());
    }
}

#[test]
fn repeats_a_lost_kill_switch_during_a_replay_after_reports_that_no_leader_resends() {
    for is_journaled in [false, true] {
        let shorten_ring = |venue: &mut VenueOptions| {
            (venue.cancel_deadline, venue.ring_capacity) = (Duration::from_secs(1), 16)
        };
        let violations = run_script_with_options(0, shorten_ring, |simulation| {
            create_history(simulation, 4000)?;
            let other = SessionId(simulation.plan.member_count as u32 + 1);
            let mut buyer = Connection::log_in_as(simulation, other, GATEWAYS[0], 1, Vec::new());
            buyer.receive_messages(simulation, 2 * ROUND_TRIP)?;
            let (nodes, leader) = (Vec::from_iter(0..GATEWAYS[0]), find_leader(simulation, TARGET));
            let links = list_links(&nodes, &GATEWAYS[1..]);
            simulation.start_fault(&Fault::Delay { links, delay: 20 * MILLISECOND });
            let mut connection = Connection::log_in(simulation, GATEWAYS[1], 2);
            let mut messages = connection.receive_messages(simulation, 60 * MILLISECOND)?;
            let action = Action::Protection(ProtectionAction::KillSwitch { is_engaged: true });
            let is_kill_switch = |record: &&JournalRecord| matches!(record, JournalRecord::Request(applied) if applied.request.action == action);

            simulation.start_fault(&Fault::Cut { links: vec![(leader, GATEWAYS[1])] });
            buyer.send_action(simulation, TARGET, 1, create_order(1, Side::Buy, 1000));
            simulation.run_for(10 * MILLISECOND)?;
            connection.send_action(simulation, TARGET, 4001, action);
            simulation.run_for(if is_journaled { 10 * MILLISECOND } else { 0 })?;
            simulation.start_fault(&create_kill(&[leader]));

            messages.extend(connection.receive_messages(simulation, 300 * MILLISECOND)?);
            assert_eq!(list_replay_ends(&messages)[usize::from(TARGET)], None);
            assert_eq!(count_records(simulation, is_kill_switch)[usize::from(TARGET)], 1);
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new());
    }
}

#[test]
fn takes_no_attach_reply_from_before_a_restart_of_the_attacher() {
    run_login_scenario(|simulation| {
        create_history(simulation, 1)?;
        let links = list_links(&Vec::from_iter(0..GATEWAYS[0]), &GATEWAYS);
        simulation.start_fault(&Fault::Delay { links, delay: 20 * MILLISECOND });
        let crash = Fault::CrashProcess { node: GATEWAYS[1], name: "attacher".to_owned() };
        simulation.start_fault(&crash);
        simulation.run_for(SECOND)?;
        let other = SessionId(simulation.plan.member_count as u32 + 1);
        Connection::log_in_as(simulation, other, GATEWAYS[1], 1, Vec::new());
        simulation.run_for(3 * MILLISECOND)?;
        simulation.start_fault(&crash);
        simulation.run_for(12 * MILLISECOND)?;

        let mut connection = Connection::log_in(simulation, GATEWAYS[1], 2);

        let messages = describe_messages(&connection.receive_messages(simulation, SECOND)?);
        check_messages(&messages, &["Report 1", "ReplayComplete 1"])
    });
}

#[test]
fn keeps_the_live_connection_when_a_login_claims_an_unknown_report() {
    run_login_scenario(|simulation| {
        let mut live = Connection::log_in(simulation, GATEWAYS[0], 1);
        live.send_order(simulation, 0, 1);
        live.receive_messages(simulation, ROUND_TRIP)?;

        for (id, gateway) in (2..).zip(GATEWAYS) {
            let positions = [0, TARGET].map(|partition| PartitionPosition {
                partition: PartitionId(partition),
                last_report_number: 1,
                is_urgent: true,
                generation_id: Default::default(),
            });
            let mut refused =
                Connection::log_in_with_positions(simulation, gateway, id, positions.into());
            refused.send_order(simulation, 1, 9);

            let messages = refused.receive_messages(simulation, 2 * ROUND_TRIP)?;
            check_messages(&describe_messages(&messages), &["InvalidReportNumber"])?;
            live.send_order(simulation, 1, id);
            let messages = live.receive_messages(simulation, ROUND_TRIP)?;
            check_messages(&describe_messages(&messages), &[&format!("Report {id}")])?;
        }
        Ok(())
    });
}

#[test]
fn keeps_the_live_connection_when_a_slow_leader_refuses_a_claim() {
    refuse_claim_slowly(GATEWAYS[0]);
}

#[test]
fn keeps_the_live_connection_at_another_gateway_when_a_slow_leader_refuses_a_claim() {
    refuse_claim_slowly(GATEWAYS[1]);
}

/// The node's connections go to its gateways in turn.
#[test]
fn keeps_the_live_connection_at_another_shard_when_an_overdue_leader_refuses_a_claim() {
    let add_shards = |plan: &mut Plan| {
        plan.thread_counts = vec![3];
        plan.venue.order_deadline = Duration::from_millis(10);
    };
    let violations = run_script_with_plan(0, add_shards, |simulation| {
        let mut live = Connection::log_in(simulation, GATEWAYS[0], 1);
        live.receive_messages(simulation, 10 * ROUND_TRIP)?;
        let links = list_links(&[find_leader(simulation, TARGET)], &GATEWAYS);
        simulation.start_fault(&Fault::Delay { links, delay: 50 * MILLISECOND });
        let position = PartitionPosition {
            partition: PartitionId(TARGET),
            last_report_number: 1,
            is_urgent: true,
            generation_id: Default::default(),
        };

        let mut refused =
            Connection::log_in_with_positions(simulation, GATEWAYS[0], 2, vec![position]);

        let messages = refused.receive_messages(simulation, SECOND)?;
        check_messages(&describe_messages(&messages), &["InvalidReportNumber"])?;
        check_messages(&describe_messages(&live.receive_messages(simulation, 0)?), &[])
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn accepts_a_login_within_three_heartbeat_intervals_although_the_leader_of_a_claim_is_paused() {
    let shorten_deadline =
        |venue: &mut VenueOptions| venue.order_deadline = Duration::from_millis(10);
    let violations = run_script_with_options(0, shorten_deadline, |simulation| {
        create_history(simulation, 1)?;
        let pause = Fault::Pause { nodes: vec![find_leader(simulation, TARGET)] };
        simulation.start_fault(&pause);
        let (partition, last_report_number) = (PartitionId(TARGET), 1);
        let position = PartitionPosition {
            partition,
            last_report_number,
            is_urgent: false,
            generation_id: Default::default(),
        };

        let mut connection =
            Connection::log_in_with_positions(simulation, GATEWAYS[1], 2, vec![position]);

        let messages = connection.receive_messages(simulation, 45 * MILLISECOND)?;
        assert!(
            matches!(messages.first(), Some(ServerMessage::LoginAccepted { .. })),
            "{messages:?}"
        );
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

/// Asserts that a connection at `GATEWAYS[0]` outlives a refused login at `gateway`.
/// In about one seed of ten, the delays have closed the stream, and it is still opening at that login.
fn refuse_claim_slowly(gateway: HostIndex) {
    run_login_seeds(24, |simulation| {
        let mut live = Connection::log_in(simulation, GATEWAYS[0], 1);
        for delay in [20, 40, 60].map(|delay_ms| delay_ms * MILLISECOND) {
            let links = list_links(&GATEWAYS, &Vec::from_iter(0..GATEWAYS[0]));
            simulation.start_fault(&Fault::Delay { links, delay });
            live.receive_messages(simulation, 10 * ROUND_TRIP)?;
        }

        let position = PartitionPosition {
            partition: PartitionId(TARGET),
            last_report_number: 1,
            is_urgent: true,
            generation_id: Default::default(),
        };
        let mut refused = Connection::log_in_with_positions(simulation, gateway, 2, vec![position]);

        let messages = refused.receive_messages(simulation, SECOND)?;
        check_messages(&describe_messages(&messages), &["InvalidReportNumber"])?;
        check_messages(&describe_messages(&live.receive_messages(simulation, 0)?), &[])
    });
}

#[test]
fn rejects_no_secret_that_was_added_during_a_pause_or_cut_of_the_gateway() {
    run_login_scenario(|simulation| {
        let (gateway, others) = (GATEWAYS[1], Vec::from_iter(0..GATEWAYS[1]));
        let is_rejected = |simulation: &mut Simulation, session| {
            let mut connection = Connection::log_in_as(simulation, session, gateway, 1, Vec::new());
            let messages = connection.receive_messages(simulation, 2 * MILLISECOND);
            connection.close(simulation);
            messages.map(|messages| describe_messages(&messages) == ["BadCredentials"])
        };
        let links = list_two_way_links(&[gateway], &others);
        let delay = Fault::Delay { links: links.clone(), delay: 5 * MILLISECOND };
        for (fault, id, duration) in [
            (Fault::Pause { nodes: vec![gateway] }, 5000, SECOND),
            (Fault::Cut { links }, 5001, SECOND),
            (Fault::Pause { nodes: vec![gateway] }, 5002, 250 * MILLISECOND),
        ] {
            simulation.start_fault(&delay);
            simulation.start_fault(&fault);
            let (session, hashes) = (SessionId(id), SecretHashes::compute(&SECRET));
            assert!(simulation.change_reference(
                0,
                ReferenceChange::AddLogin(session, FirmId(0), hashes, Default::default())
            ));
            simulation.run_for(duration)?;

            simulation.end_fault(&fault);

            for _ in 0..300 {
                assert!(!is_rejected(simulation, session)?, "after {fault:?}");
            }
            simulation.end_fault(&delay);
            simulation.run_for(SECOND)?;
            assert!(
                is_rejected(simulation, SessionId(6000))?,
                "an unknown session is not rejected"
            );
        }
        Ok(())
    });
}

#[test]
fn attaches_a_login_everywhere_although_it_ends_at_once() {
    run_login_scenario(|simulation| {
        // The second login waits for the batch interval.
        for serial in [1, 2] {
            let mut connection = Connection::log_in(simulation, GATEWAYS[0], serial);
            connection.receive_messages(simulation, 3 * MILLISECOND)?;
            connection.close(simulation);
        }
        simulation.run_for(SECOND)?;

        assert_eq!(count_attaches(simulation), [3; 9]);
        Ok(())
    });
}

#[test]
fn resends_a_full_window_of_cancels_within_the_budget_of_each_activation() {
    const CANCEL_COUNT: u64 = 8000;
    let raise_limits = |venue: &mut VenueOptions| {
        (venue.firm_window, venue.mailbox_capacity, venue.commit_window) = (4096, 8192, 8192);
        venue.cancel_deadline = Duration::from_secs(2);
    };
    let violations = run_script_with_options(0, raise_limits, |simulation| {
        let mut connection = Connection::log_in(simulation, GATEWAYS[0], 1);
        connection.receive_messages(simulation, ROUND_TRIP)?;
        let voters =
            simulation.plan.compute_placement().get_voters(lotus_journal::GroupId(TARGET)).to_vec();
        let pause = Fault::Pause { nodes: voters.iter().map(|node| node.get_index()).collect() };
        simulation.start_fault(&pause);
        let mut messages = Vec::new();
        for id in 1..=CANCEL_COUNT {
            let cancel = Action::Cancel { order_id: OrderId(id), side: Side::Sell };
            connection.send_action(simulation, TARGET, id, cancel);
            messages.extend(connection.receive_messages(simulation, MILLISECOND / 20)?);
        }

        simulation.end_fault(&pause);

        for _ in 0..2000 {
            messages.extend(connection.receive_messages(simulation, MILLISECOND)?);
        }
        let expected = Vec::from_iter((1..=CANCEL_COUNT).map(|id| format!("Report {id}")));
        let refusal =
            messages.iter().find(|message| matches!(message, ServerMessage::Refused { .. }));
        assert!(describe_messages(&messages) == expected, "the first refusal is {refusal:?}");
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn logs_out_a_superseded_connection_that_has_sent_no_request() {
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
fn voids_a_delayed_first_order_after_later_logins() {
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

#[test]
fn fences_a_first_order_that_is_in_flight_when_its_connection_closes() {
    run_login_scenario(close_with_a_first_order_in_flight);
}

#[test]
fn keeps_a_stale_login_out_of_the_partitions_that_a_later_one_has_not_used() {
    run_login_scenario(|simulation| {
        let mut current = Connection::log_in(simulation, GATEWAYS[1], 2);
        let messages = current.receive_messages(simulation, ROUND_TRIP)?;

        Connection::log_in(simulation, GATEWAYS[0], 1).send_order(simulation, TARGET, 1);

        check_replay_ends(simulation, &messages)
    });
}

/// No simulated client uses these.
pub(super) const ADDED_SESSION: SessionId = SessionId(900);
const ADDED_FIRM: FirmId = FirmId(9);

pub(super) fn add_session(simulation: &mut Simulation) -> Verdict {
    let login = ReferenceChange::AddLogin(
        ADDED_SESSION,
        ADDED_FIRM,
        SecretHashes::compute(&SECRET),
        Default::default(),
    );
    [ReferenceChange::AddFirm(ADDED_FIRM, "Added".into()), login].into_iter().try_for_each(
        |change| {
            assert!(simulation.change_reference(0, change));
            simulation.run_for(10 * ROUND_TRIP)
        },
    )
}

fn log_in_added_session(simulation: &mut Simulation) -> Connection {
    Connection::log_in_as(simulation, ADDED_SESSION, GATEWAYS[0], 1, Vec::new())
}

#[test]
fn accepts_no_order_with_a_secret_that_was_replaced_while_its_gateway_was_paused() {
    for is_connected in [false, true] {
        run_login_scenario(|simulation| {
            add_session(simulation)?;
            let connection = is_connected.then(|| log_in_added_session(simulation));
            simulation.run_for(5 * ROUND_TRIP)?;
            // This delays the merge of the records that the gateway misses.
            let node = &mut simulation.nodes[GATEWAYS[0]];
            node.occupy_job_queue(
                lotus_runtime::JobQueue::Rebuild(u16::MAX),
                simulation.now,
                10 * SECOND,
            );
            let pause = Fault::Pause { nodes: vec![GATEWAYS[0]] };
            simulation.start_fault(&pause);
            super::control_log::write_many_records(simulation, 4)?;
            let hashes = SecretHashes::compute(&lotus_types::Secret([3; 32]));
            assert!(
                simulation
                    .change_reference(0, ReferenceChange::SetSecret(ADDED_SESSION, Some(hashes)))
            );
            simulation.run_for(SECOND)?;
            let expected_attaches = count_session_attaches(simulation, ADDED_SESSION);

            simulation.end_fault(&pause);
            simulation.run_for(SECOND)?;
            let mut connection = connection.unwrap_or_else(|| log_in_added_session(simulation));
            connection.send_order(simulation, TARGET, 1);

            assert_eq!(count_reports(&connection.receive_messages(simulation, SECOND)?), 0);
            assert_eq!(count_session_attaches(simulation, ADDED_SESSION), expected_attaches);
            Ok(())
        });
    }
}

#[test]
fn cancels_orders_for_a_revocation_or_delisting_that_was_reversed_while_the_partition_waited() {
    use ReferenceChange::{DelistInstrument, ListInstrument, SetFirmRevoked, SetSecret};
    for case in 0..3 {
        let violations = run_script_with_options(
            0,
            |_| {},
            |simulation| {
                add_session(simulation)?;
                let placement = &simulation.layout.placement;
                let list_voters = |id| {
                    Vec::from_iter(
                        placement
                            .get_voters(lotus_journal::GroupId(id))
                            .iter()
                            .map(|node| node.get_index()),
                    )
                };
                let control_voters = list_voters(u16::MAX);
                let is_apart =
                    |id: &u16| list_voters(*id).iter().all(|node| !control_voters.contains(node));
                let partition = (0..PARTITION_COUNT).find(is_apart).unwrap();
                let pause = Fault::Pause { nodes: list_voters(partition) };
                let (symbol, firm) =
                    (simulation.plan.probe_symbols[usize::from(partition)], ADDED_FIRM);
                let instrument = lotus_types::Instrument {
                    symbol,
                    tick_size: lotus_types::Price(1),
                    lot_size: lotus_types::Quantity(1),
                };
                let cases = [
                    [
                        SetSecret(ADDED_SESSION, None),
                        SetSecret(
                            ADDED_SESSION,
                            Some(SecretHashes::compute(&lotus_types::Secret([9; 32]))),
                        ),
                    ],
                    [SetFirmRevoked(firm, true), SetFirmRevoked(firm, false)],
                    [DelistInstrument(symbol), ListInstrument(instrument)],
                ];

                let mut connection = log_in_added_session(simulation);
                connection.send_order(simulation, partition, 1);
                assert_eq!(
                    count_reports(&connection.receive_messages(simulation, 5 * ROUND_TRIP)?),
                    1
                );

                simulation.start_fault(&pause);
                for change in cases[case].clone() {
                    assert!(simulation.change_reference(GATEWAYS[0], change));
                    simulation.run_for(SECOND)?;
                }
                simulation.end_fault(&pause);
                simulation.run_for(3 * SECOND)?;

                let counts = count_records(simulation, |record| {
                    matches!(record, JournalRecord::Report(ADDED_SESSION, _))
                });
                assert_eq!(counts[usize::from(partition)], 2, "expected a cancel in case {case}");
                Ok(())
            },
        );
        assert_eq!(violations, Vec::<String>::new());
    }
}

fn create_position(partition: u16, last_report_number: u64) -> PartitionPosition {
    let (partition, generation_id) = (PartitionId(partition), Default::default());
    PartitionPosition { partition, last_report_number, is_urgent: false, generation_id }
}

#[test]
fn keeps_the_live_connection_when_a_login_repeats_a_partition_before_an_unknown_report() {
    run_login_seeds(1, |simulation| {
        let mut live = Connection::log_in(simulation, GATEWAYS[0], 1);
        live.send_order(simulation, 0, 1);
        live.receive_messages(simulation, ROUND_TRIP)?;
        let mut positions = vec![create_position(0, 1); PARTITION_COUNT.into()];
        positions.push(create_position(TARGET, 1));

        let mut refused = Connection::log_in_with_positions(simulation, GATEWAYS[0], 2, positions);

        let messages = refused.receive_messages(simulation, 2 * ROUND_TRIP)?;
        check_messages(&describe_messages(&messages), &["InvalidReportNumber"])?;
        live.send_order(simulation, 1, 2);
        let messages = live.receive_messages(simulation, ROUND_TRIP)?;
        check_messages(&describe_messages(&messages), &["Report 2"])
    });
}

#[test]
fn counts_a_login_with_a_position_once() {
    run_login_seeds(1, |simulation| {
        create_history(simulation, 1)?;
        for serial in 2..90 {
            let positions = vec![create_position(TARGET, 1)];
            let mut connection =
                Connection::log_in_with_positions(simulation, GATEWAYS[0], serial, positions);

            let messages = connection.receive_messages(simulation, ROUND_TRIP)?;

            let is_accepted = matches!(messages[..], [ServerMessage::LoginAccepted { .. }, ..]);
            assert!(is_accepted, "login {serial} got {messages:?}");
            connection.close(simulation);
        }
        Ok(())
    });
}

#[test]
fn accepts_no_login_epoch_that_only_the_gateways_own_clock_allows() {
    run_login_seeds(1, |simulation| {
        let offset = 30 * 86_400 * SECOND;
        simulation.start_fault(&Fault::StepClock { node: GATEWAYS[0], offset: offset as i64 });
        simulation.run_for(SECOND)?;

        let mut connection = Connection::log_in(simulation, GATEWAYS[0], offset / 1000);

        let messages = connection.receive_messages(simulation, 2 * ROUND_TRIP)?;
        check_messages(&describe_messages(&messages), &["Move"])
    });
}

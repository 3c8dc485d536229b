//! The order and feed ports of a running three-node cluster, on an in-memory network and disks.

use crate::chunks::{create_step, join_chunks, split_steps};
use crate::protocol::decode_output;
use crate::samples::{self, CREDENTIALS, INSTRUMENT, get_address};
use lotus_access::{FirmRecord, LoginRecord, ReferenceRecord, SecretHashes};
use lotus_journal::{
    Identity, MemoryFileSystem, SimulatedLogBackend, StoreOptions, create_store, open_store,
};
use lotus_node::{FeedServer, Node, NodeOptions};
use lotus_options::{RulesParser, VenueOptions};
use lotus_protocol::{ClientMessage, Message, ServerMessage};
use lotus_replication::ReplicaOptions;
use lotus_runtime::testing::Harness;
use lotus_runtime::{Socket, Waker};
use lotus_transport::{ClusterId, ClusterOptions, DetectorOptions, Placement, PlacementNode};
use lotus_types::{Action, FirmId, NodeId, OrderId, Request, RequestId, Secret, SessionId, Side};
use std::{path::Path, sync::Arc, time::Duration};

const NODE_COUNT: u16 = 3;
/// Address indexes: the peer ports, then the order ports, then the feed ports.
const FIRST_ORDER_PORT: u16 = NODE_COUNT;
const FIRST_FEED_PORT: u16 = 2 * NODE_COUNT;
pub const FIRST_ITCH_PORT: u16 = 200;
const TIMEOUT: Duration = Duration::from_secs(10);

// The low three bits of an operation select a port.
const RECONNECT: u8 = 1 << 3;
const ADVANCE_TIME: u8 = 1 << 4;

/// A member whose secret no seed contains.
const OTHER_MEMBER: (SessionId, FirmId, Secret) =
    (SessionId(2), FirmId(2), Secret(*b"a secret that is not in any seed"));

fn start_node(harness: &mut Harness, node: u16) -> Node {
    let index = harness.add_node();
    let identity = Identity { cluster_id: ClusterId([1; 16]), node_id: node };
    let (disk, directory) = (Arc::new(MemoryFileSystem::new()), Path::new("/data"));
    let nodes: Vec<_> =
        (0..NODE_COUNT).map(|zone| PlacementNode { zone, is_matching: true }).collect();
    let placement = Placement::new(&nodes, 1).unwrap();
    let groups = lotus_replication::list_founded_groups(&placement, NodeId(node));
    create_store(disk.clone(), directory, identity, &groups).unwrap();
    let mut store = open_store(disk, directory, identity, StoreOptions::for_simulation()).unwrap();
    let (mut backend, system) =
        (SimulatedLogBackend::new(store.get_log_device()), harness.get_system(index));
    harness.add_poller(index, move || {
        backend.submit_writes(system.get_time(), || Duration::ZERO);
        backend.poll_completions(system.get_time())
    });
    let list_addresses = |first| (first..first + NODE_COUNT).map(get_address).collect();
    let options = NodeOptions {
        site_secrets: vec![lotus_types::Secret([3; 32])],
        thread_count: 1,
        rules_parser: RulesParser::new(|_| Ok(Default::default())),
        archive_directory: None,
        cluster: ClusterOptions {
            node: NodeId(node),
            cluster_id: identity.cluster_id,
            secret: [2; 32],
            other_secrets: Vec::new(),
            random_seed: [node as u8; 32],
            addresses: list_addresses(0),
            placement,
            detector: DetectorOptions::default(),
        },
        control: lotus_placement::ControlOptions::default(),
        replica: ReplicaOptions::default(),
        // Small rings send replays to the log.
        venue: VenueOptions { ring_capacity: 8, ..VenueOptions::default() },
        fix_address: None,
        address_book: lotus_access::AddressBook {
            configured_nodes: (0..NODE_COUNT)
                .map(|node| lotus_access::MemberAddresses {
                    order_address: Some(get_address(FIRST_ORDER_PORT + node)),
                    itch_address: Some(get_address(FIRST_ITCH_PORT + node)),
                })
                .collect(),
            parse_description: |_| None,
        },
        mold: Default::default(),
        feed_addresses: list_addresses(FIRST_FEED_PORT),
        load_initial_records: std::rc::Rc::new(|| Ok(Some(create_records()))),
    };
    let root = harness.get_supervisor(index);
    let (node, link, _) = Node::start(&root, options, &mut store, std::task::Waker::noop().clone());
    let feed = FeedServer::start(&root, vec![link], node.get_shard_layout().clone());
    harness.add_poller(index, move || feed.poll_signal());
    node
}

fn create_records() -> Vec<ReferenceRecord> {
    let mut records = vec![INSTRUMENT.into(), ReferenceRecord::Settings(String::new())];
    for (session, firm, secret) in
        [(CREDENTIALS.session, FirmId(1), CREDENTIALS.secret), OTHER_MEMBER]
    {
        let (name, hashes) = (format!("Firm {firm}"), Some(SecretHashes::compute(&secret)));
        records.push(ReferenceRecord::Firm(firm, FirmRecord { name, ..FirmRecord::default() }));
        records.push(ReferenceRecord::Login(
            session,
            LoginRecord { firm, hashes, permissions: Default::default() },
        ));
    }
    records
}

/// Starts the nodes and waits until every gateway accepts orders.
pub fn start_cluster() -> (Harness, Vec<Node>) {
    let mut harness = Harness::new(1);
    let nodes: Vec<_> = (0..NODE_COUNT).map(|node| start_node(&mut harness, node)).collect();
    let is_open = |node: &Node| {
        let status = node.get_status([]);
        status.has_reference_data && status.gateway.unwrap().open_partition_count == 1
    };
    assert!(harness.run_until(TIMEOUT, || nodes.iter().all(is_open)), "the cluster did not start");
    nodes.iter().for_each(Node::update_feed);
    (harness, nodes)
}

/// Consumes the input of `socket`, which must be valid, and returns whether it has a report.
fn receive_report(socket: &Socket) -> bool {
    let mut messages = Vec::new();
    socket.read_with(|bytes| {
        messages = decode_output(bytes);
        bytes.len()
    });
    messages.iter().any(|message| matches!(message, ServerMessage::Report(_)))
}

/// Whatever one member sends, every response is well formed and another member can still trade.
/// Under libFuzzer, a panic that a supervisor would contain also fails. Returns whether the first
/// member got a report.
pub fn check_member_ports(input: &[u8]) -> bool {
    let (mut harness, _nodes) = start_cluster();
    let member_host = harness.add_node();
    let system = harness.get_system(member_host);
    let connect =
        |port| system.get_network().connect(get_address(FIRST_ORDER_PORT + port), Waker::noop());

    let mut sockets: Vec<_> = (0..2 * NODE_COUNT).map(connect).collect();
    let mut has_report = false;
    for (operation, payload) in split_steps(input) {
        let port = u16::from(operation & 7) % (2 * NODE_COUNT);
        let socket = &mut sockets[usize::from(port)];
        if operation & RECONNECT != 0 {
            *socket = connect(port);
        }
        // The node may have closed the connection.
        let _ = socket.write_with(|output| output.extend_from_slice(payload));
        if operation & ADVANCE_TIME != 0 {
            harness.advance(Duration::from_millis(2));
            sockets.iter().for_each(|socket| has_report |= receive_report(socket));
        }
    }

    let (session, _, secret) = OTHER_MEMBER;
    let protocol_version = lotus_protocol::PROTOCOL_VERSION;
    let action = Action::Cancel { order_id: OrderId(1), side: Side::Buy };
    let request = Request {
        request_id: RequestId(lotus_protocol::FIRST_REQUEST_ID_RANGE.start),
        symbol: INSTRUMENT.symbol,
        action,
    };
    let socket = connect(0);
    for message in [
        ClientMessage::Login {
            protocol_version,
            session,
            secret,
            login_epoch: 1,
            cancel_on_disconnect: true,
            is_auxiliary: false,
            skips_replay: false,
            site_token: Default::default(),
            disconnect_grace_period_ms: 0,
            next_request_id: Some(request.request_id),
            partitions: Vec::new(),
        },
        ClientMessage::Request { request, expiry: 0 },
    ] {
        socket.write_with(|output| message.encode(output)).unwrap();
        harness.advance(Duration::from_millis(2));
    }
    assert!(
        harness.run_until(TIMEOUT, || receive_report(&socket)),
        "the other member got no report"
    );
    has_report
}

/// Trades through one gateway, moves to another, and reads the feed.
pub fn create_seeds() -> Vec<Vec<u8>> {
    let create_steps = |port: u16, messages: Vec<ClientMessage>| {
        messages
            .into_iter()
            .map(move |message| create_step(port as u8 | ADVANCE_TIME, &message.encode_frame()))
    };
    let create_seed = |node| {
        let steps = create_steps(node, samples::list_order_requests())
            .chain(create_steps((node + 1) % NODE_COUNT, vec![samples::create_login(2)]))
            .chain(create_steps(NODE_COUNT + node, samples::list_feed_requests()));
        join_chunks(&steps.collect::<Vec<_>>())
    };
    (0..NODE_COUNT).map(create_seed).collect()
}

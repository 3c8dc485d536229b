//! Shards that reach the links of their node through mirrors.

use crate::fixture::{
    Event, Fixture, POISON_FRAME, Recorder, create_placement, get_address, milliseconds,
};
use lotus_transport::{GroupId, LinkDown, PeerHandler, Peers, Service};
use lotus_types::NodeId;
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

struct Shard {
    /// The index in the harness.
    index: usize,
    peers: Peers,
    application: Rc<Recorder>,
}

impl Shard {
    fn send(&self, to: u16, frame: &[u8]) -> Result<(), LinkDown> {
        self.peers.send(NodeId(to), Service::Application, |output| output.extend_from_slice(frame))
    }
}

/// Starts three nodes. Node 0 has the shards 1 and 2, and a frame's first byte selects them.
fn start_shards() -> (Fixture, [Shard; 2]) {
    let mut fixture = Fixture::start_connected(3);
    let source = fixture.get_peers(0).clone();
    source.set_frame_router(|_, frame| if frame == POISON_FRAME { 2 } else { frame[0].into() });
    let shards = [1, 2].map(|shard_index| {
        let index = fixture.harness.add_node();
        let peers = source.create_mirror(shard_index).start(&fixture.harness.get_supervisor(index));
        Shard { index, application: Recorder::register(&peers, Service::Application), peers }
    });
    fixture.advance(milliseconds(1));
    (0..3).for_each(|node| drop(fixture.take_events(node, Service::Application)));
    (fixture, shards)
}

/// Keeps the links of node 0 busy for `duration`, with frames for shard 1.
fn send_traffic(fixture: &mut Fixture, duration: Duration) {
    for _ in 0..duration.as_micros() / 250 {
        (1..3).for_each(|node| _ = fixture.send(node, 0, Service::Replication, &[2]));
        fixture.advance(Duration::from_micros(250));
    }
}

#[test]
fn delivers_frames_in_order_to_the_shards_that_the_router_selects() {
    let (mut fixture, [first, second]) = start_shards();

    for frame in [[1], [2], [4], [7]] {
        assert!(fixture.send(1, 0, Service::Application, &frame));
    }
    fixture.advance(milliseconds(1));
    first.send(0, &[5]).unwrap();
    second.send(2, &[9]).unwrap();
    second.peers.send(NodeId(2), Service::Bulk, |output| output.push(8)).unwrap();
    fixture.advance(milliseconds(1));

    let create_frame = |from, byte| Event::Frame(from, vec![byte]);
    let expected = |byte| [create_frame(1, byte), create_frame(1, 7), create_frame(0, 5)];
    assert_eq!(fixture.take_events(0, Service::Application), expected(1));
    assert_eq!(first.application.events.take(), expected(2)[..2]);
    assert_eq!(second.application.events.take(), expected(4));
    assert_eq!(fixture.take_events(2, Service::Application), [create_frame(0, 9)]);
    assert_eq!(fixture.take_events(2, Service::Bulk).last(), Some(&create_frame(0, 8)));
}

#[test]
fn announces_a_link_before_its_frames_and_drops_frames_for_the_previous_one() {
    let (mut fixture, [shard, _]) = start_shards();
    fixture.harness.set_paused(shard.index, true);
    fixture.send(1, 0, Service::Application, &[2, 1]);
    fixture.advance(milliseconds(1));
    fixture.restart_node(1);
    fixture.wait_until(milliseconds(100), |fixture| fixture.are_linked(0, 1));
    fixture.send(1, 0, Service::Application, &[2, 2]);
    fixture.advance(milliseconds(1));

    shard.send(1, b"for the old link").unwrap();
    fixture.harness.set_paused(shard.index, false);
    fixture.advance(milliseconds(1));

    let expected = [
        Event::Frame(1, vec![2, 1]),
        Event::LinkChange(1, None),
        Event::LinkChange(1, fixture.get_link(0, 1)),
        Event::Frame(1, vec![2, 2]),
    ];
    assert_eq!(shard.application.events.take(), expected);
    assert_eq!(fixture.take_frames(1, Service::Application), Vec::<Vec<u8>>::new());
}

/// Records the leader of group 0 at each frame.
struct LeaderRecorder(Peers, RefCell<Vec<Option<(NodeId, u64)>>>);

impl PeerHandler for LeaderRecorder {
    fn handle_frame(&self, _: NodeId, _: &[u8]) {
        self.1.borrow_mut().push(self.0.get_leader(GroupId(0)));
    }

    fn handle_link_change(&self, _: NodeId) {}
}

#[test]
fn passes_each_claim_on_before_the_frames_that_follow_it() {
    let (mut fixture, [first, second]) = start_shards();
    let recorders = [&second.peers, fixture.get_peers(1)].map(|peers| {
        let recorder = Rc::new(LeaderRecorder(peers.clone(), RefCell::default()));
        peers.register(Service::Application, recorder.clone());
        recorder
    });

    for term in [Some(3), None, Some(4)] {
        first.peers.set_leadership(GroupId(0), term);
        assert_eq!(first.peers.get_claimed_term(NodeId(0), GroupId(0)), term);
        (0..2).for_each(|node| first.send(node, &[4]).unwrap());
    }
    fixture.advance(milliseconds(1));

    for recorder in recorders {
        assert_eq!(recorder.1.take(), [Some((NodeId(0), 3)), None, Some((NodeId(0), 4))]);
    }
}

#[test]
fn follows_the_suspicions_clocks_placement_and_stop_of_its_source() {
    let (mut fixture, [shard, _]) = start_shards();
    let (source, remote_time) = (fixture.get_peers(0).clone(), fixture.get_peers(1).get_time());
    assert_eq!(
        shard.peers.convert_time(NodeId(1), remote_time),
        source.convert_time(NodeId(1), remote_time)
    );
    assert_eq!(shard.peers.list_wall_times(), source.list_wall_times());
    for _ in 0..100 {
        fixture.advance(milliseconds(1));
        assert!(shard.peers.estimate_overdue_time(NodeId(1)) > shard.peers.get_time());
    }

    fixture.harness.set_paused(2, true);
    fixture.wait_until(milliseconds(100), |fixture| fixture.is_suspected(0, 2));
    assert_eq!(shard.peers.get_suspicion_time(NodeId(2)), source.get_suspicion_time(NodeId(2)));
    assert_eq!(shard.peers.describe_suspicion(NodeId(2)), source.describe_suspicion(NodeId(2)));
    assert!(!shard.peers.should_move_clients());

    source.set_placement(create_placement(4, 12), |node| get_address(node.0));
    source.prepare_to_stop();
    fixture.harness.run_until_idle();
    assert_eq!(shard.peers.get_placement(), source.get_placement());
    assert!(shard.peers.should_move_clients());
}

#[test]
fn withdraws_only_the_claims_of_a_stalled_shard_until_it_runs_again() {
    for (is_busy, timeout_ms) in [(true, 8), (false, 100)] {
        let (mut fixture, shards) = start_shards();
        let advance = |fixture: &mut Fixture, duration_ms| match is_busy {
            true => send_traffic(fixture, milliseconds(duration_ms)),
            false => fixture.advance(milliseconds(duration_ms)),
        };
        let list_claims = |fixture: &Fixture| {
            let peers = fixture.get_peers(1);
            [0, 1]
                .map(GroupId)
                .map(|id| (peers.get_claimed_term(NodeId(0), id), peers.can_publish(NodeId(0), id)))
        };
        for (shard, group) in shards.iter().zip([0, 1].map(GroupId)) {
            shard.peers.set_leadership(group, Some(7));
            shard.peers.set_published_groups([group].into_iter());
        }
        advance(&mut fixture, 50);

        fixture.harness.set_paused(shards[0].index, true);
        advance(&mut fixture, timeout_ms / 2);
        assert_eq!(list_claims(&fixture), [(Some(7), true); 2], "is_busy: {is_busy}");
        advance(&mut fixture, timeout_ms / 2);
        assert_eq!(
            list_claims(&fixture).map(|claim| claim.0),
            [None, Some(7)],
            "is_busy: {is_busy}"
        );
        advance(&mut fixture, 30);
        assert_eq!(list_claims(&fixture), [(None, false), (Some(7), true)], "is_busy: {is_busy}");

        fixture.harness.set_paused(shards[0].index, false);
        advance(&mut fixture, 50);
        assert_eq!(list_claims(&fixture), [(Some(7), true); 2], "is_busy: {is_busy}");
    }
}

#[test]
fn tolerates_a_shards_short_stalls_after_one_that_an_election_could_not_shorten() {
    let (mut fixture, [shard, _]) = start_shards();
    shard.peers.set_leadership(GroupId(0), Some(7));

    let claims = [8, 8, 13].map(|duration_ms| {
        send_traffic(&mut fixture, milliseconds(50));
        fixture.harness.set_paused(shard.index, true);
        send_traffic(&mut fixture, milliseconds(duration_ms));
        fixture.harness.set_paused(shard.index, false);
        fixture.get_peers(1).get_claimed_term(NodeId(0), GroupId(0))
    });

    assert_eq!(claims, [None, Some(7), None]);
}

#[test]
fn withdraws_no_claim_and_suspects_nobody_after_a_stall_of_the_whole_host() {
    let (mut fixture, [shard, _]) = start_shards();
    shard.peers.set_leadership(GroupId(0), Some(7));
    send_traffic(&mut fixture, milliseconds(50));

    (0..5).for_each(|index| fixture.harness.set_paused(index, true));
    fixture.advance(milliseconds(100));
    (0..5).for_each(|index| fixture.harness.set_paused(index, false));

    for _ in 0..40 {
        send_traffic(&mut fixture, Duration::from_micros(250));
        assert_eq!(fixture.get_peers(0).get_claimed_term(NodeId(0), GroupId(0)), Some(7));
        assert!(!shard.peers.is_isolated());
    }
    assert!(shard.peers.get_last_pause().is_some());
}

#[test]
fn suspects_every_node_while_the_source_is_stalled() {
    let (mut fixture, [shard, _]) = start_shards();

    fixture.harness.set_paused(0, true);
    fixture.wait_until(milliseconds(100), |_| shard.peers.should_move_clients());
    assert!((1..3).all(|node| shard.peers.is_suspected(NodeId(node))));
    assert_eq!(shard.peers.find_absence_end_time(), None);

    fixture.harness.set_paused(0, false);
    fixture.wait_until(milliseconds(100), |_| !shard.peers.should_move_clients());
}

/// Requires that `cause` ends the link between nodes 0 and 1 for both and for shard 1.
fn assert_resets_link(cause: impl FnOnce(&mut Fixture, &Shard)) {
    let (mut fixture, [shard, _]) = start_shards();
    let old_links = [fixture.get_link(0, 1), fixture.get_link(1, 0)];

    cause(&mut fixture, &shard);

    fixture.advance(milliseconds(100));
    assert!(fixture.are_linked(0, 1));
    assert_ne!(fixture.get_link(0, 1), old_links[0]);
    assert_ne!(fixture.get_link(1, 0), old_links[1]);
    let last_event = shard.application.events.take().pop();
    assert_eq!(last_event, Some(Event::LinkChange(1, fixture.get_link(0, 1))));
}

#[test]
fn resets_the_link_at_both_ends_if_a_shards_handler_panics() {
    assert_resets_link(|fixture, _| {
        assert!(fixture.send(1, 0, Service::Application, POISON_FRAME))
    });
}

#[test]
fn resets_the_link_at_both_ends_if_a_shards_input_overflows() {
    assert_resets_link(|fixture, shard| {
        fixture.harness.set_paused(shard.index, true);
        for _ in 0..34 {
            fixture.send(1, 0, Service::Application, &vec![2; 1 << 20]);
            fixture.advance(milliseconds(1));
        }
        fixture.advance(milliseconds(100));
        fixture.harness.set_paused(shard.index, false);
    });
}

#[test]
fn resets_the_link_at_both_ends_if_a_shards_output_overflows() {
    assert_resets_link(|_, shard| {
        let results = Vec::from_iter((0..34).map(|_| shard.send(1, &vec![1; 1 << 20])));
        assert_eq!(results[31..], [Ok(()), Err(LinkDown), Err(LinkDown)]);
    });
}

#[test]
fn reports_the_congestion_of_a_link_and_its_end() {
    let (mut fixture, [shard, other]) = start_shards();
    fixture.harness.set_blocked(0, 1, true);
    let version = other.peers.get_view_version();

    (0..10).for_each(|_| shard.send(1, &vec![1; 1 << 20]).unwrap());
    fixture.advance(milliseconds(1));

    assert!(shard.peers.is_congested(NodeId(1)) && other.peers.is_congested(NodeId(1)));
    assert!(!shard.peers.is_congested(NodeId(2)));
    assert_ne!(other.peers.get_view_version(), version);
    fixture.harness.set_blocked(0, 1, false);
    fixture.wait_until(milliseconds(20), |_| shard.peers.get_output_length(NodeId(1)) < 16 << 10);
}

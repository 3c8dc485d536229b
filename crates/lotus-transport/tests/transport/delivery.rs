//! Frame order, bounds, link changes, loopback and clock conversion.

use crate::fixture::{Event, Fixture, LATENCY, POISON_FRAME, milliseconds};
use lotus_runtime::SLICE_REDUCTIONS;
use lotus_transport::Service;
use lotus_transport::wire::MAX_FRAME_LENGTH;
use lotus_types::NodeId;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::Duration;

#[test]
fn delivers_frames_in_order_up_to_the_maximum_length() {
    let mut fixture = Fixture::start_connected(2);
    let frames = [vec![], vec![1; MAX_FRAME_LENGTH], vec![2; 3], vec![3; 300_000]];
    for (to, service) in [(1, Service::Application), (1, Service::Bulk), (0, Service::Application)]
    {
        assert!(frames.iter().all(|frame| fixture.send(0, to, service, frame)));
        fixture.advance(milliseconds(20));
        assert!(fixture.take_frames(to, service) == frames, "{service:?} to {to}");
    }
}

#[test]
fn yields_between_the_frames_of_a_backlog_and_keeps_their_order() {
    let mut fixture = Fixture::start_connected(2);
    let frames = Vec::from_iter((0..20 * SLICE_REDUCTIONS).map(u64::to_le_bytes));
    for (to, service) in [(1, Service::Application), (1, Service::Bulk), (0, Service::Application)]
    {
        assert!(frames.iter().all(|frame| fixture.send(0, to, service, frame)));
        fixture.advance(milliseconds(20));
        assert!(fixture.take_frames(to, service) == frames, "{service:?} to {to}");
        let (name, reduction_count) =
            fixture.harness.get_runtime(to.into()).get_longest_activation();
        assert_eq!(reduction_count, SLICE_REDUCTIONS, "{name}");
    }
}

#[test]
fn announces_a_link_before_frames_that_were_sent_as_it_came_up() {
    for (from, to) in [(0, 1), (1, 0)] {
        let mut fixture = Fixture::start(2, |_| {});
        assert!(!fixture.send(from, to, Service::Application, b"early"));
        fixture.wait_until(milliseconds(1), |fixture| fixture.get_link(from, to).is_some());

        for service in [Service::Application, Service::Bulk] {
            assert!(fixture.send(from, to, service, b"first"));
        }
        fixture.advance(milliseconds(1));

        let expected = [
            Event::LinkChange(to, fixture.get_link(to, to)),
            Event::LinkChange(from, fixture.get_link(to, from)),
            Event::Frame(from, b"first".to_vec()),
        ];
        assert_eq!(fixture.take_events(to, Service::Application), expected);
        assert_eq!(fixture.take_events(to, Service::Bulk), expected);
    }
}

#[test]
fn delivers_a_local_frame_later_in_the_same_turn() {
    let mut fixture = Fixture::start_connected(1);

    assert!(fixture.send(0, 0, Service::Application, b"local"));

    assert!(fixture.take_frames(0, Service::Application).is_empty());
    fixture.harness.run_until_idle();
    assert_eq!(fixture.take_frames(0, Service::Application), [b"local"]);
    assert!(!fixture.get_peers(0).is_isolated());
}

#[test]
fn resets_the_link_when_its_output_overflows() {
    for (to, service) in [(1, Service::Application), (1, Service::Bulk), (0, Service::Application)]
    {
        let mut fixture = Fixture::start_connected(2);
        let old_link = fixture.get_link(0, to);
        let frame = vec![0; 1 << 20];

        let sent_count = (0..100).take_while(|_| fixture.send(0, to, service, &frame)).count();

        assert_eq!(sent_count, 32);
        assert_eq!(fixture.get_link(0, to), None);
        assert!(!fixture.send(0, to, service, b"after the gap"));
        fixture.advance(milliseconds(50));
        assert!(fixture.get_link(0, to) > old_link);
        fixture.assert_delivery(0, to);
    }
}

#[test]
fn resets_the_link_without_repeating_frames_when_a_handler_panics() {
    for (to, service) in [(1, Service::Application), (1, Service::Bulk), (0, Service::Application)]
    {
        let mut fixture = Fixture::start_connected(2);
        let old_link = fixture.get_link(0, to);

        for frame in [b"before", POISON_FRAME, b"after"] {
            fixture.send(0, to, service, frame);
        }
        fixture.advance(milliseconds(50));

        assert_eq!(fixture.take_frames(to, service), [b"before"]);
        assert!(fixture.get_link(0, to) > old_link);
        fixture.assert_delivery(0, to);
    }
}

#[test]
fn never_delivers_the_partial_frame_of_a_sender_that_panics() {
    for to in [0, 1] {
        let mut fixture = Fixture::start_connected(2);
        let write_partial_frame = |output: &mut Vec<u8>| {
            output.push(1);
            panic!("planted fault");
        };
        let send =
            || fixture.get_peers(0).send(NodeId(to), Service::Application, write_partial_frame);

        assert!(catch_unwind(AssertUnwindSafe(send)).is_err());

        fixture.advance(milliseconds(1));
        fixture.assert_delivery(0, to);
    }
}

#[test]
fn reconnects_within_50_ms_after_either_end_restarts() {
    for (restarted, other) in [(0, 1), (1, 0)] {
        let mut fixture = Fixture::start_connected(2);
        let old_status = fixture.get_link_status(other, restarted);
        fixture.take_events(other, Service::Application);
        fixture.harness.crash_node(restarted.into());
        fixture.advance(milliseconds(3_003));

        fixture.restart_node(restarted);

        fixture.wait_until(milliseconds(50), Fixture::is_fully_connected);
        let link = fixture.get_link(other, restarted);
        let expected = [Event::LinkChange(restarted, None), Event::LinkChange(restarted, link)];
        assert_eq!(fixture.take_events(other, Service::Application), expected);
        assert_ne!(fixture.get_link_status(other, restarted).incarnation, old_status.incarnation);
        fixture.assert_delivery(0, 1);
    }
}

#[test]
fn connects_over_a_network_that_is_slower_than_the_timeout_floor() {
    let mut fixture = Fixture::start(3, |_| {});
    fixture.harness.set_latency(milliseconds(100));

    fixture.wait_until(Duration::from_secs(3), Fixture::is_fully_connected);
    fixture.advance(Duration::from_secs(5));

    assert_eq!(fixture.get_suspicion_counts(), [0, 0, 0]);
    assert_eq!(fixture.get_peers(0).get_round_trip(NodeId(1)), Some(milliseconds(200)));
}

#[track_caller]
fn assert_conversion_is_accurate(fixture: &Fixture, node: u16, other: u16) {
    let [local, remote] = [node, other].map(|n| fixture.harness.get_system(n.into()).get_time());
    let converted = fixture.get_peers(node).convert_time(NodeId(other), remote);
    assert!(converted <= local, "converted {converted:?} is after {local:?}");
    assert!(local - converted <= Duration::from_micros(100), "early by {:?}", local - converted);
}

#[test]
fn converts_time_accurately_from_the_start_of_a_link_whichever_handshake_step_was_slow() {
    for (paused, step_count) in (0..2).flat_map(|node| (0..7).map(move |count| (node, count))) {
        let mut fixture = Fixture::start(2, |_| {});
        fixture.advance(LATENCY * step_count);
        fixture.harness.set_paused(paused, true);
        fixture.advance(milliseconds(25));
        fixture.harness.set_paused(paused, false);

        fixture.wait_until(milliseconds(2), Fixture::is_fully_connected);

        assert_conversion_is_accurate(&fixture, 0, 1);
        assert_conversion_is_accurate(&fixture, 1, 0);
    }
}

#[test]
fn converts_time_accurately_across_a_pause_and_queueing_delay() {
    let mut fixture = Fixture::start_connected(2);
    fixture.harness.set_paused(1, true);
    fixture.advance(milliseconds(100));
    fixture.harness.set_paused(1, false);
    fixture.harness.set_latency(milliseconds(3));

    for _ in 0..40 {
        fixture.advance(milliseconds(1));
        assert_conversion_is_accurate(&fixture, 0, 1);
        assert_conversion_is_accurate(&fixture, 1, 0);
    }
}

#[test]
fn frees_handlers_that_hold_the_peers_handle_when_the_node_stops() {
    let fixture = Fixture::start_connected(2);
    let handler = Rc::downgrade(&fixture.nodes[0].application);

    drop(fixture);

    assert!(handler.upgrade().is_none());
}

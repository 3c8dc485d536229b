//! Links that run through a third node.

use crate::fixture::{Fixture, milliseconds};
use lotus_runtime::testing::PathFaults;
use lotus_transport::Service;
use lotus_types::NodeId;
use std::time::Duration;

fn get_relay(fixture: &Fixture, first: u16, second: u16) -> Option<u16> {
    let relay = fixture.get_link_status(first, second).relay;
    assert_eq!(fixture.get_link_status(second, first).relay, relay);
    relay.map(|NodeId(node)| node)
}

/// Returns a cluster in which the link between nodes 0 and 1 is cut and relayed.
fn start_relayed(node_count: u16) -> Fixture {
    let mut fixture = Fixture::start_connected(node_count);
    fixture.set_cut(0, 1, true);
    fixture.advance(milliseconds(110));
    assert!(fixture.is_fully_connected() && get_relay(&fixture, 0, 1).is_some());
    fixture
}

#[test]
fn relays_within_110_ms_and_suspects_once_after_each_single_link_cut() {
    for (first, second, third) in [(0, 1, 2), (1, 0, 2), (0, 2, 1), (2, 0, 1), (1, 2, 0), (2, 1, 0)]
    {
        for is_two_way in [false, true] {
            let mut fixture = Fixture::start_connected(3);
            fixture.harness.set_blocked(first.into(), second.into(), true);
            fixture.harness.set_blocked(second.into(), first.into(), is_two_way);
            fixture.send(first, second, Service::Application, b"held");

            fixture.advance(milliseconds(110));

            assert!(fixture.is_fully_connected(), "{first} to {second}, two-way {is_two_way}");
            fixture.advance(Duration::from_secs(7));
            assert_eq!(get_relay(&fixture, first, second), Some(third));
            assert_eq!(fixture.get_link_status(first, second).link_count, 2);
            assert_eq!(fixture.get_suspicion_counts().iter().sum::<u64>(), 2);
            fixture.set_cut(first, second, false);
            fixture.assert_delivery(first, second);
        }
    }
}

#[test]
fn returns_to_the_direct_link_without_suspicion_after_the_cut_heals() {
    let mut fixture = start_relayed(3);

    fixture.set_cut(0, 1, false);

    fixture.advance(milliseconds(4_900));
    assert_eq!(get_relay(&fixture, 0, 1), Some(2));
    fixture.advance(milliseconds(700));
    assert_eq!(get_relay(&fixture, 0, 1), None);
    fixture.advance(Duration::from_secs(3));
    assert_eq!(fixture.get_suspicion_counts(), [1, 1, 0]);
    fixture.assert_delivery(0, 1);
}

#[test]
fn causes_no_suspicion_when_the_switch_to_the_direct_link_arrives_late() {
    let mut fixture = start_relayed(3);
    let (dialer, relayed_link) = (fixture.get_peers(0).clone(), fixture.get_link(0, 1));
    fixture.set_cut(0, 1, false);
    let has_switched = || dialer.get_link(NodeId(1)) != relayed_link;
    assert!(fixture.harness.run_until(Duration::from_secs(6), has_switched));

    fixture.harness.set_blocked(0, 1, true);
    fixture.advance(milliseconds(10));
    fixture.harness.set_blocked(0, 1, false);
    fixture.advance(milliseconds(10));

    assert_eq!(get_relay(&fixture, 0, 1), None);
    assert_eq!(fixture.get_suspicion_counts(), [1, 1, 0]);
}

#[test]
fn keeps_the_relayed_link_while_the_direct_path_is_intermittent() {
    let mut fixture = start_relayed(3);
    let link = fixture.get_link(0, 1);

    for _ in 0..8 {
        fixture.set_cut(0, 1, false);
        fixture.advance(Duration::from_secs(3));
        fixture.set_cut(0, 1, true);
        fixture.advance(milliseconds(100));
    }

    assert_eq!(fixture.get_link(0, 1), link);
}

#[test]
fn uses_a_healed_direct_path_at_once_when_the_relay_fails() {
    let mut fixture = start_relayed(3);
    fixture.set_cut(0, 1, false);
    fixture.advance(Duration::from_secs(1));

    fixture.harness.crash_node(2);
    fixture.advance(milliseconds(1));

    assert!(fixture.are_linked(0, 1));
    assert_eq!(get_relay(&fixture, 0, 1), None);
}

#[test]
fn moves_to_another_relay_when_the_first_is_paused() {
    let mut fixture = start_relayed(4);
    let first_relay = get_relay(&fixture, 0, 1).unwrap();

    fixture.harness.set_paused(first_relay.into(), true);
    fixture.advance(milliseconds(110));

    assert_eq!(get_relay(&fixture, 0, 1), Some(5 - first_relay));
    fixture.assert_delivery(0, 1);
}

#[test]
fn relays_more_data_than_the_relay_buffers() {
    let mut fixture = start_relayed(3);
    let frames: Vec<_> = (0..20).map(|byte| vec![byte; 1 << 20]).collect();

    assert!(frames.iter().all(|frame| fixture.send(0, 1, Service::Bulk, frame)));
    fixture.harness.set_paused(1, true);
    fixture.advance(milliseconds(20));
    assert!(fixture.get_peers(0).get_bulk_output_length(NodeId(1)) > 16 << 20);
    fixture.harness.set_paused(1, false);
    fixture.advance(milliseconds(20));

    assert!(fixture.take_frames(1, Service::Bulk) == frames);
}

#[test]
fn connects_directly_to_a_restarted_node_that_others_reach_first() {
    for down_time in (100..140).step_by(10).map(milliseconds) {
        let mut fixture = Fixture::start_connected(4);
        fixture.harness.crash_node(1);
        fixture.advance(down_time);

        fixture.restart_node(1);

        fixture.wait_until(milliseconds(25), Fixture::is_fully_connected);
        assert_eq!(get_relay(&fixture, 0, 1), None);
    }
}

#[test]
fn never_lets_a_connection_that_a_cut_held_replace_a_newer_link() {
    // Each iteration cuts the first handshake at a later step, up to its final message.
    for elapsed_us in (0..250).step_by(25) {
        let mut fixture = Fixture::start(3, |_| {});
        fixture.advance(Duration::from_micros(elapsed_us));
        fixture.harness.set_blocked(0, 1, true);
        fixture.advance(milliseconds(200));
        assert_eq!(get_relay(&fixture, 0, 1), Some(2));
        let links = (fixture.get_link(0, 1), fixture.get_link(1, 0));

        fixture.harness.set_blocked(0, 1, false);
        fixture.advance(milliseconds(200));

        assert_eq!((fixture.get_link(0, 1), fixture.get_link(1, 0)), links, "at {elapsed_us} us");
    }
}

#[test]
fn relays_while_the_direct_path_drops_large_packets() {
    for max_length in [1400, 8900] {
        let mut fixture = Fixture::start_connected(3);
        let faults = PathFaults { max_segment_length: Some(max_length), ..PathFaults::default() };
        fixture.harness.set_path_faults(0, 1, faults);
        fixture.send(0, 1, Service::Application, &[0; 9000]);

        for duration in [milliseconds(150), Duration::from_secs(12)] {
            fixture.advance(duration);
            assert_eq!(get_relay(&fixture, 0, 1), Some(2));
            assert_eq!(fixture.get_link_status(0, 1).link_count, 2);
        }

        fixture.harness.set_path_faults(0, 1, PathFaults::default());
        fixture.advance(Duration::from_secs(8));
        assert_eq!(get_relay(&fixture, 0, 1), None);
    }
}

fn set_delay(fixture: &mut Fixture, first: usize, second: usize, delay: Duration) {
    fixture.harness.set_path_faults(first, second, PathFaults { delay, ..PathFaults::default() });
}

#[test]
fn relays_while_the_direct_path_is_too_slow_for_orders() {
    for delay in [3, 25].map(milliseconds) {
        let mut fixture = Fixture::start_connected(3);
        set_delay(&mut fixture, 0, 1, delay);
        fixture.advance(milliseconds(1500));
        assert_eq!(get_relay(&fixture, 0, 1), Some(2), "{delay:?}");
        fixture.assert_delivery(0, 1);

        // A path that is fast for less than 5 s at a time does not take the link back.
        for delay in [delay, Duration::ZERO].repeat(3) {
            set_delay(&mut fixture, 0, 1, delay);
            fixture.advance(Duration::from_secs(3));
        }
        assert_eq!(fixture.get_link_status(0, 1).link_count, 2);

        fixture.advance(Duration::from_secs(3));
        assert_eq!(get_relay(&fixture, 0, 1), None);
        assert_eq!(fixture.get_suspicion_counts(), [0; 3]);
    }
}

#[test]
fn reports_a_direct_fallback_only_while_its_round_trip_is_below_order_deadline() {
    let mut fixture =
        Fixture::start(3, |options| options.detector.order_deadline = milliseconds(10));
    fixture.wait_until(milliseconds(400), Fixture::is_fully_connected);

    for (delay, expected) in [(3, true), (25, false), (3, true), (60_000, false)] {
        set_delay(&mut fixture, 0, 1, milliseconds(delay));
        fixture.advance(Duration::from_secs(2));

        assert_eq!(get_relay(&fixture, 0, 1), Some(2));
        let links = [fixture.get_link_status(0, 1), fixture.get_link_status(1, 0)];
        assert_eq!(links.iter().any(|link| link.has_direct_fallback), expected, "{delay} ms");
    }
}

#[test]
fn keeps_slow_links_direct_if_no_relay_is_faster() {
    for slow_node in 0..3 {
        let mut fixture = Fixture::start_connected(3);
        (0..3).for_each(|node| set_delay(&mut fixture, slow_node, node, milliseconds(10)));

        fixture.advance(Duration::from_secs(12));

        for (first, second) in [(0, 1), (0, 2), (1, 2)] {
            assert_eq!(fixture.get_link_status(first, second).link_count, 1);
        }
    }
}

#[test]
fn links_a_node_whose_peer_port_is_unreachable() {
    let mut fixture = Fixture::start(3, |options| {
        if options.node != NodeId(1) {
            options.addresses[1].set_port(9);
        }
    });

    fixture.wait_until(milliseconds(400), Fixture::is_fully_connected);
    fixture.advance(Duration::from_secs(7));

    assert_eq!(fixture.get_link_status(0, 1).link_count, 1);
    fixture.assert_delivery(0, 1);
}

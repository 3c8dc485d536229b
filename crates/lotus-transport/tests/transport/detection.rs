//! Suspicion, isolation and leadership claims.

use crate::fixture::{Fixture, LATENCY, milliseconds};
use lotus_runtime::testing::WakeCounter;
use lotus_transport::{GroupId, Placement, PlacementNode, Service};
use lotus_types::NodeId;
use std::time::Duration;

#[test]
fn suspects_a_killed_node_at_once() {
    let mut fixture = Fixture::start_connected(3);
    let wakeups = WakeCounter::default();
    fixture.get_peers(0).subscribe_suspicion(wakeups.get_waker());

    fixture.harness.crash_node(1);
    fixture.advance(LATENCY);

    assert!(fixture.is_suspected(0, 1) && fixture.is_suspected(2, 1));
    assert!(fixture.are_linked(0, 2));
    assert_eq!(wakeups.take_count(), 1);
}

#[test]
fn suspects_a_paused_node_within_75_ms_and_keeps_its_frames_if_it_resumes_soon() {
    let mut fixture = Fixture::start_connected(3);
    let link = fixture.get_link(0, 1);
    fixture.harness.set_paused(1, true);
    fixture.send(0, 1, Service::Application, b"held");

    fixture.advance(milliseconds(45));
    assert_eq!(fixture.get_suspicion_counts(), [0, 0, 0]);
    fixture.advance(milliseconds(30));
    assert!(fixture.is_suspected(0, 1) && fixture.is_suspected(2, 1));
    fixture.advance(milliseconds(75));
    fixture.harness.set_paused(1, false);
    fixture.advance(milliseconds(200));

    assert_eq!(fixture.get_suspicion_counts(), [1, 0, 1]);
    assert_eq!(fixture.get_link(0, 1), link);
    assert_eq!(fixture.take_frames(1, Service::Application), [b"held"]);
}

#[test]
fn suspects_nobody_and_drops_old_frames_after_its_own_long_pause() {
    for paused in 0..3 {
        let mut fixture = Fixture::start_connected(3);
        fixture.harness.set_paused(paused.into(), true);
        fixture.send((paused + 1) % 3, paused, Service::Application, b"old");
        fixture.advance(Duration::from_secs(3));

        fixture.harness.set_paused(paused.into(), false);
        fixture.wait_until(milliseconds(50), Fixture::is_fully_connected);
        fixture.advance(milliseconds(200));

        assert_eq!(fixture.get_suspicion_counts()[usize::from(paused)], 0);
        assert!(fixture.take_frames(paused, Service::Application).is_empty());
        fixture.assert_delivery(paused, (paused + 1) % 3);
    }
}

#[test]
fn suspects_nobody_after_all_nodes_were_paused_together() {
    for duration in [25, 40, 70, 200, 1_000].map(milliseconds) {
        let mut fixture = Fixture::start_connected(3);
        (0..3).for_each(|node| fixture.harness.set_paused(node, true));
        fixture.advance(duration);

        for node in 0..3 {
            fixture.harness.set_paused(node, false);
            fixture.advance(milliseconds(5));
        }
        fixture.advance(milliseconds(200));

        assert_eq!(fixture.get_suspicion_counts(), [0, 0, 0], "pause of {duration:?}");
    }
}

#[test]
fn suspects_a_node_that_died_during_its_own_pause_after_listening_for_a_timeout() {
    let mut fixture = Fixture::start_connected(2);
    fixture.harness.set_paused(0, true);
    fixture.harness.crash_node(1);
    fixture.advance(milliseconds(100));

    fixture.harness.set_paused(0, false);

    fixture.advance(milliseconds(55));
    assert!(!fixture.is_suspected(0, 1));
    fixture.advance(milliseconds(20));
    assert!(fixture.is_suspected(0, 1));
}

/// Runs `nodes` for 3 ms after each of `pause_count` pauses of `duration`.
fn repeat_pauses(fixture: &mut Fixture, nodes: &[usize], pause_count: u32, duration: Duration) {
    for _ in 0..pause_count {
        nodes.iter().for_each(|&node| fixture.harness.set_paused(node, true));
        fixture.advance(duration);
        nodes.iter().for_each(|&node| fixture.harness.set_paused(node, false));
        fixture.advance(milliseconds(3));
    }
}

#[test]
fn suspects_a_failed_voter_although_the_local_node_never_runs_for_a_timeout() {
    for is_crashed in [false, true] {
        let mut fixture = Fixture::start_connected(3);
        repeat_pauses(&mut fixture, &[0], 1, milliseconds(40));
        match is_crashed {
            true => fixture.harness.crash_node(1),
            false => fixture.harness.set_paused(1, true),
        }

        repeat_pauses(&mut fixture, &[0], 8, milliseconds(40));

        assert!(fixture.is_suspected(0, 1), "is_crashed {is_crashed}");
        assert_eq!(fixture.get_suspicion_counts()[0], 1);
    }
}

#[test]
fn suspects_nobody_while_the_whole_host_pauses_repeatedly() {
    for duration in [40, 70, 200, 400].map(milliseconds) {
        let mut fixture = Fixture::start_connected(3);

        repeat_pauses(&mut fixture, &[0, 1, 2], 30, duration);

        assert_eq!(fixture.get_suspicion_counts(), [0, 0, 0], "pauses of {duration:?}");
    }
}

#[test]
fn does_not_suspect_a_returned_node_because_of_a_local_pause_before_the_next_tick() {
    let mut fixture = Fixture::start_connected(3);
    fixture.harness.crash_node(1);
    fixture.advance(milliseconds(200));
    fixture.restart_node(1);
    fixture.wait_until(Duration::from_secs(1), |fixture| fixture.are_linked(0, 1));

    repeat_pauses(&mut fixture, &[0], 1, milliseconds(400));
    fixture.advance(milliseconds(200));

    assert_eq!(fixture.get_suspicion_counts()[0], 1);
}

#[test]
fn notices_each_kind_of_cut_at_both_ends_and_drops_the_frames_that_it_held() {
    for directions in [&[(0, 1)][..], &[(1, 0)], &[(0, 1), (1, 0)]] {
        let mut fixture = Fixture::start_connected(2);
        for &(from, to) in directions {
            fixture.harness.set_blocked(from.into(), to.into(), true);
            fixture.send(from, to, Service::Application, b"held");
            fixture.send(from, to, Service::Bulk, b"held");
        }

        fixture.advance(milliseconds(75));
        assert!(fixture.is_suspected(0, 1) && fixture.is_suspected(1, 0), "{directions:?}");
        fixture.advance(milliseconds(250));
        assert_eq!((fixture.get_link(0, 1), fixture.get_link(1, 0)), (None, None));
        fixture.advance(Duration::from_secs(3));
        fixture.set_cut(0, 1, false);

        fixture.wait_until(milliseconds(50), Fixture::is_fully_connected);
        fixture.assert_delivery(0, 1);
        assert_eq!(fixture.get_suspicion_counts(), [1, 1]);
    }
}

#[test]
fn keeps_claims_and_links_current_while_data_flows() {
    let mut fixture = Fixture::start_connected(2);
    fixture.harness.set_latency(milliseconds(1));

    for _ in 0..1_000 {
        fixture.send(0, 1, Service::Application, b"data");
        fixture.send(1, 0, Service::Application, b"data");
        fixture.advance(milliseconds(1));
    }

    assert_eq!(fixture.get_suspicion_counts(), [0, 0]);
    let round_trip = fixture.get_peers(0).get_round_trip(NodeId(1)).unwrap();
    assert!(round_trip.abs_diff(milliseconds(2)) < LATENCY, "round trip {round_trip:?}");
}

#[test]
fn raises_the_timeout_with_the_round_trip_and_lowers_it_again() {
    let mut fixture = Fixture::start_connected(2);
    assert_eq!(fixture.get_link_status(0, 1).timeout_us, 60_000);

    fixture.harness.set_latency(milliseconds(40));
    fixture.advance(Duration::from_secs(1));
    assert!(fixture.get_link_status(0, 1).timeout_us >= 99_000);

    fixture.harness.set_latency(LATENCY);
    fixture.advance(Duration::from_secs(1));
    assert_eq!(fixture.get_link_status(0, 1).timeout_us, 60_000);
    assert_eq!(fixture.get_suspicion_counts(), [0, 0]);
}

#[test]
fn isolates_only_the_zone_that_is_cut_off() {
    let mut fixture = Fixture::start_connected(16);
    let is_in_cut_zone = |node: &u16| node.is_multiple_of(3);
    let set_zone_cut = |fixture: &mut Fixture, is_cut| {
        for inside in (0..16).filter(is_in_cut_zone) {
            let outside_nodes = (0..16).filter(|node| !is_in_cut_zone(node));
            outside_nodes.for_each(|outside| fixture.set_cut(inside, outside, is_cut));
        }
    };

    set_zone_cut(&mut fixture, true);
    fixture.advance(milliseconds(75));
    for node in 0..16 {
        assert_eq!(fixture.get_peers(node).is_isolated(), is_in_cut_zone(&node), "node {node}");
    }

    fixture.advance(milliseconds(300));
    set_zone_cut(&mut fixture, false);
    fixture.wait_until(milliseconds(50), Fixture::is_fully_connected);
    for status in fixture.nodes.iter().map(|node| node.peers.get_status()) {
        assert!(!status.is_isolated && status.links.iter().all(|link| link.relay.is_none()));
    }
}

#[test]
fn is_not_isolated_when_half_of_the_groups_stop() {
    let mut fixture = Fixture::start_connected(6);
    let placement = fixture.get_peers(0).get_placement();
    let failed_nodes = placement.get_voters(placement.iterate_groups().next().unwrap()).to_vec();

    failed_nodes.iter().for_each(|node| fixture.harness.crash_node(node.get_index()));
    fixture.advance(milliseconds(150));

    for node in (0..6).filter(|&node| failed_nodes.iter().all(|failed| failed.0 != node)) {
        assert!(!fixture.get_peers(node).is_isolated(), "node {node}");
    }
}

#[test]
fn is_not_isolated_when_half_of_the_nodes_fail_but_every_group_keeps_a_quorum() {
    let nodes = [0, 1, 2, 0].map(|zone| PlacementNode { zone, is_matching: true });
    let placement = Placement::new(&nodes, 16).unwrap();
    let mut fixture = Fixture::start(4, |options| options.placement = placement.clone());
    fixture.wait_until(milliseconds(10), Fixture::is_fully_connected);

    fixture.harness.crash_node(0);
    fixture.harness.crash_node(3);
    fixture.advance(milliseconds(1));

    assert!(!fixture.get_peers(1).is_isolated());
}

#[test]
fn reports_the_highest_claim_of_an_unsuspected_node_as_the_leader() {
    let mut fixture = Fixture::start_connected(3);
    let (group, observer) = (GroupId(5), fixture.get_peers(2).clone());
    let wakeups = WakeCounter::default();
    observer.subscribe_leaders(wakeups.get_waker());
    fixture.advance(milliseconds(100));
    assert_eq!((observer.get_leader(group), wakeups.take_count()), (None, 0));

    fixture.get_peers(0).set_leadership(group, Some(3));
    fixture.get_peers(1).set_leadership(group, Some(4));
    assert_eq!(fixture.get_peers(0).get_leader(group), Some((NodeId(0), 3)));
    fixture.advance(LATENCY);
    assert_eq!((observer.get_leader(group), wakeups.take_count()), (Some((NodeId(1), 4)), 2));
    assert_eq!(observer.get_claimed_term(NodeId(0), group), Some(3));

    fixture.harness.crash_node(1);
    fixture.advance(LATENCY);
    assert_eq!((observer.get_leader(group), wakeups.take_count()), (Some((NodeId(0), 3)), 1));
    assert_eq!(observer.get_claimed_term(NodeId(1), group), None);

    fixture.get_peers(0).set_leadership(group, None);
    fixture.advance(LATENCY);
    assert_eq!((observer.get_leader(group), wakeups.take_count()), (None, 1));
}

#[test]
fn knows_exactly_the_claims_of_the_new_incarnation_when_a_link_comes_up() {
    let mut fixture = Fixture::start_connected(2);
    fixture.get_peers(0).set_leadership(GroupId(0), Some(3));
    fixture.get_peers(1).set_leadership(GroupId(1), Some(4));
    fixture.advance(LATENCY);

    fixture.restart_node(0);
    fixture.wait_until(milliseconds(1), Fixture::is_fully_connected);

    assert_eq!(fixture.get_peers(1).get_leader(GroupId(0)), None);
    assert_eq!(fixture.get_peers(0).get_leader(GroupId(1)), Some((NodeId(1), 4)));
}

//! Links between nodes that share no group and exchange no data.

use crate::fixture::{Fixture, LATENCY, milliseconds};
use lotus_transport::{Placement, PlacementNode, Service};
use lotus_types::NodeId;
use std::time::Duration;

const NODE_COUNT: u16 = 16;
/// Two nodes that share no group. The first one dials.
const PAIR: (u16, u16) = (5, 15);

/// Returns idle clusters at various times between two idle heartbeats. Node 16 is gateway-only.
fn iterate_idle_clusters() -> impl Iterator<Item = Fixture> {
    let create_node = |id| PlacementNode { zone: id % 3, is_matching: id < NODE_COUNT };
    let nodes = Vec::from_iter((0..=NODE_COUNT).map(create_node));
    let placement = Placement::new(&nodes, 2 * NODE_COUNT).unwrap();
    (300..540).step_by(31).map(move |delay| {
        let mut fixture =
            Fixture::start(NODE_COUNT + 1, |options| options.placement = placement.clone());
        fixture.advance(milliseconds(delay));
        assert!(fixture.get_link_status(PAIR.0, PAIR.1).is_idle);
        fixture
    })
}

fn count_active_links(fixture: &Fixture, node: u16) -> usize {
    fixture.get_peers(node).get_status().links.iter().filter(|link| !link.is_idle).count()
}

#[test]
fn keeps_few_links_active_whatever_the_node_count() {
    for node_count in [16, 40] {
        let mut fixture = Fixture::start_connected(node_count);
        fixture.harness.set_paused(1, true);
        fixture.advance(milliseconds(100));
        fixture.harness.set_paused(1, false);
        fixture.advance(milliseconds(600));

        for node in 0..node_count {
            assert!((2..=8).contains(&count_active_links(&fixture, node)), "node {node}");
            assert_eq!(fixture.get_suspicion_counts()[usize::from(node)], u64::from(node != 1));
        }
    }
}

#[test]
fn suspects_nobody_when_requests_cross_idle_declarations() {
    for latency in [LATENCY, milliseconds(4), milliseconds(20)] {
        let mut fixture = iterate_idle_clusters().next().unwrap();
        fixture.harness.set_latency(latency);
        fixture.advance(Duration::from_secs(1));
        for gap in (1..120).step_by(2) {
            fixture.send(PAIR.0, PAIR.1, Service::Application, b"request");
            fixture.advance(milliseconds(gap));
        }
        assert_eq!(fixture.get_suspicion_counts().iter().sum::<u64>(), 0, "latency {latency:?}");
    }
}

#[test]
fn suspects_a_paused_node_everywhere_within_76_ms() {
    for mut fixture in iterate_idle_clusters() {
        fixture.harness.set_paused(PAIR.1.into(), true);
        fixture.advance(milliseconds(76));

        for node in (0..=NODE_COUNT).filter(|&node| node != PAIR.1) {
            assert!(fixture.is_suspected(node, PAIR.1), "node {node}");
        }
        assert_eq!(fixture.get_suspicion_counts().iter().sum::<u64>(), NODE_COUNT.into());
    }
}

#[test]
fn isolates_a_matching_or_gateway_only_node_within_76_ms() {
    for isolated in [PAIR.1, NODE_COUNT] {
        for mut fixture in iterate_idle_clusters() {
            let others = (0..=NODE_COUNT).filter(|&node| node != isolated);
            others.for_each(|node| fixture.set_cut(isolated, node, true));
            fixture.advance(milliseconds(76));

            for node in 0..=NODE_COUNT {
                assert_eq!(fixture.get_peers(node).is_isolated(), node == isolated, "node {node}");
            }
        }
    }
}

#[test]
fn isolates_nodes_whose_cut_links_are_all_idle_within_150_ms() {
    for delay in (300..540).step_by(15) {
        let mut fixture = Fixture::start(15, |_| {});
        fixture.advance(milliseconds(delay));
        // The last three nodes share groups only with each other.
        for (inside, outside) in (12..15).flat_map(|inside| (0..12).map(move |id| (inside, id))) {
            assert!(fixture.get_link_status(inside, outside).is_idle);
            fixture.set_cut(inside, outside, true);
        }
        fixture.advance(milliseconds(150));

        for node in 0..15 {
            assert_eq!(
                fixture.get_peers(node).is_isolated(),
                node >= 12,
                "node {node}, delay {delay}"
            );
        }
    }
}

#[test]
fn relays_within_110_ms_of_the_first_frame_that_a_cut_holds() {
    for (from, to) in [PAIR, (PAIR.1, PAIR.0)] {
        for blocked in [&[(from, to)][..], &[(to, from)], &[(from, to), (to, from)]] {
            for mut fixture in iterate_idle_clusters() {
                for &(from, to) in blocked {
                    fixture.harness.set_blocked(from.into(), to.into(), true);
                }
                fixture.send(from, to, Service::Application, b"held");
                fixture.advance(milliseconds(110));

                assert!(fixture.is_fully_connected(), "from {from}, blocked {blocked:?}");
                let relay = fixture.get_link_status(from, to).relay;
                assert!(relay.is_some(), "from {from}, blocked {blocked:?}");
            }
        }
    }
}

#[test]
fn relays_a_cut_link_without_traffic_within_350_ms() {
    for mut fixture in iterate_idle_clusters() {
        fixture.set_cut(PAIR.0, PAIR.1, true);
        fixture.advance(milliseconds(350));

        fixture.assert_delivery(PAIR.0, PAIR.1);
    }
}

#[test]
fn converts_the_time_of_a_first_frame_at_most_125_us_early() {
    for mut fixture in iterate_idle_clusters() {
        fixture.send(PAIR.0, PAIR.1, Service::Application, b"request");
        fixture.advance(LATENCY);

        let [remote, local] = [PAIR.0, PAIR.1]
            .map(|node| fixture.harness.get_supervisor(node.into()).get_system().get_time());
        let converted = fixture.get_peers(PAIR.1).convert_time(NodeId(PAIR.0), remote);
        assert!((local - Duration::from_micros(125)..=local).contains(&converted));
    }
}

#[test]
fn keeps_bulk_connections_from_expiring_in_a_firewall() {
    let mut fixture = Fixture::start_connected(3);
    fixture.advance(milliseconds(12_000));

    fixture.harness.stall_idle_connections(milliseconds(3000));

    fixture.assert_delivery(0, 1);
    assert_eq!(fixture.get_link_status(0, 1).link_count, 1);
}

#[test]
fn replaces_a_link_whose_bulk_connection_is_silently_dropped() {
    let mut fixture = Fixture::start_connected(3);
    fixture.advance(milliseconds(500));

    fixture.harness.stall_idle_connections(milliseconds(200));
    fixture.advance(milliseconds(8000));

    fixture.assert_delivery(0, 1);
    assert_eq!(fixture.get_link_status(0, 1).link_count, 2);
}

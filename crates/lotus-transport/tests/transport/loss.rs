//! Which node counts as degraded when links lose packets.

use crate::fixture::{Fixture, milliseconds};
use lotus_runtime::testing::PathFaults;
use lotus_transport::LinkSpeed::{self, Degraded, Fast};
use lotus_transport::Service;
use lotus_types::NodeId;
use std::time::Duration;

/// Loses one in `loss_interval` packets of node 0's links to `peers`, while all links are busy.
/// Returns the speed of each node, as node 2 knows it.
fn run_with_loss(
    fixture: &mut Fixture,
    peers: &[usize],
    loss_interval: Option<u32>,
    duration: Duration,
) -> [LinkSpeed; 3] {
    for &peer in peers {
        fixture.harness.set_path_faults(
            0,
            peer,
            PathFaults { loss_interval, ..PathFaults::default() },
        );
    }
    for _ in 0..duration.as_micros() / 250 {
        for (from, to) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
            assert!(fixture.send(from, to, Service::Replication, b"entry"));
        }
        fixture.advance(Duration::from_micros(250));
    }
    [0, 1, 2].map(|node| fixture.get_peers(2).get_link_speed(NodeId(node)))
}

#[test]
fn degrades_only_the_node_whose_links_all_lose_packets_until_that_ends() {
    let mut fixture = Fixture::start_connected(3);

    assert_eq!(
        run_with_loss(&mut fixture, &[1, 2], Some(20), milliseconds(120)),
        [Degraded, Fast, Fast]
    );
    assert_eq!(run_with_loss(&mut fixture, &[1, 2], None, milliseconds(700)), [Fast; 3]);
}

#[test]
fn degrades_no_node_for_one_lossy_link_for_rare_losses_or_for_one_burst() {
    for (peers, interval, duration_ms) in
        [(&[1][..], 20, 300), (&[1, 2], 200, 300), (&[1, 2], 1, 15)]
    {
        let mut fixture = Fixture::start_connected(3);

        run_with_loss(&mut fixture, peers, Some(interval), milliseconds(duration_ms));

        assert_eq!(
            run_with_loss(&mut fixture, peers, None, milliseconds(30)),
            [Fast; 3],
            "one in {interval}"
        );
    }
}

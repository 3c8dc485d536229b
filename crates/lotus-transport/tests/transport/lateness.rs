//! How long a peer on a busy link may be silent.

use crate::fixture::{Fixture, milliseconds};
use lotus_transport::Service;
use lotus_types::NodeId;
use std::time::Duration;

/// Keeps the link between nodes 0 and 1 busy. Returns whether node 1 has found node 0 late.
fn send_traffic(fixture: &mut Fixture, duration_ms: u64) -> bool {
    (0..duration_ms * 2).fold(false, |was_late, _| {
        fixture.send(0, 1, Service::Replication, b"entry");
        fixture.send(1, 0, Service::Replication, b"acknowledgement");
        fixture.advance(Duration::from_micros(500));
        was_late || fixture.get_peers(1).is_late(NodeId(0))
    })
}

/// Returns whether a stall of node 0 makes it late.
fn stall_node(fixture: &mut Fixture, duration_ms: u64) -> bool {
    send_traffic(fixture, 50);
    fixture.harness.set_paused(0, true);
    let is_late = send_traffic(fixture, duration_ms);
    fixture.harness.set_paused(0, false);
    is_late
}

#[test]
fn tolerates_short_stalls_for_a_while_after_one_that_an_election_could_not_shorten() {
    let mut fixture = Fixture::start_connected(3);

    let actual = [40, 8, 8, 8, 40].map(|duration_ms| stall_node(&mut fixture, duration_ms));

    assert_eq!(actual, [true, true, false, false, true]);
    fixture.advance(milliseconds(10_100));
    assert!(stall_node(&mut fixture, 8));
}

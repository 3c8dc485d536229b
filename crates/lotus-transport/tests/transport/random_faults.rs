//! The delivery invariants under seeded sequences of faults.

use crate::fixture::{Event, Fixture, Node, milliseconds};
use lotus_transport::{LinkId, Service};
use lotus_types::NodeId;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::collections::BTreeMap;
use std::time::Duration;

const NODE_COUNT: u16 = 4;
const SERVICES: [Service; 2] = [Service::Application, Service::Bulk];

/// Orders the links of one sender: its restart count and link id.
type SenderLink = (u32, LinkId);

/// Checks that each announced link carries a prefix of what was sent on one sender link, and that
/// those sender links only get newer.
fn check_events(events: &[Event]) -> Result<usize, String> {
    // For each sender: whether its link is up, its latest sender link, and the expected index.
    let mut streams = BTreeMap::<u16, (bool, Option<SenderLink>, u32)>::new();
    let mut frame_count = 0;
    for event in events {
        match event {
            Event::LinkChange(from, link) => {
                let stream = streams.entry(*from).or_default();
                (stream.0, stream.2) = (link.is_some(), 0);
            }
            Event::Frame(from, frame) => {
                let (link, index): (SenderLink, u32) = postcard::from_bytes(frame).unwrap();
                let (is_up, last_link, expected_index) = streams.entry(*from).or_default();
                let is_expected_link =
                    if index == 0 { Some(link) > *last_link } else { Some(link) == *last_link };
                if !*is_up || index != *expected_index || !is_expected_link {
                    return Err(format!("unexpected frame {index} of {link:?} from node {from}"));
                }
                (*last_link, *expected_index) = (Some(link), index + 1);
                frame_count += 1;
            }
        }
    }
    Ok(frame_count)
}

fn check_node(fixture: &Fixture, node: u16, seed: u64) -> usize {
    let results = SERVICES.map(|service| check_events(&fixture.take_events(node, service)));
    results.into_iter().sum::<Result<_, _>>().unwrap_or_else(|error| panic!("seed {seed}: {error}"))
}

/// Pauses or resumes the mirror on the harness's node `index`, or crashes a process at one of its ends.
fn disturb_mirror(fixture: &mut Fixture, node: u16, index: usize, random: &mut Pcg64Mcg) {
    match random.random_range(0..60) {
        0 => _ = fixture.harness.get_system(index).crash_process("peer-mirror"),
        1 => _ = fixture.harness.get_system(node.into()).crash_process("peer-mirror-source"),
        number => fixture.harness.set_paused(index, number < 20),
    }
}

fn run_seed(seed: u64, has_mirrors: bool) {
    let mut random = Pcg64Mcg::seed_from_u64(seed);
    let mut fixture = Fixture::start(NODE_COUNT, |_| {});
    let mirror_indexes =
        Vec::from_iter((0..NODE_COUNT).filter(|_| has_mirrors).map(|_| fixture.harness.add_node()));
    (0..).zip(&mirror_indexes).for_each(|(node, &index)| fixture.start_mirror(node, index));
    let pairs = || (0..NODE_COUNT).flat_map(|from| (0..NODE_COUNT).map(move |to| (from, to)));
    let mut restart_counts = [0; NODE_COUNT as usize];
    let mut sent_counts = BTreeMap::new();
    let mut frame_count = 0;
    for _ in 0..200 {
        let node = random.random_range(0..NODE_COUNT);
        let other = (node + random.random_range(1..NODE_COUNT)) % NODE_COUNT;
        match random.random_range(0..20) {
            0..4 => fixture.harness.set_blocked(node.into(), other.into(), true),
            4..9 => fixture.set_cut(node, other, false),
            9..13 => fixture.harness.set_paused(node.into(), random.random_ratio(1, 5)),
            13 => fixture.harness.reset_connections(node.into(), other.into()),
            14 => fixture.harness.set_latency(Duration::from_micros(random.random_range(0..3_000))),
            15 => {
                frame_count += check_node(&fixture, node, seed);
                fixture.restart_node(node);
                mirror_indexes
                    .get(usize::from(node))
                    .inspect(|&&index| fixture.start_mirror(node, index));
                restart_counts[usize::from(node)] += 1;
            }
            _ => {}
        }
        if let Some(&index) = mirror_indexes.get(usize::from(other)) {
            disturb_mirror(&mut fixture, other, index, &mut random);
        }
        for (from, to) in pairs().filter(|(from, to)| from != to) {
            let endpoint = &fixture.nodes[usize::from(from)].endpoint;
            let Some(link) = endpoint.get_link(NodeId(to)) else { continue };
            let link = (restart_counts[usize::from(from)], link);
            let index = sent_counts.entry((from, link)).or_insert(0u32);
            let frame = postcard::to_stdvec(&(link, *index)).unwrap();
            *index += 1;
            for service in SERVICES {
                fixture.send(from, to, service, &frame);
            }
        }
        let max_step_us = if random.random() { 500 } else { 80_000 };
        fixture.advance(Duration::from_micros(random.random_range(0..max_step_us)));
    }

    for (from, to) in pairs() {
        fixture.harness.set_blocked(from.into(), to.into(), false);
        fixture.harness.set_paused(from.into(), false);
    }
    mirror_indexes.iter().for_each(|&index| fixture.harness.set_paused(index, false));
    fixture.advance(milliseconds(300));
    assert!(fixture.is_fully_connected(), "seed {seed}");
    fixture.advance(Duration::from_secs(6));
    for node in 0..NODE_COUNT {
        frame_count += check_node(&fixture, node, seed);
        let Node { peers, endpoint, .. } = &fixture.nodes[usize::from(node)];
        for other in (0..NODE_COUNT).map(NodeId) {
            assert_eq!(endpoint.get_link(other), peers.get_link(other), "seed {seed}");
            assert!(!endpoint.is_suspected(other), "seed {seed}");
        }
        let links = peers.get_status().links;
        assert!(links.iter().all(|link| link.is_connected && link.relay.is_none()), "seed {seed}");
    }
    assert!(frame_count > 100, "seed {seed} delivered only {frame_count} frames");
}

#[test]
fn keeps_frames_gap_free_through_random_faults_and_recovers_direct_links() {
    (0..40).for_each(|seed| run_seed(seed, false));
}

#[test]
fn keeps_the_frames_between_mirrors_gap_free_while_their_shards_stall() {
    (0..40).for_each(|seed| run_seed(seed, true));
}

#[test]
fn checker_rejects_gaps_unannounced_frames_and_stale_links() {
    let frame = |link, index: u32| {
        Event::Frame(0, postcard::to_stdvec(&((0u32, LinkId(link)), index)).unwrap())
    };
    let up = || Event::LinkChange(0, Some(LinkId(1)));

    assert_eq!(check_events(&[up(), frame(1, 0), frame(1, 1), up(), frame(2, 0)]), Ok(3));
    assert!(check_events(&[up(), frame(1, 0), frame(1, 2)]).is_err());
    assert!(check_events(&[frame(1, 0)]).is_err());
    assert!(check_events(&[up(), frame(1, 0), frame(2, 0)]).is_err());
    assert!(check_events(&[up(), frame(2, 0), up(), frame(1, 0)]).is_err());
}

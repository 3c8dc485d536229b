//! Notices that the local node answers in time to avoid suspicion, but too late for orders.
//!
//! A node judges itself by its fastest link to a matching node of another zone, and states the
//! result in its heartbeats. Both ends of a link measure the same round trip, so a node with only one
//! such link also counts its other links, and needs at least one of them. Leaderships and sessions
//! leave a degraded node only for a fast one, so a network that is slow everywhere moves nothing. A
//! fast node has a margin of a factor of two, so jitter near the limit moves nothing either. A node
//! whose [load explains](super::diagnosis) its slow links is neither fast nor degraded.

use super::diagnosis::{Diagnoser, Diagnosis, Symptoms};
use crate::mirror::Request;
use crate::{DetectorOptions, NodeId, NodeState, Peers};
use serde::{Deserialize, Serialize};
use std::{fmt, time::Duration};

/// Round trips that the node's own load does not explain impair it after this many ticks and samples.
const DELAYED_TICK_COUNT: u32 = 2;
const DELAYED_SAMPLE_COUNT: u32 = 6;
/// Round trips above the order deadline impair it after this many ticks, whatever their cause.
const OVERLOADED_TICK_COUNT: u32 = 34;
/// The estimate of the median round trip moves by this fraction of itself per tick.
const MEDIAN_STEP_DIVISOR: u32 = 16;
/// The operator is told after this many ticks without a margin.
const WARNING_TICK_COUNT: u32 = 200;
/// The order deadline to recommend, in median round trips (`journal/separate-machines.md`).
const RECOMMENDED_ROUND_TRIP_COUNT: u32 = 20;

/// How a node's round trips compare with the order deadline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LinkSpeed {
    /// At least one link takes less than half of it, and usually less than a quarter.
    #[default]
    Fast,
    /// The links usually take longer than that quarter but less than the half, or they are
    /// congested, or no peer is fast.
    /// The node keeps its share of the work, but takes none from a degraded node.
    Marginal,
    /// Every link has just taken longer than the half.
    Slow,
    /// That has lasted, or the node stalls again and again, or its links lose packets.
    Degraded,
}

/// An order deadline that leaves the node's links no margin. `Display` tells the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeadlineWarning {
    order_deadline: Duration,
    round_trip: Duration,
}

impl fmt::Display for DeadlineWarning {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { order_deadline, round_trip } = *self;
        let recommended_ms = (round_trip * RECOMMENDED_ROUND_TRIP_COUNT).as_micros().div_ceil(1000);
        write!(
            formatter,
            "order_deadline={order_deadline:?} is too short for round trips of {round_trip:.1?} \
             between nodes; unless that is a fault, set order_deadline={recommended_ms}ms or more"
        )
    }
}

/// Counts the consecutive slow ticks.
pub(super) struct SpeedEstimator {
    diagnoser: Diagnoser,
    delayed_count: u32,
    overloaded_count: u32,
    median_round_trip: Duration,
    /// Rises with each tick without a margin and falls with each other one.
    warning_count: u32,
}

impl SpeedEstimator {
    pub fn new(options: DetectorOptions) -> Self {
        Self {
            diagnoser: Diagnoser::new(options),
            delayed_count: 0,
            overloaded_count: 0,
            median_round_trip: Duration::ZERO,
            warning_count: 0,
        }
    }

    /// `timer_lag` is how late the node's timers have recently fired, which measures its own load.
    pub fn handle_tick(&mut self, peers: &Peers, timer_lag: Duration) {
        let deadline = peers.state.detector.order_deadline;
        let (round_trip, link_count) = peers.find_best_round_trip().unwrap_or_default();
        let count_tick =
            |count: u32, limit| if round_trip > limit { count.saturating_add(1) } else { 0 };
        self.delayed_count = count_tick(self.delayed_count, deadline / 2 + timer_lag * 3);
        self.overloaded_count = count_tick(self.overloaded_count, deadline);
        let is_impaired = peers.measure_packet_loss()
            || peers.is_local_node_erratic()
            || self.overloaded_count >= OVERLOADED_TICK_COUNT
            || (self.delayed_count >= DELAYED_TICK_COUNT
                && self.delayed_count.saturating_mul(link_count) >= DELAYED_SAMPLE_COUNT);
        if link_count > 0 {
            self.update_median(round_trip, deadline);
        }
        let has_margin = self.median_round_trip <= deadline / 4;
        self.update_warning(peers, has_margin);
        let symptoms = Symptoms {
            total_lengths: peers.state.system.get_network().get_traffic_meter().get_total_lengths(),
            round_trip: (link_count > 0).then_some(round_trip),
            has_margin,
            is_impaired,
            has_only_slow_neighbors: peers.iterate_neighbor_speeds().min() > Some(LinkSpeed::Fast),
            has_marginal_neighbor: peers
                .iterate_neighbor_speeds()
                .any(|it| it == LinkSpeed::Marginal),
            degraded_peer_count: peers
                .iterate_remote_nodes()
                .filter(|&node| peers.get_link_speed(node) == LinkSpeed::Degraded)
                .count(),
        };
        let diagnosis = self.diagnoser.handle_tick(peers.get_time(), &symptoms);
        peers.set_diagnosis(diagnosis);
        let speed = match diagnosis {
            _ if !has_margin && !peers.iterate_remote_nodes().any(|node| peers.is_fast(node)) => {
                LinkSpeed::Marginal
            }
            Diagnosis::ProbableFault | Diagnosis::ConfirmedFault => LinkSpeed::Degraded,
            Diagnosis::Healthy if round_trip > deadline / 2 => LinkSpeed::Slow,
            Diagnosis::Healthy if has_margin && !is_impaired => LinkSpeed::Fast,
            Diagnosis::Healthy | Diagnosis::Congestion => LinkSpeed::Marginal,
        };
        if peers.set_link_speed(peers.get_local_node(), speed) {
            peers.iterate_remote_nodes().for_each(|node| peers.send_heartbeat(node));
        }
    }

    /// Moves the estimate one step towards `round_trip`. Values far below `deadline` do not matter.
    fn update_median(&mut self, round_trip: Duration, deadline: Duration) {
        let median = match self.median_round_trip {
            Duration::ZERO => round_trip.min(deadline / 2),
            median => median,
        };
        let step = median / MEDIAN_STEP_DIVISOR;
        self.median_round_trip = round_trip.clamp(median - step, median + step).max(deadline / 16);
    }

    fn update_warning(&mut self, peers: &Peers, has_margin: bool) {
        let change = if has_margin { -1 } else { 1 };
        self.warning_count =
            self.warning_count.saturating_add_signed(change).min(WARNING_TICK_COUNT);
        let current = &mut peers.state.view.borrow_mut().deadline_warning;
        let order_deadline = peers.state.detector.order_deadline;
        let warning = DeadlineWarning { order_deadline, round_trip: self.median_round_trip };
        if self.warning_count == 0 {
            *current = None;
        } else if self.warning_count == WARNING_TICK_COUNT && current.replace(warning).is_none() {
            tracing::warn!("{warning}");
        }
    }
}

impl Peers {
    /// Returns how `node` last judged its own links. A change wakes the subscribers of
    /// [`subscribe_leaders`](Self::subscribe_leaders).
    pub fn get_link_speed(&self, node: NodeId) -> LinkSpeed {
        self.get_peer(node).borrow().link_speed
    }

    /// Declares that members can log in at the local node.
    pub fn declare_gateway(&self) {
        self.get_peer(self.get_local_node()).borrow_mut().is_gateway = true;
        self.state.mirror.as_ref().inspect(|mirror| mirror.send_request(Request::DeclareGateway));
    }

    /// Returns whether the local node is degraded by a confirmed fault, while another gateway is fast.
    pub fn has_faster_gateway(&self) -> bool {
        let is_faster = |node| {
            self.get_peer(node).borrow().is_gateway
                && self.is_fast(node)
                && self.get_placement().get_node_state(node) == NodeState::Active
        };
        self.get_link_speed(self.get_local_node()) == LinkSpeed::Degraded
            && self.state.view.borrow().diagnosis == Diagnosis::ConfirmedFault
            && self.iterate_remote_nodes().any(is_faster)
    }

    fn is_fast(&self, node: NodeId) -> bool {
        self.get_link_speed(node) == LinkSpeed::Fast && !self.is_suspected(node)
    }

    fn set_diagnosis(&self, diagnosis: Diagnosis) {
        if std::mem::replace(&mut self.state.view.borrow_mut().diagnosis, diagnosis) != diagnosis {
            tracing::info!(?diagnosis, "the state of the node's links has changed");
            self.wake_leader_subscribers();
        }
    }

    /// Returns whether the speed has changed.
    pub(super) fn set_link_speed(&self, node: NodeId, speed: LinkSpeed) -> bool {
        let has_changed =
            std::mem::replace(&mut self.get_peer(node).borrow_mut().link_speed, speed) != speed;
        if has_changed {
            self.wake_leader_subscribers();
        }
        has_changed
    }

    /// Iterates over the *neighbors*, which are the monitored matching nodes of other zones.
    fn iterate_neighbors(&self) -> impl Iterator<Item = NodeId> {
        let (placement, nodes) = (self.get_placement(), self.state.view.borrow().monitored_peers);
        let zone = placement.get_node(self.get_local_node()).zone;
        nodes.iter().filter(move |&node| {
            placement.get_node(node).is_matching && placement.get_node(node).zone != zone
        })
    }

    /// Iterates over the speeds of the unsuspected neighbors.
    fn iterate_neighbor_speeds(&self) -> impl Iterator<Item = LinkSpeed> {
        let nodes = self.iterate_neighbors().filter(|&node| !self.is_suspected(node));
        nodes.map(|node| self.get_link_speed(node))
    }

    /// Returns the shortest recent round trip and the number of links that have one, if two do.
    fn find_best_round_trip(&self) -> Option<(Duration, u32)> {
        let (best, link_count) = match self.measure_links(self.iterate_neighbors()) {
            (_, 1) => self.measure_links(self.iterate_remote_nodes()),
            measurement => measurement,
        };
        (link_count >= 2).then_some((best, link_count))
    }

    /// Returns the shortest recent round trip to one of `nodes`, and how many of them have one.
    fn measure_links(&self, nodes: impl Iterator<Item = NodeId>) -> (Duration, u32) {
        let earliest_time = self.get_time() - self.state.detector.heartbeat_interval * 5 / 2;
        let (mut best, mut link_count) = (Duration::MAX, 0);
        for node in nodes {
            if let Some(link) = &self.get_peer(node).borrow().link
                && link.sample_time > earliest_time
            {
                (best, link_count) = (best.min(link.round_trip.latest_sample), link_count + 1);
            }
        }
        (best, link_count)
    }
}

//! The end of a link that dials, and so chooses when and by which route to connect.
//!
//! - Without a working direct link it dials directly, again and again. A cut silences a connection
//!   attempt without failing it, so attempts overlap: the oldest is kept, for a slow network, and
//!   the others are replaced, for a cut that has just healed.
//! - If the peer stays unreachable although a third node reports a working direct link to it, it
//!   also dials through that node.
//! - A direct connection replaces a working relayed link only after it has carried heartbeats for
//!   [`DIRECT_RETURN_DELAY`], so an intermittent direct path causes no flapping.
//! - If a direct link stays too slow for orders, it measures a new direct and a new relayed
//!   connection side by side, and switches if the relay is twice as fast. The load of either end and
//!   the link's own backlog therefore cause no switch.

use super::attempt::Attempt;
use super::connection::{AuthenticatedConnection, Dial, HANDSHAKE_TIMEOUT};
use super::handshake::{DialRequest, Purpose};
use super::link::{Link, LinkError};
use crate::{LinkId, NodeId, Peers};
use lotus_runtime::Time;
use std::time::Duration;

/// How long an attempt may make no progress before another starts beside it.
const REDIAL_INTERVAL: Duration = Duration::from_millis(40);

/// The same, while a relayed link works.
const RELAYED_REDIAL_INTERVAL: Duration = Duration::from_millis(500);

/// How long a direct connection must work before it replaces a working relayed link.
const DIRECT_RETURN_DELAY: Duration = Duration::from_secs(5);

/// How many heartbeat intervals a direct attempt gets before a relay is tried. The third node's
/// report is also revoked within this time if the peer has in fact failed.
const RELAY_DELAY_INTERVALS: u32 = 2;

/// A path is slow once all of its round trips have been slow for this long.
const SLOW_DURATION: Duration = Duration::from_millis(400);

/// The round trips by which each route is judged in a comparison.
const COMPARISON_SAMPLE_COUNT: usize = 8;

/// The time between two comparisons of routes.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(5);

/// When a calibrated attempt becomes the link.
#[derive(Clone, Copy)]
enum Promotion {
    Immediate,
    /// After [`DIRECT_RETURN_DELAY`] in which it was neither silent nor slower than this round trip.
    AfterProbation(Duration),
    /// It is only measured.
    Never,
}

/// The search for a faster route than a working direct link.
#[derive(Clone, Copy)]
enum Comparison {
    /// It starts at this time, unless the link has a fast round trip first.
    Waiting(Time),
    Measuring,
    Switching,
}

enum Stage {
    Authenticating(Box<Dial>),
    Calibrating(Box<Attempt>),
}

impl Stage {
    fn get_last_progress(&self) -> Time {
        match self {
            Self::Authenticating(dial) => dial.last_progress,
            Self::Calibrating(attempt) => attempt.last_progress,
        }
    }
}

/// The connection attempts by one kind of route.
#[derive(Default)]
struct Route {
    /// Oldest first.
    attempts: Vec<Stage>,
    last_dial: Option<Time>,
}

impl Route {
    fn is_dial_due(&self, now: Time, interval: Duration) -> bool {
        let mut times = self.attempts.iter().map(Stage::get_last_progress).chain(self.last_dial);
        times.all(|time| now >= time + interval)
    }

    /// Returns the best round trip, once there are enough for a comparison.
    fn find_best_round_trip(&self) -> Option<Duration> {
        let Stage::Calibrating(attempt) = self.attempts.first()? else { return None };
        (attempt.sample_count >= COMPARISON_SAMPLE_COUNT).then_some(attempt.best_round_trip)
    }

    fn dial(&mut self, peers: &Peers, acceptor: NodeId, relay: Option<NodeId>) {
        let token = peers.state.authenticator.borrow_mut().generate_token();
        let request = DialRequest { acceptor, relay, purpose: Purpose::Link(token) };
        self.attempts.truncate(1);
        self.attempts.push(Stage::Authenticating(Box::new(start_dial(peers, request))));
        self.last_dial = Some(peers.get_time());
    }
}

fn start_dial(peers: &Peers, request: DialRequest) -> Dial {
    Dial::start(peers, request, peers.get_link_waker(request.acceptor))
}

pub(super) struct Dialer {
    peers: Peers,
    node: NodeId,
    direct: Route,
    relayed: Route,
    relay_available_since: Option<Time>,
    /// Rotates through the possible relays.
    relay_dial_count: usize,
    comparison: Comparison,
    bulk_dial: Option<(LinkId, Dial)>,
    /// A replaced link and when to close it. If the peer saw it close before `Ready` arrived on its
    /// successor, it would suspect this node.
    retired_link: Option<(Link, Time)>,
}

impl Dialer {
    pub fn new(peers: Peers, node: NodeId) -> Self {
        Self {
            peers,
            node,
            direct: Route::default(),
            relayed: Route::default(),
            relay_available_since: None,
            relay_dial_count: node.get_index(),
            comparison: Comparison::Waiting(Time::ZERO),
            bulk_dial: None,
            retired_link: None,
        }
    }

    /// Starts and advances connection attempts. Returns whether it must be polled at the next tick.
    pub fn poll(&mut self) -> bool {
        let now = self.peers.get_time();
        self.retired_link.take_if(|(_, deadline)| now >= *deadline);
        self.poll_bulk_dial();
        let working_link = self.peers.read_link(self.node, |link| link.request.relay);
        let working_link = working_link.filter(|_| !self.peers.is_suspected(self.node));
        let round_trip = self.peers.read_link(self.node, |link| link.round_trip.latest_sample);
        let round_trip = round_trip.unwrap_or_default();
        self.relay_available_since.take_if(|_| working_link.is_some());
        if working_link == Some(None) {
            let is_comparing = self.compare_routes(round_trip, now);
            return is_comparing || self.bulk_dial.is_some() || self.retired_link.is_some();
        }

        self.comparison = Comparison::Waiting(now + SLOW_DURATION);
        let is_relayed = working_link.is_some();
        let mut promotion = Promotion::Immediate;
        if is_relayed {
            self.relayed.attempts.clear();
            // Both limits are stricter than those of a comparison, so the link does not flap.
            let deadline = self.peers.state.detector.order_deadline;
            promotion = Promotion::AfterProbation((deadline / 4).max(round_trip * 3 / 2));
        }
        let Self { peers, node, direct, relayed, .. } = self;
        let ready_attempt = poll_route(peers, *node, direct, promotion)
            .or_else(|| poll_route(peers, *node, relayed, Promotion::Immediate));
        if let Some(attempt) = ready_attempt {
            self.install_link(attempt, now);
            return true;
        }
        if is_relayed {
            self.record_direct_path();
        } else {
            self.dial_relay_if_due(now);
        }
        let interval = if is_relayed { RELAYED_REDIAL_INTERVAL } else { REDIAL_INTERVAL };
        if self.direct.is_dial_due(now, interval) {
            self.direct.dial(&self.peers, self.node, None);
        }
        true
    }

    /// Publishes whether the direct attempt on probation answers within `order_deadline`.
    fn record_direct_path(&self) {
        for stage in &self.direct.attempts {
            if let Stage::Calibrating(attempt) = stage
                && attempt.is_calibrated()
                && attempt.latest_round_trip < self.peers.state.detector.order_deadline
            {
                let timeout = attempt.latest_round_trip + self.peers.get_failure_timeout(self.node);
                self.peers.get_peer(self.node).borrow_mut().direct_path_expiry =
                    attempt.last_progress + timeout;
            }
        }
    }

    /// `round_trip` is the latest of the direct link. Returns whether a comparison is under way.
    fn compare_routes(&mut self, round_trip: Duration, now: Time) -> bool {
        let limit = self.peers.state.detector.order_deadline / 2;
        let next_comparison = Comparison::Waiting(now + COMPARISON_INTERVAL);
        self.comparison = match self.comparison {
            Comparison::Waiting(time) if round_trip <= limit => {
                Comparison::Waiting(time.max(now + SLOW_DURATION))
            }
            Comparison::Waiting(time) if now < time => self.comparison,
            Comparison::Waiting(_) => self.start_comparison(round_trip, now),
            _ if self.relayed.attempts.is_empty() || self.direct.attempts.is_empty() => {
                next_comparison
            }
            Comparison::Measuring => {
                let round_trips = [&mut self.direct, &mut self.relayed].map(|route| {
                    poll_route(&self.peers, self.node, route, Promotion::Never);
                    route.find_best_round_trip()
                });
                match round_trips {
                    [Some(direct), Some(relayed)] if direct > limit.max(relayed * 2) => {
                        tracing::warn!(
                            peer = self.node.0,
                            ?direct,
                            ?relayed,
                            "the direct path is slow"
                        );
                        Comparison::Switching
                    }
                    [Some(_), Some(_)] => next_comparison,
                    _ => Comparison::Measuring,
                }
            }
            Comparison::Switching => {
                match poll_route(&self.peers, self.node, &mut self.relayed, Promotion::Immediate) {
                    Some(attempt) => {
                        self.install_link(attempt, now);
                        next_comparison
                    }
                    None => Comparison::Switching,
                }
            }
        };
        let is_waiting = matches!(self.comparison, Comparison::Waiting(_));
        if is_waiting {
            self.direct.attempts.clear();
            self.relayed.attempts.clear();
        }
        !is_waiting
    }

    /// Dials by both routes, unless no relay is near enough to halve `round_trip`.
    fn start_comparison(&mut self, round_trip: Duration, now: Time) -> Comparison {
        let mut relays = self.list_relays();
        relays.retain(|&relay| self.peers.get_round_trip(relay) < Some(round_trip / 2));
        if relays.is_empty() {
            return Comparison::Waiting(now + SLOW_DURATION);
        }
        self.direct.dial(&self.peers, self.node, None);
        self.dial_next_relay(&relays);
        Comparison::Measuring
    }

    fn list_relays(&self) -> Vec<NodeId> {
        let mut relays = self.peers.find_relays(self.node);
        relays.retain(|&relay| self.peers.has_address(relay));
        relays
    }

    fn dial_next_relay(&mut self, relays: &[NodeId]) {
        self.relay_dial_count += 1;
        let relay = relays[self.relay_dial_count % relays.len()];
        self.relayed.dial(&self.peers, self.node, Some(relay));
    }

    fn dial_relay_if_due(&mut self, now: Time) {
        let relays = self.list_relays();
        if relays.is_empty() {
            self.relay_available_since = None;
            return;
        }
        let Some(available_since) = self.relay_available_since else {
            // The peer may just have restarted or been reconnected, so try directly first.
            self.relay_available_since = Some(now);
            return self.direct.dial(&self.peers, self.node, None);
        };
        let delay = self.peers.state.detector.heartbeat_interval * RELAY_DELAY_INTERVALS;
        if now >= available_since + delay && self.relayed.is_dial_due(now, REDIAL_INTERVAL) {
            self.dial_next_relay(&relays);
        }
    }

    fn install_link(&mut self, attempt: Attempt, now: Time) {
        // The acceptor's rule for stale connections depends on this.
        self.direct.attempts.clear();
        self.relayed.attempts.clear();
        self.relay_available_since = None;
        let previous = self.peers.install_link(self.node, attempt);
        self.retired_link = previous.map(|link| (link, now + HANDSHAKE_TIMEOUT));
        let link = self.peers.read_link(self.node, |link| (link.id, link.get_bulk_request()));
        self.bulk_dial = link.map(|(id, request)| (id, start_dial(&self.peers, request)));
    }

    fn poll_bulk_dial(&mut self) {
        let Some((link, mut dial)) = self.bulk_dial.take() else { return };
        if self.peers.get_link(self.node) == Some(link) {
            match dial.poll(&self.peers) {
                Ok(Some(_)) => self.peers.install_bulk_connection(self.node, dial.socket),
                Ok(None) => self.bulk_dial = Some((link, dial)),
                Err(error) => self.peers.reset_link(self.node, error),
            }
        }
    }
}

/// Advances the attempts of `route`, and returns the first on which `Ready` was sent.
fn poll_route(
    peers: &Peers,
    node: NodeId,
    route: &mut Route,
    promotion: Promotion,
) -> Option<Attempt> {
    for stage in std::mem::take(&mut route.attempts) {
        match poll_stage(peers, stage, promotion) {
            Ok((Stage::Calibrating(attempt), true)) => return Some(*attempt),
            Ok((stage, _)) => route.attempts.push(stage),
            Err(error) => report_failure(peers, node, error),
        }
    }
    None
}

/// Returns the next stage and whether `Ready` was sent.
fn poll_stage(
    peers: &Peers,
    stage: Stage,
    promotion: Promotion,
) -> Result<(Stage, bool), LinkError> {
    let now = peers.get_time();
    let mut attempt = match stage {
        Stage::Authenticating(mut dial) => {
            let Some(remote) = dial.poll(peers)? else {
                return Ok((Stage::Authenticating(dial), false));
            };
            let (Dial { socket, request, .. }, serial) = (*dial, peers.generate_serial());
            let connection = AuthenticatedConnection { socket, remote, request, serial };
            let mut attempt = Box::new(Attempt::new(connection, peers));
            attempt.send_heartbeat(peers)?;
            attempt
        }
        Stage::Calibrating(attempt) => attempt,
    };
    attempt.poll(peers)?;
    let is_on_probation = match promotion {
        Promotion::Immediate => false,
        Promotion::AfterProbation(max_round_trip) => {
            if attempt.latest_round_trip <= max_round_trip {
                attempt.last_fast_time = now;
            } else if now >= attempt.last_fast_time + SLOW_DURATION {
                attempt.stable_since = now;
            }
            now < attempt.stable_since + DIRECT_RETURN_DELAY
        }
        Promotion::Never => true,
    };
    let reply_delay = peers.state.detector.heartbeat_interval / 2;
    if !attempt.is_reply_due || (is_on_probation && now < attempt.last_progress + reply_delay) {
        return Ok((Stage::Calibrating(attempt), false));
    }
    attempt.send_heartbeat(peers)?;
    let is_ready = attempt.is_calibrated() && !is_on_probation;
    if is_ready {
        attempt.send_ready()?;
    }
    Ok((Stage::Calibrating(attempt), is_ready))
}

/// Records why an attempt failed, and logs it unless the cause is unchanged.
fn report_failure(peers: &Peers, node: NodeId, error: LinkError) {
    let last_error = &mut peers.get_peer(node).borrow_mut().last_error;
    if last_error.as_ref() != Some(&error) {
        let address = peers.get_address(node);
        tracing::warn!(peer = node.0, %address, cause = %error, "cannot connect to a peer");
        *last_error = Some(error);
    }
}

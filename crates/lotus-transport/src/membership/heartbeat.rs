//! Sends and receives heartbeats, and applies the timeouts at every tick.

use super::activity::IDLE_TICK_COUNT;
use super::speed::SpeedEstimator;
use super::{RemoteClock, SilentTicks};
use crate::transport::LinkError;
use crate::wire::{Heartbeat, Probe};
use crate::{NodeId, Peers};
use lotus_runtime::{Context, Outcome, Process, Time};
use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

/// A link is reset when its peer has been suspected for this many timeouts. Until then a short
/// pause or cut loses no frame; afterwards no frame that it held back is delivered.
const RESET_TIMEOUT_COUNT: u32 = 4;

impl Peers {
    /// Returns the start and the end of the last time during which the local node did not run.
    pub fn get_last_pause(&self) -> Option<(lotus_runtime::Time, lotus_runtime::Time)> {
        self.state.view.borrow().pause.last_pause
    }

    /// Returns the next multiple of the heartbeat interval in wall time. Nodes with synchronized
    /// clocks then tick together, so an idle node reads many heartbeats in one wakeup.
    pub(crate) fn get_next_tick(&self) -> Time {
        let interval = self.state.detector.heartbeat_interval;
        // The margin keeps a timer that fires early in wall time from ticking twice.
        let margin = interval / 4;
        let wall_time = Duration::from_nanos(self.state.system.get_wall_time()) + margin;
        let phase = Duration::from_nanos((wall_time.as_nanos() % interval.as_nanos()) as u64);
        self.get_time() + (margin + interval - phase)
    }

    /// Notices a pause of the local node. Every process calls this before it reads from a link.
    pub(crate) fn record_activity(&self) {
        let Some(pause) = self.state.view.borrow_mut().pause.record_activity(self.get_time())
        else {
            return;
        };
        if pause >= Self::MIN_ABSENCE {
            self.state.view.borrow_mut().absence_end_time = self.get_time();
        }
        tracing::warn!(?pause, "the local node was paused");
        let summary = format_args!("Node {} was paused", self.get_local_node().0);
        let cause = format_args!("its scheduler did not run for {pause:.1?}");
        self.state.system.record_event("pause", summary, cause);
        for node in self.iterate_remote_nodes() {
            // By now the peer has reset its end, and the unread frames are as old as the pause.
            if pause > self.get_failure_timeout(node) * (RESET_TIMEOUT_COUNT + 1) {
                self.reset_link(node, LinkError::Paused(pause));
            }
        }
    }

    pub(crate) fn create_heartbeat(
        &self,
        clock: &mut RemoteClock,
        is_receiver_silent: bool,
    ) -> Heartbeat {
        Heartbeat {
            send_time: self.get_time().0,
            wall_time: self.state.system.get_wall_time(),
            echo: clock.take_echo(),
            is_receiver_silent,
            is_receiver_erratic: false,
            is_lossy: false,
            direct_peers: self.state.view.borrow().direct_peers,
            claims: self.get_peer(self.get_local_node()).borrow().claims.clone(),
            published_groups: self
                .get_peer(self.get_local_node())
                .borrow()
                .published_groups
                .clone(),
            link_speed: self.get_link_speed(self.get_local_node()),
            is_gateway: self.get_peer(self.get_local_node()).borrow().is_gateway,
            idle_after: None,
            probe: None,
        }
    }

    /// Sends a heartbeat to the remote `node`, if there is a link.
    pub(crate) fn send_heartbeat(&self, node: NodeId) {
        self.send_heartbeat_with_probe(node, None);
    }

    pub(super) fn send_heartbeat_with_probe(&self, node: NodeId, probe: Option<Probe>) {
        let is_receiver_silent = self.is_suspected(node) && self.is_silent(node);
        let mut peer = self.get_peer(node).borrow_mut();
        let Some(link) = &mut peer.link else { return };
        if probe.is_some() {
            link.activity.record_sent_probe(self.get_time());
        }
        let idle_after = link.activity.get_idle_declaration();
        // The first frame on an idle link follows a heartbeat, which renews the clock offset.
        link.is_heartbeat_deferred = idle_after.is_some();
        link.activity.announced_peers = self.state.view.borrow().direct_peers;
        let socket = link.socket.clone();
        let is_receiver_erratic = link.silence.is_peer_erratic(self.get_time());
        let is_lossy = link.loss.is_outbound_lossy;
        let heartbeat = self.create_heartbeat(&mut peer.clock, is_receiver_silent);
        let heartbeat = Heartbeat { idle_after, probe, is_receiver_erratic, is_lossy, ..heartbeat };
        drop(peer);
        // A failure has reset the link.
        let _ = self.write_socket(node, &socket, |output| heartbeat.encode(output));
    }

    pub(crate) fn handle_heartbeat(&self, node: NodeId, heartbeat: Heartbeat) {
        // A round trip that spans a pause or a cut would only delay the next detection.
        let is_sample_valid =
            !self.is_suspected(node) && !self.is_late(node) && self.has_listened_to(node);
        let is_monitored = self.state.view.borrow().monitored_peers.contains(node);
        let mut peer = self.get_peer(node).borrow_mut();
        let round_trip = peer.clock.record_heartbeat(&heartbeat, self.get_time());
        let send_time = peer.clock.convert_time(Time(heartbeat.send_time), self.get_time());
        if let Some(link) = &mut peer.link {
            link.input_delay = self.get_time() - send_time;
            link.is_local_node_silent = heartbeat.is_receiver_silent;
            link.silence.is_local_node_erratic = heartbeat.is_receiver_erratic;
            link.loss.is_inbound_lossy = heartbeat.is_lossy;
            link.activity.record_heartbeat(heartbeat.idle_after, self.get_time());
            if heartbeat.probe.is_some() {
                link.activity.record_received_request();
            }
            if let Some(round_trip) = round_trip.filter(|_| is_sample_valid) {
                link.round_trip.record_sample(round_trip);
                link.sample_time = self.get_time();
            }
            // Behind a backlog the echoes are rare. The next one will have taken at least this long.
            let echo_delay = (self.get_time() - link.echo_time)
                .saturating_sub(self.state.detector.heartbeat_interval * 2);
            if round_trip.is_some() {
                link.echo_time = self.get_time();
            } else if is_sample_valid && is_monitored && !echo_delay.is_zero() {
                link.round_trip.latest_sample = link.round_trip.latest_sample.max(echo_delay);
                link.sample_time = self.get_time();
            }
        }
        // A link can start and end between two ticks, which both find none.
        peer.silent_ticks = SilentTicks::default();
        peer.direct_peers = heartbeat.direct_peers;
        peer.published_groups = heartbeat.published_groups;
        peer.is_gateway = heartbeat.is_gateway;
        let has_new_claims = peer.claims != heartbeat.claims;
        peer.claims = heartbeat.claims;
        drop(peer);
        self.update_mirrors(node);
        self.set_link_speed(node, heartbeat.link_speed);
        if has_new_claims {
            self.refresh_view();
        }
        if let Some(probe) = heartbeat.probe {
            self.handle_probe(node, probe);
        }
    }

    fn reset_link_if_overdue(&self, node: NodeId) {
        let limit = self.get_failure_timeout(node) * RESET_TIMEOUT_COUNT;
        let suspected_since = self.get_peer(node).borrow().suspected_since;
        if suspected_since.is_some_and(|since| self.get_time() >= since + limit) {
            self.reset_link(node, LinkError::Suspected(limit));
        }
    }

    /// Sends the heartbeat to `node` that is due at the tick numbered `tick_number`, if there is one.
    /// Those of idle links are spread over the ticks.
    fn send_due_heartbeat(&self, node: NodeId, tick_number: u32) {
        let view = self.state.view.borrow();
        let can_be_idle = !view.monitored_peers.contains(node) && !self.is_suspected(node);
        let phase = u32::from(node.0 + self.get_local_node().0);
        let is_due = self.get_peer(node).borrow_mut().link.as_mut().is_some_and(|link| {
            link.activity.handle_tick(can_be_idle)
                || link.activity.announced_peers != view.direct_peers
                || tick_number == phase % IDLE_TICK_COUNT
        });
        drop(view);
        if is_due {
            self.send_or_defer_heartbeat(node);
        }
    }

    /// On a busy link the heartbeat waits for the next frame, to cost no write of its own, but at
    /// most until the next tick. The gap between frames stays within 1.5 intervals.
    fn send_or_defer_heartbeat(&self, node: NodeId) {
        let busy_since = self.get_time() - self.state.detector.heartbeat_interval / 2;
        if let Some(link) = &mut self.get_peer(node).borrow_mut().link
            && link.last_send > busy_since
            && !link.is_heartbeat_deferred
        {
            link.is_heartbeat_deferred = true;
            return;
        }
        self.send_heartbeat(node);
    }
}

/// Runs on the scheduler thread, so a node whose scheduler is stuck looks dead.
pub(crate) struct MembershipProcess {
    peers: Peers,
    /// The peers in the order of their heartbeats. Each write delays the later ones after they were
    /// timestamped, so the order rotates to give every peer accurate clock samples.
    nodes: VecDeque<NodeId>,
    /// Counts modulo [`IDLE_TICK_COUNT`].
    tick_number: u32,
    next_tick_time: Time,
    next_check_time: Time,
    /// The most that the timer has been late, in this tick and the two before it.
    timer_lags: [Duration; 3],
    speed: SpeedEstimator,
}

impl MembershipProcess {
    pub fn new(peers: Peers) -> Self {
        Self {
            nodes: VecDeque::new(),
            tick_number: 0,
            next_tick_time: peers.get_next_tick(),
            next_check_time: Time::MAX,
            timer_lags: Default::default(),
            speed: SpeedEstimator::new(peers.state.detector),
            peers,
        }
    }

    fn handle_tick(&mut self) {
        let peers = &self.peers;
        for node in peers.iterate_remote_nodes() {
            peers.count_silent_tick(node);
            peers.measure_backlog(node);
            peers.update_suspicion(node);
            peers.reset_link_if_overdue(node);
            peers.send_due_keepalive(node);
        }
        peers.report_overdue_peers();
        peers.store_recoveries();
        self.tick_number = (self.tick_number + 1) % IDLE_TICK_COUNT;
        self.nodes.extend(peers.iterate_remote_nodes().skip(self.nodes.len()));
        self.nodes.iter().for_each(|&node| peers.send_due_heartbeat(node, self.tick_number));
        self.nodes.rotate_left(self.nodes.len().min(1));
        self.speed
            .handle_tick(peers, self.timer_lags.into_iter().fold(Duration::ZERO, Duration::max));
        self.timer_lags = [Duration::ZERO, self.timer_lags[0], self.timer_lags[1]];
        self.next_tick_time = peers.get_next_tick();
    }
}

impl Process for MembershipProcess {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        context.set_timer(self.next_tick_time);
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        let now = context.get_time();
        self.peers.record_activity();
        let lag = now - self.next_tick_time.min(self.next_check_time);
        self.timer_lags[0] = self.timer_lags[0].max(lag);
        if now >= self.next_tick_time {
            self.handle_tick();
        }
        if now >= self.next_check_time || self.next_check_time == Time::MAX {
            self.next_check_time = self.peers.check_lateness();
        }
        context.set_timer(self.next_tick_time.min(self.next_check_time));
        Ok(())
    }
}

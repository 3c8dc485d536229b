//! Which gateway a session uses, and when it should change.
//!
//! A session leaves a failed gateway at once. A planned move, which a gateway requests or which
//! returns the session to its first gateway, starts with a probe while trading continues.

use super::probe::{Probe, ProbeState};
use crate::gateways::{Departure, Gateway, GatewayDirectory};
use crate::machine::{CommandQueue, MILLISECOND};
use crate::{ConnectionId, ReconnectPriority, SessionOptions, retry::Timeout};
use lotus_protocol::ClientMessage;
use rand::Rng;
use std::{ops::Range, sync::Arc};

/// Time between attempts to return to the first gateway. Its spread paces the returning sessions.
const RETURN_DELAY_NS: Range<u64> = 5000 * MILLISECOND..15_000 * MILLISECOND;
/// Time between attempts to find a target for a move that the gateway has requested.
const MOVE_RETRY_DELAY_NS: Range<u64> = 20 * MILLISECOND..60 * MILLISECOND;

#[derive(Debug)]
pub(super) struct GatewaySelector {
    pub directory: GatewayDirectory,
    /// The gateway in use, or the last one tried.
    pub current: Arc<Gateway>,
    first: Arc<Gateway>,
    probe: Option<Box<Probe>>,
    /// When the next planned move starts. `None` unless the session is logged in.
    attempt_time: Option<u64>,
    /// The attempts since the gateway has asked for a move, if it has.
    attempt_count: Option<u32>,
}

impl GatewaySelector {
    pub fn new(options: &SessionOptions, directory: GatewayDirectory) -> Self {
        assert!(!options.gateways.is_empty(), "options.gateways is empty");
        let address = options.gateways[options.first_gateway_index % options.gateways.len()];
        let first = directory.get_gateway(address);
        let current = first.clone();
        Self { directory, current, first, probe: None, attempt_time: None, attempt_count: None }
    }

    pub fn set_directory(&mut self, directory: GatewayDirectory) {
        self.current = directory.get_gateway(self.current.address);
        self.first = directory.get_gateway(self.first.address);
        self.directory = directory;
    }

    /// Returns why a session with a request should leave now, if it should.
    #[inline]
    pub fn find_departure(&self, now: u64) -> Option<Departure> {
        self.current.get_departure().filter(|_| self.directory.has_alternative(&self.current, now))
    }

    pub fn select_next_gateway(&mut self, now: u64, random: &mut impl Rng) {
        let get_rank = |gateway: &Gateway| gateway.get_rank(now);
        if let Some(next) = self.directory.select_gateway(&self.current, random, get_rank) {
            self.current = next;
        }
    }

    pub fn handle_login(&mut self, now: u64, random: &mut impl Rng) {
        self.current.record_readiness();
        self.attempt_time = (self.current.address != self.first.address)
            .then(|| now + random.random_range(RETURN_DELAY_NS));
    }

    pub fn handle_move_request(&mut self, now: u64) {
        self.current.record_failure(now);
        (self.attempt_time, self.attempt_count) = (Some(now), Some(0));
    }

    /// Ends any planned move and closes the probe.
    pub fn handle_disconnect(&mut self, commands: &mut CommandQueue) {
        (self.attempt_time, self.attempt_count) = (None, None);
        if let Some(probe) = self.probe.take() {
            commands.close(probe.connection);
        }
    }

    /// Takes over `connection` to the silent current gateway. One such connection stays open, since
    /// the sessions that remain there send nothing that would reveal its recovery.
    pub fn monitor_connection(
        &mut self,
        connection: ConnectionId,
        timeout: Timeout,
        commands: &mut CommandQueue,
    ) {
        let permit @ Some(_) = self.current.acquire_probe_permit() else {
            return commands.close(connection);
        };
        commands.send(connection, &ClientMessage::Heartbeat { client_time: 0 });
        let (gateway, state) = (self.current.clone(), ProbeState::Monitoring);
        self.probe = Some(Box::new(Probe { connection, gateway, state, timeout, _permit: permit }));
    }

    pub fn find_probe(&mut self, connection: ConnectionId) -> Option<&mut Probe> {
        self.probe.as_deref_mut().filter(|probe| probe.connection == connection)
    }

    #[inline]
    pub fn is_target_ready(&self) -> bool {
        self.probe.as_ref().is_some_and(|probe| matches!(probe.state, ProbeState::Ready { .. }))
    }

    /// Returns the target of a planned move and its connection, once the session should log in there.
    pub fn take_target(
        &mut self,
        now: u64,
        has_outstanding: bool,
    ) -> Option<(Arc<Gateway>, ConnectionId)> {
        let is_due = |probe: &mut Box<Probe>| match probe.state {
            ProbeState::Ready { move_time } => !has_outstanding || now >= move_time,
            _ => false,
        };
        self.probe.take_if(is_due).map(|probe| (probe.gateway, probe.connection))
    }

    pub fn get_deadline(&self, may_connect: bool) -> Option<u64> {
        let attempt_time = self.attempt_time.filter(|_| may_connect);
        self.probe.as_ref().map(|probe| probe.get_deadline()).or(attempt_time)
    }

    /// Returns the priority of the next probe's connection, if one is planned.
    pub fn get_probe_priority(&self) -> Option<ReconnectPriority> {
        self.attempt_time.filter(|_| self.probe.is_none()).map(|_| match self.attempt_count {
            Some(_) => ReconnectPriority::Busy,
            None => ReconnectPriority::Optional,
        })
    }

    pub fn advance_probe(&mut self, now: u64, commands: &mut CommandQueue) {
        self.probe.iter_mut().for_each(|probe| probe.handle_timer(now));
        if let Some(probe) = self.probe.take_if(|probe| probe.state == ProbeState::Finished) {
            commands.close(probe.connection);
        }
    }

    pub fn start_due_probe(
        &mut self,
        now: u64,
        probe_timeout_ns: u64,
        commands: &mut CommandQueue,
        random: &mut impl Rng,
    ) {
        if self.probe.is_some() || self.attempt_time.is_none_or(|time| now < time) {
            return;
        }
        let (target, delay_ns) = match &mut self.attempt_count {
            None => (Some(self.first.clone()).filter(|first| first.is_listed()), RETURN_DELAY_NS),
            Some(attempt_count) => {
                *attempt_count += 1;
                // The first attempt ignores health, and so finds a gateway that has just restarted.
                let get_rank =
                    |gateway: &Gateway| gateway.get_rank(now).filter(|_| *attempt_count > 1);
                let target = self.directory.select_gateway(&self.current, random, get_rank);
                (target, MOVE_RETRY_DELAY_NS)
            }
        };
        self.attempt_time = Some(now + random.random_range(delay_ns));
        let Some(gateway) = target else { return };
        let permit = gateway.get_rank(now).map(|_| gateway.acquire_probe_permit());
        if matches!(permit, Some(None)) {
            return;
        }
        let connection = commands.connect(gateway.address);
        commands.send(connection, &ClientMessage::Probe);
        self.probe = Some(Box::new(Probe {
            connection,
            gateway,
            state: ProbeState::Connecting,
            timeout: Timeout::start(now, probe_timeout_ns),
            _permit: permit.flatten(),
        }));
    }
}

//! Heartbeats, clock samples and the response timeout of one logged-in connection.

use super::{clock::ClockOffset, outstanding::OutstandingRequests, silence::SilenceDetector};
use crate::{gateways::Gateway, machine::MILLISECOND, retry::Timeout};
use lotus_types::RequestId;

/// Delay before the first extra heartbeat after a slow exchange. Each further one waits four times
/// as long, so a network that is always slow costs a few heartbeats per login.
pub(super) const FIRST_REFINEMENT_DELAY_NS: u64 = MILLISECOND;

/// A session leaves a gateway that others hear after this many response timeouts for one message.
/// They cover three retransmissions by TCP.
const MAX_TIMEOUT_COUNT: u64 = 8;

/// The message whose response is awaited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Awaited {
    Request(RequestId),
    /// Holds the send time.
    Heartbeat(u64),
    /// Every outstanding request is pending or in doubt. A heartbeat follows after one step, since
    /// nothing else would reveal a gateway that stopped afterwards.
    Outcome,
}

/// What a timer requires of the session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TimerAction {
    SendHeartbeat,
    Disconnect,
}

#[derive(Debug)]
pub(super) struct Liveness {
    pub clock: ClockOffset,
    pub order_deadline_ns: u64,
    pub silence: SilenceDetector,
    /// That of the last exchange.
    round_trip_ns: u64,
    heartbeat_interval_ns: u64,
    response_timeout_ns: u64,
    next_heartbeat_time: u64,
    refinement_delay_ns: u64,
    /// Send time of the heartbeat that has no reply yet. There is at most one.
    heartbeat_send_time: Option<u64>,
    /// The timeout restarts whenever the awaited message changes, so a gateway that is working
    /// through a backlog keeps its sessions.
    awaited: Option<(Awaited, Timeout)>,
}

impl Liveness {
    pub fn new(
        now: u64,
        clock: ClockOffset,
        order_deadline_ns: u64,
        heartbeat_interval_ns: u64,
        response_timeout_ns: u64,
        first_heartbeat_time: u64,
    ) -> Self {
        let mut liveness = Self {
            clock,
            order_deadline_ns,
            silence: SilenceDetector::default(),
            round_trip_ns: clock.get_uncertainty(),
            heartbeat_interval_ns,
            response_timeout_ns,
            next_heartbeat_time: first_heartbeat_time,
            refinement_delay_ns: FIRST_REFINEMENT_DELAY_NS,
            heartbeat_send_time: None,
            awaited: None,
        };
        liveness.schedule_refinement(now);
        liveness
    }

    pub fn get_deadline(&self) -> u64 {
        let deadline = match (self.awaited, self.heartbeat_send_time) {
            (Some((_, timeout)), Some(_)) => timeout.get_deadline(),
            (Some((_, timeout)), None) => timeout.get_deadline().min(self.next_heartbeat_time),
            (None, _) => self.next_heartbeat_time,
        };
        deadline.min(self.silence.get_deadline())
    }

    pub fn is_awaiting_heartbeat(&self) -> bool {
        self.heartbeat_send_time.is_some()
    }

    pub fn advance_heartbeat(&mut self, now: u64, horizon: u64) {
        if self.next_heartbeat_time <= horizon {
            self.next_heartbeat_time = self.next_heartbeat_time.min(now);
        }
    }

    pub fn record_request(&mut self, now: u64, request_id: RequestId) {
        self.await_if_idle(now, Awaited::Request(request_id));
        if self.silence.get_deadline() == u64::MAX {
            self.watch_for_silence(now);
        }
    }

    /// Covers requests that were in doubt before this connection.
    pub fn record_outstanding(&mut self, now: u64) {
        self.await_if_idle(now, Awaited::Outcome);
    }

    /// Returns whether `client_time` answers the outstanding heartbeat.
    pub fn record_reply(&mut self, now: u64, client_time: u64, gateway_time: u64) -> bool {
        let is_expected = self.heartbeat_send_time.take() == Some(client_time);
        if is_expected {
            self.round_trip_ns = now.saturating_sub(client_time);
            self.clock.add_sample(client_time, gateway_time, now);
            self.schedule_refinement(now);
        }
        is_expected
    }

    pub fn handle_timer(
        &mut self,
        now: u64,
        outstanding: &mut OutstandingRequests,
        gateway: &Gateway,
    ) -> Option<TimerAction> {
        if now >= self.silence.get_deadline() {
            if self.heartbeat_send_time.is_some() || outstanding.find_oldest_sent().is_some() {
                self.silence.finish_step(now, gateway);
                self.watch_for_silence(now);
            } else {
                self.silence = SilenceDetector::default();
                self.awaited.take_if(|_| outstanding.get_count() == 0);
            }
        }
        if let Some((previous, timeout)) = &mut self.awaited
            && now >= timeout.get_deadline()
        {
            let current = (self.heartbeat_send_time.map(Awaited::Heartbeat))
                .filter(|heartbeat| heartbeat == previous)
                .or_else(|| outstanding.find_oldest_sent().map(Awaited::Request))
                .or(self.heartbeat_send_time.map(Awaited::Heartbeat))
                .or((outstanding.get_count() > 0).then_some(Awaited::Outcome));
            if current != Some(*previous) {
                let timeout = Timeout::start(now, self.response_timeout_ns);
                self.awaited = current.map(|awaited| (awaited, timeout));
            } else if *previous == Awaited::Outcome {
                self.awaited = None;
                self.next_heartbeat_time = now;
            } else if timeout.advance(now)
                && (timeout.count_expiries() >= MAX_TIMEOUT_COUNT || gateway.admit_timeout(now))
            {
                return Some(TimerAction::Disconnect);
            }
        }
        if now < self.next_heartbeat_time || self.heartbeat_send_time.is_some() {
            return None;
        }
        self.heartbeat_send_time = Some(now);
        self.next_heartbeat_time = now + self.heartbeat_interval_ns;
        self.await_if_idle(now, Awaited::Heartbeat(now));
        self.watch_for_silence(now);
        Some(TimerAction::SendHeartbeat)
    }

    fn watch_for_silence(&mut self, now: u64) {
        let timeout_ns = SilenceDetector::compute_timeout(
            self.order_deadline_ns,
            self.round_trip_ns,
            self.response_timeout_ns,
        );
        self.silence.await_response(now, timeout_ns);
    }

    fn await_if_idle(&mut self, now: u64, awaited: Awaited) {
        let duration_ns = self.response_timeout_ns;
        self.awaited.get_or_insert_with(|| (awaited, Timeout::start(now, duration_ns)));
    }

    fn schedule_refinement(&mut self, now: u64) {
        if self.clock.get_uncertainty() <= self.order_deadline_ns / 2 {
            self.refinement_delay_ns = FIRST_REFINEMENT_DELAY_NS;
        } else if self.refinement_delay_ns < self.heartbeat_interval_ns {
            self.next_heartbeat_time = self.next_heartbeat_time.min(now + self.refinement_delay_ns);
            self.refinement_delay_ns *= 4;
        }
    }
}

//! The load of `--replay-loop`.

use super::{
    Environment, IDLE_TIMEOUT, LastSequences, Output, SessionPlan, Worker, WorkerSummary,
    send_window::SendWindow,
    sessions::{Observation, Sessions},
    storage::Recorder,
};
use anyhow::Result;
use lotus_client::{Poller, SessionEvent, SessionOptions, SessionState};
use lotus_types::{PROBE_ORDER, Timestamp};
use std::time::Duration;

/// Most unanswered orders while the history to replay is being created.
const ORDER_WINDOW: usize = 256;

/// Creates a history on the reserved symbols, then logs in again and again as a client that has lost
/// its position, and so asks for every report.
pub(super) struct ReplayLoop {
    environment: Environment,
    login: SessionPlan,
    sessions: Sessions<()>,
    missing_order_count: usize,
    window: SendWindow,
    /// Holds the one session of the loop, once the load has started.
    poller: Poller<SessionState>,
    is_started: bool,
    is_draining: bool,
    replay_count: u64,
    summary: WorkerSummary,
}

impl ReplayLoop {
    pub fn new(environment: Environment, login: SessionPlan, order_count: usize) -> Result<Self> {
        let recorder = Recorder::new(environment.partition_count, 0);
        Ok(Self {
            sessions: Sessions::new(
                &environment,
                None,
                std::slice::from_ref(&login),
                recorder,
                |_| 0,
            )?,
            missing_order_count: order_count,
            window: SendWindow::new(ORDER_WINDOW),
            poller: Poller::with_tls(&environment.tls)?,
            is_started: false,
            is_draining: false,
            replay_count: 0,
            summary: WorkerSummary::default(),
            environment,
            login,
        })
    }

    fn create_session(&self) -> SessionState {
        let gateways = self.environment.order_addresses.as_slice();
        let mut options = SessionOptions::new(gateways, self.login.get_credentials());
        options.first_gateway_index = self.replay_count as usize;
        let now = self.poller.get_time();
        let mut session = SessionState::new(options, None, now, Timestamp(now));
        session.connect(now);
        session
    }

    fn continue_replay(&mut self) -> Result<()> {
        self.poller.poll(IDLE_TIMEOUT, |_, _, event| {
            if matches!(event, SessionEvent::Anomaly(_) | SessionEvent::Stopped(_)) {
                self.summary.add_violation(format!("replay loop: {event:?}"));
            }
        })?;
        if !self.poller.get(0).is_replay_complete() {
            return Ok(());
        }
        let position = self.sessions.get_state(0).get_position().expect("the session is native");
        let expected = &position.last_report_numbers;
        let actual = &self.poller.get(0).get_position().last_report_numbers;
        if actual.iter().zip(expected).any(|(actual, expected)| actual < expected) {
            let violation = format!("a full replay ended at reports {actual:?}, not {expected:?}");
            self.summary.add_violation(violation);
        }
        self.replay_count += 1;
        self.poller.get_mut(0).disconnect();
        self.poller.flush();
        if !self.is_draining {
            *self.poller.get_mut(0) = self.create_session();
        }
        Ok(())
    }
}

impl Worker for ReplayLoop {
    fn run_iteration(&mut self) -> Result<()> {
        if self.is_started {
            self.sessions.poll(Duration::ZERO, |_| {})?;
            return self.continue_replay();
        }
        self.sessions.poll(IDLE_TIMEOUT, |Observation { event, tag, .. }| {
            if matches!(event, SessionEvent::Refused { .. } | SessionEvent::Voided { .. }) {
                self.missing_order_count += 1;
                self.window.record_refusal();
            } else if tag.is_some() && matches!(event, SessionEvent::Report { .. }) {
                self.window.record_success();
            }
        })
    }

    fn prepare_load(&mut self) -> Result<bool> {
        if !self.sessions.advance_logins()? {
            return Ok(false);
        }
        let (now, symbols) = (self.sessions.get_time(), &self.environment.reserved_symbols);
        while self.missing_order_count > 0
            && self.sessions.get_outstanding_count() < self.window.get_limit()
            && self.sessions.send(
                0,
                now,
                symbols[self.missing_order_count % symbols.len()],
                PROBE_ORDER,
                (),
            )
        {
            self.missing_order_count -= 1;
        }
        Ok(self.missing_order_count == 0 && self.sessions.get_outstanding_count() == 0)
    }

    fn start_load(&mut self, _start_time: u64) {
        self.sessions.disconnect(0);
        self.sessions.reset_counters();
        self.poller.add(self.create_session());
        self.is_started = true;
    }

    fn begin_drain(&mut self, _last_sequences: LastSequences) {
        self.is_draining = true;
    }

    fn send_results(mut self, is_settled: bool, output: &mut Output) -> Result<WorkerSummary> {
        self.summary.add_count("full_replays", self.replay_count);
        self.summary.merge(self.sessions.send_results(is_settled, output)?);
        Ok(self.summary)
    }
}

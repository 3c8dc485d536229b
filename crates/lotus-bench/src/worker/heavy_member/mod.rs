//! The load of `--heavy-member`: a firm with costly requests, a counterparty that fills the book,
//! and a bystander. All three trade their own symbol, and are recorded for the history check.

mod behavior;
mod bystander;
mod replay_check;

use super::{
    DRAIN_TIMEOUT, Environment, HeavyMemberPlan, LastSequences, Output, Worker, WorkerSummary,
    send_window::SendWindow,
    sessions::{Observation, Sessions},
    storage::Recorder,
};
use crate::report::HeavyMemberReport;
use anyhow::{Result, bail};
use behavior::{BYSTANDER_SESSION, Behavior, HEAVY_SESSIONS, Stage};
use bystander::Bystander;
use lotus_client::{SessionEvent, SessionPosition};
use lotus_types::{
    Action, OrderId, PROBE_ORDER, ProtectionAction, RejectReason, Report, ReportKind, Side, Symbol,
};
use replay_check::ReplayCheck;
use std::time::Duration;

/// The member starts this long after the load, so that the first second is a baseline.
const START_DELAY_NS: u64 = 1_000_000_000;
/// The bystander reconnects this long after the member starts.
const BYSTANDER_DELAY_NS: u64 = 20_000_000;
/// Most unanswered requests of the preparation, and most requests between two polls.
const BATCH_SIZE: usize = 2_048;
/// Most unanswered requests during the load.
const MAX_OUTSTANDING_COUNT: u64 = 65_536;
/// Requests without an effect. A throttled firm is refused one or the other, so they alternate.
const BARRIERS: [Action; 2] =
    [Action::Cancel { order_id: OrderId(u64::MAX), side: Side::Buy }, PROBE_ORDER];

#[derive(Clone, Copy)]
enum Tag {
    /// The request with this index in the current stage.
    Preparation(u64),
    /// A request of the load, with its send time.
    Heavy(u64),
    Bystander,
    /// The last request of the session at `index`. Its report follows all others.
    Barrier {
        index: usize,
        attempt: usize,
    },
}

pub(super) struct HeavyMember {
    plan: HeavyMemberPlan,
    symbol: Symbol,
    sessions: Sessions<Tag>,
    behavior: Behavior,
    bystander: Bystander,
    stage_index: usize,
    /// The indexes of the current stage's requests that remain to be sent, the next one last.
    unsent_indexes: Vec<u64>,
    preparation_window: SendWindow,
    /// Why the venue rejected a request of the preparation, if a risk limit did.
    rejection: Option<RejectReason>,
    start_time: u64,
    drain_deadline: Option<u64>,
    /// The sessions that have yet to send a barrier that is not refused, with their attempts so far.
    barrier_sessions: Vec<(usize, usize)>,
    scheduled_count: u64,
    longest_request_ns: u64,
    /// For each heavy session, the logins without a position that it has started.
    replay_counts: [u64; 2],
    replay_check: ReplayCheck,
    report: HeavyMemberReport,
}

impl HeavyMember {
    pub fn new(environment: Environment, plan: HeavyMemberPlan) -> Result<Self> {
        let recorder = Recorder::new(environment.partition_count, 0);
        Ok(Self {
            symbol: plan.symbol,
            sessions: Sessions::new(&environment, None, &plan.logins, recorder, |index| index)?,
            behavior: Behavior::new(&plan),
            bystander: Bystander::new(u64::MAX),
            stage_index: 0,
            unsent_indexes: Vec::new(),
            preparation_window: SendWindow::new(BATCH_SIZE),
            rejection: None,
            start_time: u64::MAX,
            drain_deadline: None,
            barrier_sessions: Vec::new(),
            scheduled_count: 0,
            longest_request_ns: 0,
            replay_counts: [0; 2],
            replay_check: ReplayCheck::default(),
            report: HeavyMemberReport::default(),
            plan,
        })
    }

    fn start_stage(&mut self, stage: Stage) {
        match stage {
            Stage::Send { count, .. } => self.unsent_indexes.extend((0..count).rev()),
            Stage::DisconnectBystander => self.sessions.disconnect(BYSTANDER_SESSION),
        }
    }

    fn restart_session(&mut self, index: usize, edit_position: impl FnOnce(&mut SessionPosition)) {
        let state = self.sessions.get_state(index);
        let mut position = state.get_position().expect("the session is native").clone();
        edit_position(&mut position);
        self.sessions.restart(index, &self.plan.logins[index], position);
    }

    /// Sends the requests that are due, and returns whether there were any.
    fn send_heavy_requests(&mut self, now: u64) -> bool {
        let Behavior { action, rate, burst_size, request_limit, .. } = self.behavior;
        let symbol = match action {
            Action::Protection(ProtectionAction::MassCancel { .. }) => {
                Symbol::create_wildcard(self.plan.partition)
            }
            _ => self.symbol,
        };
        let due_count = ((now - self.start_time) as f64 / 1e9 * rate) as u64 + 1;
        let count =
            (due_count.next_multiple_of(burst_size) - self.scheduled_count).min(BATCH_SIZE as u64);
        self.scheduled_count += count;
        for _ in 0..count {
            let HeavyMemberReport { journaled, unanswered, .. } = self.report;
            if journaled + unanswered < request_limit
                && unanswered < MAX_OUTSTANDING_COUNT
                && self.sessions.send(HEAVY_SESSIONS[0], now, symbol, action, Tag::Heavy(now))
            {
                self.report.unanswered += 1;
            }
        }
        count > 0
    }

    /// Asks for every report again, once the member's requests are complete or throttled.
    fn start_replays(&mut self) {
        let HeavyMemberReport { journaled, refused, unanswered, .. } = self.report;
        let is_due = journaled >= self.behavior.request_limit || (journaled > 0 && refused > 0);
        for index in HEAVY_SESSIONS {
            if is_due
                && unanswered == 0
                && self.replay_counts[index] < self.behavior.replay_limit
                && self.sessions.get_state(index).is_replay_complete()
            {
                self.replay_counts[index] += 1;
                self.restart_session(index, |position| position.last_report_numbers.clear());
            }
        }
    }

    fn has_every_report(&self) -> bool {
        self.barrier_sessions.is_empty() && self.sessions.get_outstanding_count() == 0
    }

    fn poll_sessions(&mut self, timeout: Duration) -> Result<()> {
        self.sessions.poll(timeout, |Observation { session, time, event, tag }| {
            if let SessionEvent::Report { report, .. } = event {
                self.replay_check.check_report(session, report);
                // Millions of reports take longer than the timeout, so each one restarts it.
                self.drain_deadline =
                    self.drain_deadline.map(|_| time + DRAIN_TIMEOUT.as_nanos() as u64);
            }
            match (tag, event) {
                (None, _) | (_, SessionEvent::Pending { .. }) => {}
                (Some(Tag::Bystander), _) => self.bystander.handle_outcome(time, event),
                (Some(Tag::Barrier { .. }), SessionEvent::Report { .. }) => {}
                (Some(Tag::Barrier { index, attempt }), _) => {
                    self.barrier_sessions.push((index, attempt + 1))
                }
                (Some(Tag::Heavy(send_time)), _) => {
                    self.longest_request_ns = self.longest_request_ns.max(time - send_time);
                    self.report.unanswered -= 1;
                    match event {
                        SessionEvent::Report { .. } => self.report.journaled += 1,
                        _ => self.report.refused += 1,
                    }
                }
                (
                    Some(Tag::Preparation(index)),
                    SessionEvent::Refused { .. } | SessionEvent::Voided { .. },
                ) => {
                    self.unsent_indexes.push(index);
                    self.preparation_window.record_refusal();
                }
                (
                    _,
                    SessionEvent::Report {
                        report: Report { kind: ReportKind::Rejected { reason, .. }, .. },
                        ..
                    },
                ) => {
                    self.rejection = Some(*reason);
                }
                (Some(Tag::Preparation(_)), _) => self.preparation_window.record_success(),
            }
        })
    }
}

impl Worker for HeavyMember {
    fn run_iteration(&mut self) -> Result<()> {
        let now = self.sessions.get_time();
        let is_active = now >= self.start_time && self.drain_deadline.is_none();
        if is_active {
            self.start_replays();
        }
        let is_busy = is_active && self.send_heavy_requests(now);
        if self
            .drain_deadline
            .is_none_or(|deadline| now < deadline && self.bystander.is_canceling())
        {
            self.bystander.send_request(now, |action| {
                self.sessions.connect(BYSTANDER_SESSION);
                self.sessions.send(BYSTANDER_SESSION, now, self.symbol, action, Tag::Bystander)
            });
        }
        self.barrier_sessions.retain(|&(index, attempt)| {
            !self.sessions.send(
                index,
                now,
                self.symbol,
                BARRIERS[attempt % 2],
                Tag::Barrier { index, attempt },
            )
        });
        self.poll_sessions(Duration::from_millis(u64::from(!is_busy)))
    }

    fn prepare_load(&mut self) -> Result<bool> {
        if let Some(reason) = self.rejection {
            bail!("the venue rejected an order that --heavy-member needs: {reason:?}");
        }
        if !self.sessions.advance_logins()? {
            return Ok(false);
        }
        if self.unsent_indexes.is_empty() && self.sessions.get_outstanding_count() == 0 {
            let Some(&stage) = self.behavior.stages.get(self.stage_index) else { return Ok(true) };
            self.stage_index += 1;
            self.start_stage(stage);
        }
        if let Stage::Send { session, create_action, .. } =
            self.behavior.stages[self.stage_index - 1]
        {
            let now = self.sessions.get_time();
            while self.sessions.get_outstanding_count() < self.preparation_window.get_limit()
                && let Some(&index) = self.unsent_indexes.last()
                && self.sessions.send(
                    session,
                    now,
                    self.symbol,
                    create_action(index),
                    Tag::Preparation(index),
                )
            {
                self.unsent_indexes.pop();
            }
        }
        Ok(false)
    }

    fn start_load(&mut self, start_time: u64) {
        self.sessions.reset_counters();
        self.start_time = start_time + START_DELAY_NS;
        self.bystander = Bystander::new(self.start_time + BYSTANDER_DELAY_NS);
    }

    fn begin_drain(&mut self, _last_sequences: LastSequences) {
        self.barrier_sessions.extend((0..self.sessions.get_count()).map(|index| (index, 0)));
        self.drain_deadline = Some(self.sessions.get_time() + DRAIN_TIMEOUT.as_nanos() as u64);
    }

    fn poll_drain(&mut self) -> Option<LastSequences> {
        let is_idle = self.has_every_report() && !self.bystander.is_canceling();
        (is_idle || Some(self.sessions.get_time()) > self.drain_deadline).then(Vec::new)
    }

    fn send_results(self, is_settled: bool, output: &mut Output) -> Result<WorkerSummary> {
        let has_every_report = self.has_every_report();
        let (replays, bystander) = (self.replay_counts.iter().sum(), self.bystander.into_report());
        let mut summary = self.sessions.send_results(is_settled && has_every_report, output)?;
        let longest_request_ms =
            (self.report.unanswered == 0).then(|| (self.longest_request_ns / 1_000) as f64 / 1e3);
        summary.heavy_member = Some(HeavyMemberReport {
            longest_request_ms,
            replays,
            has_every_report,
            bystander,
            ..self.report
        });
        summary.violations.extend(self.replay_check.first_violation);
        Ok(summary)
    }
}

//! Sends a workload on its schedule and measures every request.

use super::{
    BYTES_PER_SAMPLE, DRAIN_TIMEOUT, Environment, GeneratorPlan, IDLE_TIMEOUT, LastSequences,
    Notice, Output, RECORDING_BYTES_PER_REQUEST, Worker, WorkerSummary, WorkloadPlan,
    sessions::{Observation, Sessions},
    storage::{MeasurementLog, Recorder},
};
use crate::{
    sample::{Outcome, Refusal, RequestKind, Sample, compute_delay_us},
    workload::{Operation, QuoteWorkload, Step, SyntheticWorkload, Workload},
};
use anyhow::Result;
use lotus_client::SessionEvent;
use lotus_types::{Action, OrderId, RefuseReason, ReportKind, Sequence};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// Most steps between two polls. A generator that is behind its schedule must still read.
const MAX_STEPS_PER_ITERATION: usize = 1024;
/// Steps whose sessions are prefetched together.
const STEP_BATCH_LENGTH: usize = 16;
/// Most unanswered preload orders.
const PRELOAD_WINDOW: usize = 256;
/// The poller's timeouts are whole milliseconds. A shorter wait is spent spinning or in sleeps of
/// this length, which then bounds the error that the generator adds to a latency.
const SLEEP_DURATION: Duration = Duration::from_micros(20);

#[derive(Clone, Copy)]
struct Tag {
    order_id: OrderId,
    time_ns: u64,
    lag_us: u32,
    symbol_index: u32,
    gateway_index: u16,
    /// The samples that it stands for: the entries of a mass quote, or else 1.
    count: u16,
    /// `None` for a preload order.
    kind: Option<RequestKind>,
}

/// Turns the responses to requests into samples.
struct Sampler {
    samples: MeasurementLog<Sample>,
    /// The delay of `Pending`, for the requests that have had no other response yet.
    pending_delays_us: FxHashMap<(u64, OrderId), u32>,
}

impl Sampler {
    /// `response` is the time from the start of the load, the outcome and the sequence number.
    #[inline]
    fn record_response(&mut self, tag: Tag, response: Option<(u64, Outcome, u64)>) {
        let Tag { time_ns, lag_us, symbol_index, gateway_index, .. } = tag;
        let (Some(kind), key) = (tag.kind, (time_ns, tag.order_id)) else { return };
        let mut sample =
            Sample { time_ns, lag_us, symbol_index, gateway_index, kind, ..Sample::default() };
        if let Some((response_time_ns, outcome, sequence)) = response {
            sample.outcome_us = compute_delay_us(time_ns, response_time_ns);
            (sample.outcome, sample.sequence) = (outcome, sequence as u32);
            if outcome == Outcome::Unanswered {
                self.pending_delays_us.entry(key).or_insert(sample.outcome_us);
                return;
            }
        }
        let has_pending = !self.pending_delays_us.is_empty();
        let pending_us = has_pending.then(|| self.pending_delays_us.remove(&key)).flatten();
        let sample = Sample { response_us: pending_us.unwrap_or(sample.outcome_us), ..sample };
        (0..tag.count).for_each(|_| self.samples.push(sample));
    }

    fn record_unsent_request(&mut self, tag: Tag) {
        let Tag { time_ns, lag_us, symbol_index, gateway_index, kind: Some(kind), count, .. } = tag
        else {
            return;
        };
        let (outcome, sample) = (Outcome::Refused(Refusal::Disconnected), Sample::default());
        let sample =
            Sample { time_ns, lag_us, symbol_index, gateway_index, kind, outcome, ..sample };
        (0..count).for_each(|_| self.samples.push(sample));
    }
}

pub(super) struct Generator {
    environment: Environment,
    sessions: Sessions<Tag>,
    workload: Box<dyn Workload>,
    /// Empty between iterations.
    step_batch: Vec<(usize, Step)>,
    sampler: Sampler,
    busy_ns: u64,
    last_sequences: LastSequences,
    start_time: Option<u64>,
    /// A response after this time is recorded for the checker but not measured.
    drain_deadline: u64,
}

impl Generator {
    pub fn new(environment: Environment, plan: GeneratorPlan) -> Result<Self> {
        let request_count = plan.estimate_request_count();
        let samples = MeasurementLog::new(request_count * BYTES_PER_SAMPLE);
        let recorded_count = request_count + plan.count_preload_orders();
        let recorder = Recorder::new(
            environment.partition_count,
            recorded_count * RECORDING_BYTES_PER_REQUEST,
        );
        // Generators take every n-th id, so the id alone could give one all of a gateway's sessions.
        let choose_gateway = |index: usize| {
            let id = plan.sessions[index].session.0 as usize;
            id + id / 256
        };
        Ok(Self {
            sessions: Sessions::new(
                &environment,
                environment.fix_addresses.as_deref(),
                &plan.sessions,
                recorder,
                choose_gateway,
            )?,
            workload: match plan.workload {
                WorkloadPlan::Synthetic(plan) => Box::new(SyntheticWorkload::new(plan)),
                WorkloadPlan::Quotes(plan) => Box::new(QuoteWorkload::new(plan)),
                WorkloadPlan::Steps(steps) => Box::new(steps.into_iter()),
            },
            sampler: Sampler { samples, pending_delays_us: FxHashMap::default() },
            step_batch: Vec::new(),
            busy_ns: 0,
            last_sequences: vec![
                0;
                environment.symbols.len()
                    + usize::from(environment.partition_count)
            ],
            start_time: None,
            drain_deadline: u64::MAX,
            environment,
        })
    }

    fn get_next_time(&self) -> Option<u64> {
        Some(self.start_time? + self.workload.get_next_time()?)
    }

    /// Executes the next steps that are due at `now`, and returns their number.
    fn execute_due_steps(&mut self, now: u64) -> usize {
        let mut steps = std::mem::take(&mut self.step_batch);
        while steps.len() < STEP_BATCH_LENGTH && self.get_next_time().is_some_and(|it| it <= now) {
            let step = self.workload.take_step();
            steps.push((self.sessions.prefetch_session(step.session), step));
        }
        let step_count = steps.len();
        steps.drain(..).for_each(|(index, step)| self.execute_step(index, step, now));
        self.step_batch = steps;
        step_count
    }

    /// `index` is that of the step's session.
    fn execute_step(&mut self, index: usize, step: Step, now: u64) {
        let mut entries = Vec::new();
        let (symbol_index, action) = match step.operation {
            Operation::Quote { symbol_index, product_index } => {
                entries = self.workload.create_entries(product_index);
                (symbol_index, Action::create_mass_quote(&entries))
            }
            Operation::Connect => return self.sessions.connect(index),
            Operation::Disconnect => return self.sessions.disconnect(index),
            Operation::Send { symbol_index, action } => (symbol_index, action),
        };
        let kind = match action {
            Action::New { .. } => RequestKind::New,
            Action::Cancel { .. } | Action::Protection(_) => RequestKind::Cancel,
            Action::Replace { .. } => RequestKind::Replace,
            Action::MassQuote { .. } => RequestKind::Quote,
        };
        let tag = Tag {
            order_id: action.get_order_id(),
            time_ns: step.time_ns,
            lag_us: compute_delay_us(step.time_ns, now - self.start_time.unwrap_or(now)),
            symbol_index,
            gateway_index: self.sessions.get_gateway_index(index),
            count: entries.len().max(1) as u16,
            kind: self.start_time.map(|_| kind),
        };
        let symbol = self.environment.symbols[symbol_index as usize];
        let is_sent = match entries.is_empty() {
            true => self.sessions.send(index, now, symbol, action, tag),
            false => self.sessions.send_quotes(index, now, (action, entries), tag),
        };
        if !is_sent {
            self.workload.handle_completion(tag.order_id);
            self.sampler.record_unsent_request(tag);
        }
    }

    /// Passes responses to the workload and into their samples. Returns whether there was any.
    fn poll_sessions(&mut self, timeout: Duration) -> Result<bool> {
        let mut has_event = false;
        self.sessions.poll(timeout, |Observation { session, time, event, tag }| {
            has_event = true;
            if let SessionEvent::Report { report, .. } = event {
                self.workload.handle_report(session, report);
            }
            let Some(mut tag) = tag else { return };
            let (outcome, Sequence(sequence)) = classify_response(event);
            if outcome != Outcome::Unanswered {
                self.workload.handle_completion(tag.order_id);
            }
            let last_sequence = &mut self.last_sequences[tag.symbol_index as usize];
            *last_sequence = sequence.max(*last_sequence);
            let load_time = time.saturating_sub(self.start_time.unwrap_or(time));
            if let SessionEvent::Report { partition, report, .. } = event
                && let ReportKind::MassQuoteApplied {
                    rejected_count,
                    first_feed_number,
                    feed_message_count,
                    ..
                } = report.kind
            {
                let index = self.environment.symbols.len() + usize::from(partition.0);
                let last_number = first_feed_number + u64::from(feed_message_count) - 1;
                if feed_message_count > 0 {
                    self.last_sequences[index] = last_number.max(self.last_sequences[index]);
                }
                // Each rejected side counts as one entry.
                let count = rejected_count.min(tag.count);
                let response =
                    (time <= self.drain_deadline).then_some((load_time, Outcome::Rejected, 0));
                if count > 0 {
                    self.sampler.record_response(Tag { count, ..tag }, response);
                    tag.count -= count;
                }
            }
            if time <= self.drain_deadline {
                self.sampler.record_response(tag, Some((load_time, outcome, sequence)));
            } else if outcome != Outcome::Unanswered {
                self.sampler.record_response(tag, None);
            }
        })?;
        Ok(has_event)
    }
}

/// Returns the outcome that a response gives its request, and an acknowledgement's sequence number.
fn classify_response(event: &SessionEvent) -> (Outcome, Sequence) {
    let outcome = match event {
        SessionEvent::Report { report, .. } => match report.kind {
            ReportKind::Accepted { sequence, .. }
            | ReportKind::Replaced { sequence, .. }
            | ReportKind::Canceled { sequence, .. } => return (Outcome::Accepted, sequence),
            ReportKind::MassCanceled { .. }
            | ReportKind::KillSwitchState { .. }
            | ReportKind::RiskState { .. }
            | ReportKind::MassQuoteApplied { .. }
            | ReportKind::QuoteProtectionState { .. }
            | ReportKind::OrderStatus { .. } => Outcome::Accepted,
            ReportKind::Rejected { .. }
            | ReportKind::QuoteRejected { .. }
            | ReportKind::Executed { .. }
            | ReportKind::Triggered { .. }
            | ReportKind::TradeBroken(_) => Outcome::Rejected,
        },
        SessionEvent::Invalid { .. } => Outcome::Rejected,
        SessionEvent::Refused { reason, .. } => Outcome::Refused(match reason {
            RefuseReason::DeadlineExpired => Refusal::DeadlineExpired,
            RefuseReason::Overloaded | RefuseReason::Throttled | RefuseReason::AmbiguousOrderId => {
                Refusal::Overloaded
            }
            RefuseReason::Unavailable
            | RefuseReason::Overtaken
            | RefuseReason::InsufficientCredit => Refusal::Unavailable,
        }),
        SessionEvent::Voided { .. } => Outcome::Refused(Refusal::Voided),
        _ => Outcome::Unanswered,
    };
    (outcome, Sequence(0))
}

impl Worker for Generator {
    fn run_iteration(&mut self) -> Result<()> {
        let now = self.sessions.get_time();
        let mut step_count = 0;
        while step_count < MAX_STEPS_PER_ITERATION
            && let count @ 1.. = self.execute_due_steps(now)
        {
            step_count += count;
        }
        let wait = self.get_next_time().map_or(IDLE_TIMEOUT, |time| {
            Duration::from_nanos(time.saturating_sub(now)).min(IDLE_TIMEOUT)
        });
        // The writes of new requests take time, so their iteration does not wait at all.
        let timeout_ms =
            if step_count > 0 { 0 } else { wait.saturating_sub(SLEEP_DURATION * 10).as_millis() };
        let has_event = self.poll_sessions(Duration::from_millis(timeout_ms as u64))?;
        if self.start_time.is_some() && timeout_ms == 0 && (step_count > 0 || has_event) {
            self.busy_ns += self.sessions.get_time() - now;
        }
        if step_count == 0 && timeout_ms == 0 && !has_event && !self.environment.is_spinning {
            std::thread::sleep(wait.min(SLEEP_DURATION));
        }
        Ok(())
    }

    fn prepare_load(&mut self) -> Result<bool> {
        if !self.sessions.advance_logins()? {
            return Ok(false);
        }
        let now = self.sessions.get_time();
        for _ in self.sessions.get_outstanding_count()..PRELOAD_WINDOW {
            match self.workload.take_preload_step() {
                Some(step) => {
                    self.execute_step(self.sessions.prefetch_session(step.session), step, now)
                }
                None => return Ok(self.sessions.get_outstanding_count() == 0),
            }
        }
        Ok(false)
    }

    fn start_load(&mut self, start_time: u64) {
        self.start_time = Some(start_time);
        self.sessions.reset_counters();
    }

    fn poll_drain(&mut self) -> Option<LastSequences> {
        // A generator that fell behind still offers its whole schedule.
        if self.workload.get_next_time().is_some() {
            return None;
        }
        let now = self.sessions.get_time();
        if self.drain_deadline == u64::MAX {
            self.drain_deadline = now + DRAIN_TIMEOUT.as_nanos() as u64;
            // Only a new login resolves what a script's `disconnect` left in doubt.
            for index in 0..self.sessions.get_count() {
                if self.sessions.get_state(index).get_outstanding_count() > 0 {
                    self.sessions.connect(index);
                }
            }
        }
        (self.sessions.get_outstanding_count() == 0 || now > self.drain_deadline)
            .then(|| self.last_sequences.clone())
    }

    fn send_results(mut self, is_settled: bool, output: &mut Output) -> Result<WorkerSummary> {
        self.sessions.iterate_open_tags().for_each(|tag| self.sampler.record_response(tag, None));
        let summary = self.sessions.send_results(is_settled, output)?;
        let mut chunks = self.sampler.samples.into_chunks();
        chunks.try_for_each(|chunk| output.send(&Notice::Samples(chunk)))?;
        Ok(WorkerSummary { generator_busy_ns: self.busy_ns, ..summary })
    }
}

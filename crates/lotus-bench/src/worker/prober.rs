//! Measures outages with orders on the reserved symbols.
//!
//! Each partition's probes go through the gateways in rotation, skipping disconnected sessions,
//! so one failed gateway does not look like an outage. A partition is probed in every millisecond from
//! a fault until it accepts a probe that was sent after the fault, and every 20 ms from then on.

use super::{
    DRAIN_TIMEOUT, Environment, LastSequences, Output, SessionPlan, Worker, WorkerSummary,
    sessions::{Observation, Sessions},
    storage::Recorder,
};
use anyhow::Result;
use lotus_client::SessionEvent;
use lotus_types::{PROBE_ORDER, RejectReason, Report, ReportKind};
use std::time::Duration;

const OUTAGE_INTERVAL_NS: u64 = 1_000_000;
const NORMAL_INTERVAL_NS: u64 = 20_000_000;

#[derive(Clone, Default)]
struct PartitionState {
    next_probe_time: u64,
    next_session_index: usize,
    /// For each fault that the partition has recovered from, when it did.
    recovery_times: Vec<u64>,
    last_accepted_time: u64,
}

pub(super) struct Prober {
    environment: Environment,
    /// A request's tag is the number of faults before it.
    sessions: Sessions<usize>,
    partitions: Vec<PartitionState>,
    fault_count: usize,
    longest_gap_ns: u64,
    drain_deadline: Option<u64>,
}

impl Prober {
    pub fn new(environment: Environment, logins: &[SessionPlan]) -> Result<Self> {
        let recorder = Recorder::new(environment.partition_count, 0);
        let create_state =
            |index| PartitionState { next_session_index: index, ..Default::default() };
        Ok(Self {
            sessions: Sessions::new(&environment, None, logins, recorder, |index| index)?,
            partitions: (0..environment.partition_count.into()).map(create_state).collect(),
            fault_count: 0,
            longest_gap_ns: 0,
            drain_deadline: None,
            environment,
        })
    }

    fn send_probes(&mut self) {
        let (now, session_count) = (self.sessions.get_time(), self.sessions.get_count());
        for (state, &symbol) in self.partitions.iter_mut().zip(&self.environment.reserved_symbols) {
            let is_recovered = state.recovery_times.len() == self.fault_count;
            let is_finished =
                self.drain_deadline.is_some_and(|deadline| is_recovered || now > deadline);
            if self.fault_count == 0 || is_finished || now < state.next_probe_time {
                continue;
            }
            state.next_probe_time =
                now + if is_recovered { NORMAL_INTERVAL_NS } else { OUTAGE_INTERVAL_NS };
            for _ in 0..session_count {
                state.next_session_index = (state.next_session_index + 1) % session_count;
                // A session that is changing gateways would hold the probe.
                if self.sessions.is_logged_in(state.next_session_index)
                    && self.sessions.send(
                        state.next_session_index,
                        now,
                        symbol,
                        PROBE_ORDER,
                        self.fault_count,
                    )
                {
                    break;
                }
            }
        }
    }
}

impl Worker for Prober {
    fn run_iteration(&mut self) -> Result<()> {
        self.send_probes();
        self.sessions.poll(Duration::from_millis(1), |Observation { time, event, tag, .. }| {
            // A probe crosses an offer of one tick that a member has left from before rules version 4.
            if let Some(fault_count) = tag
                && let SessionEvent::Report { partition, report: Report { kind, .. }, .. } = event
                && let ReportKind::Accepted { .. }
                | ReportKind::Rejected { reason: RejectReason::WouldTrade, .. } = kind
            {
                let state = &mut self.partitions[usize::from(partition.0)];
                state.recovery_times.resize(fault_count.max(state.recovery_times.len()), time);
                self.longest_gap_ns = self.longest_gap_ns.max(time - state.last_accepted_time);
                state.last_accepted_time = time;
            }
        })
    }

    fn prepare_load(&mut self) -> Result<bool> {
        self.sessions.advance_logins()
    }

    fn start_load(&mut self, _start_time: u64) {
        self.sessions.reset_counters();
    }

    fn probe_fault(&mut self) {
        let now = self.sessions.get_time();
        for state in &mut self.partitions {
            state.next_probe_time = now;
            if self.fault_count == 0 {
                state.last_accepted_time = now;
            }
        }
        self.fault_count += 1;
    }

    fn begin_drain(&mut self, _last_sequences: LastSequences) {
        self.drain_deadline = Some(self.sessions.get_time() + DRAIN_TIMEOUT.as_nanos() as u64);
    }

    fn poll_drain(&mut self) -> Option<LastSequences> {
        let is_idle = self.sessions.get_outstanding_count() == 0
            && self.partitions.iter().all(|state| state.recovery_times.len() == self.fault_count);
        (is_idle || Some(self.sessions.get_time()) > self.drain_deadline).then(Vec::new)
    }

    fn send_results(self, is_settled: bool, output: &mut Output) -> Result<WorkerSummary> {
        let find_recovery_time = |fault_index: usize| {
            (self.partitions.iter())
                .try_fold(0, |time, state| Some(*state.recovery_times.get(fault_index)?.max(&time)))
        };
        Ok(WorkerSummary {
            recovery_times: (0..self.fault_count).map(find_recovery_time).collect(),
            longest_probe_gap_ns: self.longest_gap_ns,
            ..self.sessions.send_results(is_settled, output)?
        })
    }
}

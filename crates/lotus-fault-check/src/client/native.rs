//! A trading session on the order port.

use std::sync::atomic::Ordering::SeqCst;

use rand::Rng;

use super::sbe::{self, Frame, template};
use super::{Context, Credentials, Disconnect, Phase, Protocol, REFUSE_REASONS};
use crate::check::MAX_REWIND_COUNT;
use crate::record::{ReportHeader, Request, SessionEvent};
use crate::workload::{Workload, get_request_partition};

/// A reading of the gateway's clock, taken between two readings of the local one.
#[derive(Clone, Copy)]
struct ClockSample {
    send_time: u64,
    gateway_time: u64,
    round_trip: u64,
}

pub struct NativeSession {
    credentials: Credentials,
    workload: Workload,
    /// The highest report number received from each partition.
    positions: Vec<u64>,
    login_positions: Vec<u64>,
    login_time: u64,
    last_input_time: Option<u64>,
    /// The connection's sample with the shortest round trip; `None` before `LoginAccepted`.
    clock_sample: Option<ClockSample>,
    /// The requests that had no outcome at the login.
    in_doubt: Vec<Request>,
    /// Whether to ask for all reports again in [`Phase::Replay`].
    needs_full_replay: bool,
}

impl NativeSession {
    pub fn new(
        credentials: Credentials,
        workload: Workload,
        partition_count: usize,
        needs_full_replay: bool,
    ) -> Self {
        Self {
            credentials,
            workload,
            positions: vec![0; partition_count],
            login_positions: Vec::new(),
            login_time: 0,
            last_input_time: None,
            clock_sample: None,
            in_doubt: Vec::new(),
            needs_full_replay,
        }
    }

    fn add_clock_sample(&mut self, send_time: u64, gateway_time: u64, now: u64) {
        let round_trip = now.saturating_sub(send_time);
        if self.clock_sample.is_none_or(|sample| round_trip < sample.round_trip) {
            self.clock_sample = Some(ClockSample { send_time, gateway_time, round_trip });
        }
    }

    fn handle_frame(&mut self, frame: &Frame, context: &mut Context) -> Option<()> {
        let session = self.credentials.session;
        match frame.template {
            template::LOGIN_ACCEPTED => {
                self.add_clock_sample(self.login_time, frame.get_u64(0)?, context.now);
                context.shared.order_deadline.store(frame.get_u64(8)?, SeqCst);
                context.record_login(session, self.last_input_time, &self.login_positions);
                self.workload.reset_schedule();
                self.workload.restart_request_ids(frame.get_u64(26)?, self.positions.len());
            }
            _ if !self.is_logged_in() => return None,
            template::HEARTBEAT => {
                self.add_clock_sample(frame.get_u64(0)?, frame.get_u64(8)?, context.now)
            }
            template::PENDING | template::GATEWAY_LIST | template::MOVE_REQUEST => {}
            template::REPLAY_COMPLETE => {
                let partition = usize::from(frame.get_u16(16)?);
                self.positions.get(partition)?;
                for request in self.in_doubt.extract_if(.., |request| {
                    context.recorder.get_partition(request.symbol) == partition
                }) {
                    self.workload.handle_refusal(request.id);
                }
                let last_report_number = frame.get_u64(0)?;
                context.record_event(
                    partition,
                    session,
                    SessionEvent::ReplayComplete { last_report_number },
                );
            }
            template::REFUSED => {
                let (request_id, code) = (frame.get_u64(0)?, frame.get_u8(12)?);
                let (_, reason) = REFUSE_REASONS.into_iter().find(|reason| reason.0 == code)?;
                self.workload.handle_refusal(request_id);
                let partition = get_request_partition(request_id, self.positions.len());
                context.record_event(
                    partition,
                    session,
                    SessionEvent::Refused { request_id, reason },
                );
            }
            _ => {
                let (report, number) = (frame.decode_report()?, frame.get_u64(0)?);
                let partition = context.recorder.get_partition(report.symbol);
                if number > self.positions[partition] {
                    self.positions[partition] = number;
                    self.workload.handle_report(&report);
                }
                let header = ReportHeader::Native { number, timestamp: frame.get_u64(8)? };
                context.record_event(partition, session, SessionEvent::Reported { header, report });
            }
        }
        self.last_input_time = Some(context.now);
        Some(())
    }
}

impl Protocol for NativeSession {
    fn write_login(&mut self, context: &mut Context) {
        (self.login_time, self.clock_sample) = (context.now, None);
        self.in_doubt = self.workload.list_outstanding();
        // Some logins behave like a client that restarts from an older saved position.
        let is_rewinding = context.phase == Phase::Load && self.workload.random.random_bool(0.1);
        let rewind_count =
            self.workload.random.random_range(1..=MAX_REWIND_COUNT) * u64::from(is_rewinding);
        self.login_positions.clone_from(&self.positions);
        let rewound_partition = self.workload.random.random_range(0..self.positions.len());
        self.login_positions[rewound_partition] =
            self.positions[rewound_partition].saturating_sub(rewind_count);

        let positions = self.login_positions.iter().enumerate().map(|(partition, &position)| {
            let is_urgent = self
                .in_doubt
                .iter()
                .any(|request| context.recorder.get_partition(request.symbol) == partition);
            (partition, position, is_urgent)
        });
        sbe::write_login(&mut context.output, &self.credentials, context.now, positions);
    }

    fn write_heartbeat(&mut self, context: &mut Context) {
        sbe::write_frame(
            &mut context.output,
            template::HEARTBEAT_REQUEST,
            &[context.now],
            &[],
            &[],
        );
    }

    fn handle_input(&mut self, input: &[u8], context: &mut Context) -> Result<usize, Disconnect> {
        sbe::read_frame(input, |frame| {
            self.handle_frame(frame, context).map(|()| frame.template != template::MOVE_REQUEST)
        })
    }

    fn write_requests(&mut self, context: &mut Context) -> Result<(), Disconnect> {
        let session = self.credentials.session;
        if context.phase == Phase::Replay && std::mem::take(&mut self.needs_full_replay) {
            self.positions.fill(0);
            // The checkers expect the replay from now on, even if no login succeeds.
            context.record_login(session, self.last_input_time, &self.positions);
            return Err(Disconnect::Move);
        }
        let sample = self.clock_sample.expect("the session is logged in");
        let order_deadline = context.shared.order_deadline.load(SeqCst);
        while let Some(request) = context.poll_request(&mut self.workload) {
            let local_expiry = match self.workload.random.random_range(0..100) {
                0 => Some(context.now + order_deadline / 2),
                1..30 => None,
                _ => Some(context.now + 2 * order_deadline),
            };
            let expiry = local_expiry
                .map_or(0, |time| sample.gateway_time + time.saturating_sub(sample.send_time));
            sbe::write_request(&mut context.output, &request, expiry);
            context.requests.push((
                session,
                request,
                local_expiry.map(|time| time + sample.round_trip + context.shared.clock_tolerance),
            ));
        }
        Ok(())
    }

    fn is_logged_in(&self) -> bool {
        self.clock_sample.is_some()
    }
}

//! A trader's orders over FIX.

use super::fix::FixApplication;
use super::fix_claims::ClaimChecker;
use super::fix_codec::{self, Message};
use super::{Context, REFUSE_REASONS};
use crate::record::{Action, ReportHeader, Request, SessionEvent, compute_hash};
use crate::workload::{Workload, get_request_partition};

pub struct FixTrader {
    session: u32,
    workload: Workload,
    claims: ClaimChecker,
}

impl FixTrader {
    pub fn new(session: u32, workload: Workload) -> Self {
        Self { session, workload, claims: ClaimChecker::default() }
    }

    /// Records `event` in the partition of `request_id`.
    fn record_event(&self, request_id: u64, event: SessionEvent, context: &mut Context) {
        let partition = get_request_partition(request_id, context.recorder.get_partition_count());
        context.record_event(partition, self.session, event);
    }
}

impl FixApplication for FixTrader {
    type Request = Request;

    fn format_request(request: &Request, time: u64) -> (&'static str, String) {
        fix_codec::format_request(request, time)
    }

    fn poll_request(&mut self, context: &mut Context) -> Option<(u64, Request)> {
        let request = context.poll_request(&mut self.workload)?;
        context.requests.push((self.session, request, None));
        Some((request.id, request))
    }

    fn handle_logon(&mut self, last_input_time: Option<u64>, context: &mut Context) {
        self.claims.start_connection();
        self.workload.reset_schedule();
        let positions = vec![0; context.recorder.get_partition_count()];
        context.record_login(self.session, last_input_time, &positions);
    }

    fn handle_response(&mut self, message: &Message, context: &mut Context) -> Option<()> {
        match message.get_text(35)? {
            "j" if message.get_integer(380)? != 1 => {
                let (request_id, name) = (message.get_integer(379)?, message.get_reason()?);
                match message.get_integer(380)? {
                    0 if !self.claims.check_dropped_copy(message)? => return Some(()),
                    // The checker fails if such a request has a report or is in the journal.
                    0 | 4 => {}
                    _ => return None,
                }
                let mut reasons = REFUSE_REASONS.into_iter().map(|reason| reason.1);
                let reason = reasons.find(|&reason| reason == name).unwrap_or("voided by a login");
                self.workload.handle_refusal(request_id);
                self.record_event(
                    request_id,
                    SessionEvent::Refused { request_id, reason },
                    context,
                );
            }
            "8" if message.is_restatement() => self.claims.check_restatement(message)?,
            _ => {
                let (report, exec_id) = message.decode_report()?;
                self.claims.add_report(message, exec_id, report.request_id)?;
                self.workload.handle_report(&report);
                let header = ReportHeader::Fix {
                    exec_id_hash: compute_hash(exec_id),
                    is_possible_duplicate: message.is_possible_duplicate(),
                };
                // One of the two ids may be 0, and both belong to the same partition.
                let id = report.request_id.max(report.order_id);
                self.record_event(id, SessionEvent::Reported { header, report }, context);
            }
        }
        Some(())
    }

    fn handle_gap_fill(&mut self) {
        self.claims.handle_gap_fill();
    }

    fn handle_resend(&self, request: &Request, context: &mut Context) {
        if let Action::Replace { order_id, .. } = request.action {
            let event = SessionEvent::ReplaceResent { request_id: request.id, order_id };
            self.record_event(request.id, event, context);
        }
    }

    fn remove_request(&mut self, request_id: u64) {
        self.claims.remove_request(request_id);
    }
}

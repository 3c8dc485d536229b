//! The leader's handling of what gateways send.

use super::Applier;
use crate::admission::Submission;
use crate::replays::ReplayQuery;
use lotus_frames::{
    DeclineReason, Downstream, ForwardedRequest, StreamId, Upstream, send_downstream,
};
use lotus_ledger::{
    Attach, AttachBatch, AttachError, Command, RequestCommand, create_wildcard_index,
};
use lotus_runtime::Time;
use lotus_types::{Action, NodeId, ProtectionAction, RejectReason};

impl Applier {
    /// Handles one item of the stream that `gateway` names with `nonce`. `admit_login` returns
    /// false for a login that is revoked.
    #[inline(always)]
    pub fn handle_upstream(
        &mut self,
        gateway: NodeId,
        nonce: u64,
        item: Upstream,
        admit_login: impl Fn(&Attach) -> bool,
    ) {
        match (item, self.streams.get_gateway_epoch(gateway, nonce)) {
            (Upstream::Fence { received }, _) => {
                self.streams.handle_request(gateway, nonce, received);
                self.propose_fences();
            }
            (_, None) => self.send_at_once(gateway, nonce, &Downstream::Closed),
            (Upstream::Request(request), Some(gateway_epoch)) => {
                self.submit_request(request, (gateway, nonce), gateway_epoch);
            }
            (Upstream::Attach(batch), Some(_)) => self.submit_attaches(gateway, batch, admit_login),
            (Upstream::CheckClaim(claim), Some(_)) => {
                let is_valid = self.get_state().is_some_and(|state| {
                    state.ledger.check_report_number(claim.session, claim.number).is_ok()
                });
                let answer = Downstream::ClaimChecked(claim, is_valid.then_some(Ok(())));
                self.send_at_once(gateway, nonce, &answer);
                if !is_valid {
                    let command = Command::CheckClaim(gateway, claim);
                    self.call_sequencer(|sequencer| sequencer.append_command(&command));
                }
            }
            (Upstream::Checkpoint(request), Some(_)) => {
                let command = Command::Checkpoint(gateway, request);
                self.call_sequencer(|sequencer| sequencer.append_command(&command));
            }
            (Upstream::Undelivered(session, report), Some(_)) => {
                self.replays.keep_report(session, *report, &self.partition);
            }
            (Upstream::Replay { session, after_number }, Some(_)) => {
                self.queue_replay(ReplayQuery { gateway, nonce, session, after_number });
            }
        }
    }

    #[inline(never)]
    fn submit_attaches(
        &mut self,
        gateway: NodeId,
        mut batch: AttachBatch,
        admit_login: impl Fn(&Attach) -> bool,
    ) {
        lotus_types::charge_reductions(2 * batch.attaches.len());
        batch.attaches.retain(|attach @ &Attach { session, firm, login, .. }| {
            let error = match self.get_state() {
                _ if !admit_login(attach) => AttachError::Revoked,
                // It would replay the other firm's reports and take over its orders.
                Some(state) if state.ledger.has_other_firm(session, firm) => AttachError::OtherFirm,
                _ => return true,
            };
            let refusal = Downstream::AttachRefused { session, token: login.token, error };
            self.streams.send(gateway, &refusal);
            false
        });
        self.call_sequencer(|sequencer| sequencer.append_command(&Command::Attach(gateway, batch)));
    }

    #[inline(always)]
    fn submit_request(
        &self,
        forwarded: ForwardedRequest,
        origin: (NodeId, u64),
        gateway_epoch: u32,
    ) {
        let ForwardedRequest {
            session,
            login_token,
            firm,
            deadline,
            request,
            previous_order_ids,
            label,
        } = forwarded;
        let (request_id, action) = (request.request_id, request.action);
        let instrument = self.get_state().and_then(|state| {
            let index = state.ledger.find_instrument(request.symbol)?;
            let is_order = || matches!(action, Action::New { .. } | Action::Replace { .. });
            (!state.ledger.is_delisted(index) || !is_order()).then_some(index)
        });
        let instrument = instrument.or_else(|| {
            use ProtectionAction::{KillSwitch, MassCancel, MassStatus};
            let accepts_wildcard = matches!(
                action,
                Action::Protection(MassCancel { .. } | KillSwitch { .. } | MassStatus { .. })
            );
            let id = request.symbol.get_wildcard_partition()?;
            (accepts_wildcard && id == self.partition.id).then(|| create_wildcard_index(id))
        });
        let decline_request = |reason| {
            let declined = Downstream::Declined { session, login_token, request_id, reason };
            self.send_at_once(origin.0, origin.1, &declined)
        };
        let Some(instrument) = instrument else {
            return decline_request(DeclineReason::Invalid(RejectReason::UnknownSymbol));
        };
        if let Some(ledger) = self.get_ledger().filter(|ledger| ledger.has_debts())
            && let Some(debt) = ledger.find_debt(firm, &action, self.partition.get_wall_time())
        {
            return decline_request(DeclineReason::Throttled(debt));
        }
        let command = RequestCommand {
            session,
            login_token,
            gateway_epoch,
            request_id,
            instrument,
            action,
            previous_order_ids,
            label,
        };
        let deadline = self.partition.peers.convert_time(origin.0, Time(deadline));
        let now = self.partition.system.get_time();
        self.call_sequencer(|sequencer| {
            sequencer.admit_request(
                Submission {
                    command,
                    firm,
                    origin,
                    deadline,
                    enqueue_time: now,
                    live_target: None,
                },
                now,
                |order_id| {
                    self.read_book(instrument, |book| book.contains_order(session, order_id))
                        == Some(true)
                },
            );
        });
    }

    fn send_at_once(&self, gateway: NodeId, nonce: u64, item: &Downstream) {
        let stream = StreamId { partition: self.partition.id, nonce };
        send_downstream(&self.partition.peers, gateway, stream, item);
    }
}

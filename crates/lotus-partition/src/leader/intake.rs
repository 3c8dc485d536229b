//! The leader's handling of what gateways send.

use super::Leader;
use super::admission::{Submission, find_live_target};
use super::sequencer::Sequencer;
use super::streams::StreamRequests;
use crate::Partition;
use crate::replays::{ReplayQuery, Replays};
use crate::state::{PartitionState, create_decline};
use lotus_frames::{DeclineReason, Downstream, RequestEnvelope, Upstream};
use lotus_ledger::encoding::Item;
use lotus_ledger::packing::RequestRecord;
use lotus_ledger::{
    Attach, AttachBatch, AttachError, Command, Ledger, PurchaseGuard, QuoteCommand, RequestCommand,
    create_wildcard_index,
};
use lotus_runtime::Time;
use lotus_types::{
    Action, FirmId, GatewayId, LoginVersion, ProtectionAction, RefuseReason, RejectReason,
    RiskScope, SessionId, StatedName, charge_reductions,
};

/// Decides on the logins that a gateway, whose records may be older, has authenticated.
pub trait LoginCheck {
    /// Returns false if the login's credentials are, or may be, revoked or replaced.
    fn is_login_current(&self, session: SessionId, version: LoginVersion, ledger: &Ledger) -> bool;

    /// Returns whether `attach` may enter the log now.
    fn admit_login(&self, attach: &Attach, version: LoginVersion, ledger: &Ledger) -> bool;
}

/// What a frame is handled with.
pub(crate) struct Intake<'a> {
    pub leader: &'a mut Leader,
    pub state: &'a PartitionState,
    pub replays: &'a mut Replays,
    pub logins: &'a dyn LoginCheck,
}

impl Intake<'_> {
    /// Handles a frame of the stream that `gateway` names with `nonce`.
    #[inline(never)]
    pub fn handle_frame(
        &mut self,
        gateway: GatewayId,
        nonce: u64,
        mut items: &[u8],
    ) -> postcard::Result<()> {
        let now = self.leader.partition.system.get_time();
        self.leader.call_sequencer(|sequencer| sequencer.flush_old_batch(now));
        while !items.is_empty() {
            if !RequestEnvelope::is_first(items) {
                charge_reductions(1);
                self.handle_upstream(gateway, nonce, Upstream::take_from(&mut items)?)?;
            } else if let Some(gateway_epoch) = self.leader.streams.admit_requests(gateway, nonce) {
                let result = self.leader.call_sequencer(|sequencer| {
                    self.submit_requests(sequencer, items, (gateway, nonce), gateway_epoch)
                });
                items = result.unwrap_or(Ok(&[]))?;
            } else {
                self.leader.partition.send_unbuffered((gateway, nonce), &Downstream::Closed);
                break;
            }
        }
        Ok(())
    }

    /// Submits the requests at the start of `items`, and returns the rest. While nothing restricts
    /// admission, a request enters the log undecoded.
    #[inline(always)]
    fn submit_requests<'a>(
        &self,
        sequencer: &mut Sequencer,
        mut items: &'a [u8],
        origin: (GatewayId, u64),
        gateway_epoch: u32,
    ) -> postcard::Result<&'a [u8]> {
        let (now, peers) = (self.leader.partition.system.get_time(), &self.leader.partition.peers);
        let ledger = Some(&self.state.ledger)
            .filter(|ledger| !ledger.has_debts() && self.leader.is_trading());
        // `safe_deadline` is the earliest that has been converted, and leaves time for a commit.
        let (mut free_count, mut safe_deadline) = (0, u64::MAX);
        while RequestEnvelope::is_first(items) {
            charge_reductions(1);
            let (envelope, record) = RequestEnvelope::take_request(&mut items)?;
            sequencer.dominance.count_request(envelope.firm, now);
            if let Some(next_symbol) = RequestEnvelope::peek_symbol(items) {
                self.state.ledger.prefetch_symbol(next_symbol);
            }
            if free_count == 0 {
                free_count = sequencer.count_free_slots(now);
            }
            if envelope.deadline < safe_deadline
                && peers.convert_time(origin.0.get_node(), Time(envelope.deadline))
                    > sequencer.estimate_commit_time(now)
            {
                safe_deadline = envelope.deadline;
            }
            if free_count > 0
                && envelope.deadline >= safe_deadline
                && record.has_ordinary_action()
                && !envelope.symbol.is_reserved()
                && let Some(ledger) = ledger
                && let Some(instrument) = ledger.find_instrument(envelope.symbol)
                && !ledger.is_delisted(instrument)
                && let Ok(instrument) = u16::try_from(instrument)
                && sequencer.try_guard_record(record, instrument, envelope.firm)
            {
                sequencer.append_record(record, instrument, gateway_epoch);
                free_count -= 1;
            } else {
                self.submit_request(sequencer, (envelope, record, None), origin, gateway_epoch);
                free_count = 0;
            }
        }
        Ok(items)
    }

    #[inline(never)]
    fn handle_upstream(
        &mut self,
        gateway: GatewayId,
        nonce: u64,
        item: Upstream,
    ) -> postcard::Result<()> {
        let ledger = &self.state.ledger;
        match (item, self.leader.streams.get_gateway_epoch(gateway, nonce)) {
            (Upstream::Fence { received }, _) => {
                self.leader.streams.handle_request(gateway, nonce, received);
                self.leader.propose_fences(ledger);
            }
            (Upstream::MassQuote(firm, deadline, command), _) => {
                self.submit_mass_quote((gateway, nonce), (firm, deadline), (command, Vec::new()))
            }
            (Upstream::NamedRequest(names, bytes), _) => {
                self.submit_named_request((gateway, nonce), names, &bytes)?
            }
            (Upstream::Undelivered(session, report), epoch)
                if epoch.is_some() || self.leader.streams.is_closed_by_backlog(gateway, nonce) =>
            {
                self.replays.keep_report(session, *report, &self.leader.partition);
            }
            (_, None) | (Upstream::Undelivered(..), _) => {
                self.leader.partition.send_unbuffered((gateway, nonce), &Downstream::Closed)
            }
            (Upstream::Attach(batch, versions), Some(_)) => {
                self.submit_attaches(gateway, batch, &versions)
            }
            (Upstream::Ping(send_time), Some(_)) => {
                let now = self.leader.partition.system.get_time();
                let firm = self.leader.call_sequencer(|it| it.dominance.find_firm(now)).flatten();
                let pong = Downstream::Pong { send_time, dominant_firm: firm };
                self.leader.partition.send_unbuffered((gateway, nonce), &pong)
            }
            (Upstream::FailedReplaces(replaces), Some(_)) => {
                if ledger.get_rules_version() >= 5 {
                    self.leader.propose_command(&Command::RecordFailedReplaces(gateway, replaces));
                }
            }
            (Upstream::CheckClaim(claim), Some(_)) => {
                let is_valid = ledger.check_report_number(claim.session, claim.number).is_ok();
                let answer = Downstream::ClaimChecked(claim, is_valid.then_some(Ok(())));
                self.leader.partition.send_unbuffered((gateway, nonce), &answer);
                if !is_valid {
                    let command = Command::CheckClaim(gateway, claim);
                    self.leader.propose_command(&command);
                }
            }
            (Upstream::Checkpoint(request, version), Some(_)) => {
                // A read takes the register from the session's previous connection.
                if request.revision > 0
                    || self.logins.is_login_current(request.session, version, ledger)
                {
                    self.leader.propose_command(&Command::Checkpoint(gateway, request));
                }
            }
            (Upstream::Replay { session, after_number }, Some(_)) => {
                let query = ReplayQuery { gateway, nonce: Some(nonce), session, after_number };
                let partition = &self.leader.partition;
                match query.find_loss(ledger) {
                    Some(evidence) => partition.group.report_loss(&evidence),
                    None => self.replays.insert_query(query, ledger),
                }
                partition.applier.wake();
            }
        }
        Ok(())
    }

    /// Submits the request in `bytes`. It must not reach the book of another name with the same key,
    /// whose listing the gateway may lack.
    fn submit_named_request(
        &mut self,
        origin @ (gateway, nonce): (GatewayId, u64),
        mut names: Vec<StatedName>,
        mut bytes: &[u8],
    ) -> postcard::Result<()> {
        charge_reductions(names.len() / 4);
        let ledger = &self.state.ledger;
        names.retain(|name| !name.is_known() || ledger.find_instrument(name.symbol).is_none());
        if !RequestEnvelope::is_first(bytes) {
            let Upstream::MassQuote(firm, deadline, command) = Upstream::take_from(&mut bytes)?
            else {
                return Err(postcard::Error::DeserializeBadEnum);
            };
            names.sort_unstable_by_key(|name| name.symbol);
            self.submit_mass_quote(origin, (firm, deadline), (command, names));
        } else if let Some(gateway_epoch) = self.leader.streams.admit_requests(gateway, nonce) {
            let (envelope, record) = RequestEnvelope::take_request(&mut bytes)?;
            self.leader.call_sequencer(|sequencer| {
                self.submit_request(
                    sequencer,
                    (envelope, record, names.first()),
                    origin,
                    gateway_epoch,
                )
            });
        } else {
            self.leader.partition.send_unbuffered(origin, &Downstream::Closed);
        }
        Ok(())
    }

    #[inline(never)]
    fn submit_attaches(
        &mut self,
        gateway: GatewayId,
        mut batch: AttachBatch,
        versions: &[LoginVersion],
    ) {
        charge_reductions(2 * batch.attaches.len());
        self.state.ledger.sessions.prefetch_records(batch.attaches.iter().map(|it| it.session));
        let (mut versions, mut changes) = (versions.iter().copied(), Vec::new());
        batch.attaches.retain(|attach @ &Attach { session, firm, login, .. }| {
            let version = versions.next().unwrap_or_default();
            let scope = RiskScope { firm, risk_group: version.permissions.risk_group };
            let error = if !self.logins.admit_login(attach, version, &self.state.ledger) {
                AttachError::Revoked
            } else if self.state.ledger.find_session_scope(session).is_some_and(|it| it != scope) {
                // It would replay the other firm's or group's reports and take over its orders.
                AttachError::OtherFirm
            } else {
                let is_changed = self.state.ledger.get_permissions(session) != version.permissions;
                changes.extend(is_changed.then_some((session, version.permissions)));
                return true;
            };
            let refusal = Downstream::AttachRefused { session, token: login.token, error };
            self.leader.streams.send(gateway, &refusal);
            false
        });
        if !changes.is_empty() {
            self.leader.propose_command(&Command::SetPermissions(changes));
        }
        self.leader.propose_command(&Command::Attach(gateway, batch));
    }

    fn submit_mass_quote(
        &mut self,
        origin @ (gateway, nonce): (GatewayId, u64),
        (firm, deadline): (FirmId, u64),
        (mut command, unlisted_names): (Box<QuoteCommand>, Vec<StatedName>),
    ) {
        let (partition, ledger) = (&self.leader.partition, &self.state.ledger);
        let Some(gateway_epoch) = self.leader.streams.admit_requests(gateway, nonce) else {
            return partition.send_unbuffered(origin, &Downstream::Closed);
        };
        charge_reductions(command.entries.len() / 8);
        let request = &mut command.request;
        (request.gateway_epoch, request.instrument) =
            (gateway_epoch, create_wildcard_index(partition.id));
        let debt = (ledger.has_debts())
            .then(|| ledger.find_debt(firm, &request.action, partition.get_wall_time()));
        let min_rules_version = if unlisted_names.is_empty() { 4 } else { 5 };
        let reason =
            match self.leader.is_trading() && ledger.get_rules_version() >= min_rules_version {
                true => debt.flatten().map(DeclineReason::Throttled),
                false => Some(DeclineReason::Refused(RefuseReason::Unavailable)),
            };
        if let Some(reason) = reason {
            return partition.send_unbuffered(origin, &create_decline(request, reason));
        }
        let deadline = partition.peers.convert_time(gateway.get_node(), Time(deadline));
        let now = partition.system.get_time();
        self.leader.call_sequencer(|sequencer| {
            sequencer.sequence_mass_quote(
                (command, unlisted_names),
                (firm, origin),
                deadline,
                (ledger, now),
            )
        });
    }

    /// Decodes a request, and makes every admission decision for it.
    #[inline(never)]
    fn submit_request(
        &self,
        sequencer: &mut Sequencer,
        (RequestEnvelope { firm, symbol, deadline }, record, unlisted_name): (
            RequestEnvelope,
            RequestRecord,
            Option<&StatedName>,
        ),
        origin: (GatewayId, u64),
        gateway_epoch: u32,
    ) {
        let command = record.decode();
        let RequestCommand { session, login_token, request_id, action, .. } = command;
        let PartitionState { ledger, pool, .. } = self.state;
        let instrument = (ledger.find_request_instrument(symbol, &action))
            .filter(|_| !symbol.excludes_action(&action) && unlisted_name.is_none());
        let instrument = instrument.or_else(|| {
            let accepts_wildcard = matches!(action, Action::Protection(action) if !matches!(action, ProtectionAction::OrderStatus { .. }));
            let id = symbol.get_wildcard_partition()?;
            (accepts_wildcard && id == self.leader.partition.id).then(|| create_wildcard_index(id))
        });
        let decline_request = |reason| {
            let declined = Downstream::Declined { session, login_token, request_id, reason };
            self.leader.partition.send_unbuffered(origin, &declined)
        };
        if !self.leader.is_trading() && !action.is_cancel() {
            return decline_request(DeclineReason::Refused(RefuseReason::Unavailable));
        }
        // A FIX request can be resent, and must then get the same outcome.
        let is_journaled = command.label.is_some() && ledger.get_rules_version() >= 3;
        if instrument.is_none() && !is_journaled {
            return decline_request(DeclineReason::Invalid(RejectReason::UnknownSymbol));
        }
        if ledger.has_debts()
            && let Some(debt) =
                ledger.find_debt(firm, &action, self.leader.partition.get_wall_time())
        {
            return decline_request(DeclineReason::Throttled(debt));
        }
        let now = self.leader.partition.system.get_time();
        let mut submission = Submission {
            command: RequestCommand {
                gateway_epoch,
                instrument: instrument.unwrap_or(0),
                ..command
            },
            firm,
            origin,
            deadline: self.leader.partition.peers.convert_time(origin.0.get_node(), Time(deadline)),
            enqueue_time: now,
            live_target: None,
            purchase_check: None,
        };
        let Some(instrument) = instrument else {
            let name = unlisted_name.copied().filter(|_| ledger.get_rules_version() >= 5);
            return sequencer.sequence_unlisted(submission, (symbol, name), now);
        };
        let is_live = |order_id| {
            let owners = &self.leader.partition.owners;
            owners.read_book(pool, instrument, |book| book.contains_order(session, order_id))
                == Some(true)
        };
        if submission.command.needs_wide_index() && ledger.get_rules_version() < 5 {
            // The log cannot store the chain, without which only the named order is certain.
            if !is_live(action.get_order_id()) {
                return decline_request(DeclineReason::Refused(RefuseReason::Overloaded));
            }
            let command = &mut submission.command;
            (command.previous_order_ids, command.chain_state) = Default::default();
        }
        if ledger.get_rules_version() < 5 && PurchaseGuard::needs_check(&action) {
            let check = self.leader.partition.owners.read_book(pool, instrument, |book| {
                sequencer.create_purchase_check(&submission, (ledger, book))
            });
            submission.purchase_check = check.flatten();
            if submission.purchase_check.is_none() {
                return decline_request(DeclineReason::Refused(RefuseReason::Unavailable));
            }
        }
        sequencer.admit_request(submission, now, |command| {
            find_live_target(command, firm, ledger, is_live)
        });
    }
}

impl StreamRequests {
    /// Handles a frame while the replica does not serve. Only a fence is kept.
    pub fn handle_frame(
        &mut self,
        (gateway, nonce): (GatewayId, u64),
        mut items: &[u8],
        partition: &Partition,
    ) -> postcard::Result<()> {
        while !items.is_empty() {
            charge_reductions(1);
            if RequestEnvelope::is_first(items) {
                self.remove(gateway, nonce);
                items = &[];
            } else {
                match Upstream::take_from(&mut items)? {
                    Upstream::Fence { received } => {
                        self.insert((gateway, nonce), received, partition.group.get_term());
                        continue;
                    }
                    Upstream::MassQuote(..) | Upstream::NamedRequest(..) => {
                        self.remove(gateway, nonce)
                    }
                    _ => {}
                }
            }
            partition.send_unbuffered((gateway, nonce), &Downstream::Closed);
        }
        Ok(())
    }
}

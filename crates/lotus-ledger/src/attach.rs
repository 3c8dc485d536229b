//! Attaches logins, many in one command (`journal/batched-attaches.md`).
//!
//! Every login attaches to every partition, and most never send a request there. Such a session has
//! only an [`IdleSession`]. Its first request creates the [`SessionRecord`].

use crate::protection::Requesters;
use crate::session_map::SessionKey;
use crate::sessions::{SessionRecord, SessionTable};
use crate::versioned::AddedIn;
use crate::{Ledger, Login, NumberedStream, OutputSink};
use lotus_types::{
    DisconnectPolicy, FirmId, GatewayId, ProtectionEvent, RequestId, SessionId, Timestamp,
    charge_reductions,
};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const PREFETCH_LENGTH: usize = 16;

/// Makes one client connection the only one through which a session trades in the partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attach {
    /// The session that logs in.
    pub session: SessionId,
    /// Its firm.
    pub firm: FirmId,
    /// The connection that claims it.
    pub login: Login,
    /// What the login asks of cancel on disconnect.
    pub policy: DisconnectPolicy,
    /// The last report that the member claims to have. If it does not exist, nothing changes.
    pub last_report_number: u64,
}

/// The attaches of consecutive logins at one gateway. Repeating them changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttachBatch {
    /// The gateway's serial numbers of the logins, which name the batch in the reply.
    pub serials: Range<u64>,
    /// One for each of those connections that is still open.
    pub attaches: Vec<Attach>,
}

impl From<Attach> for AttachBatch {
    fn from(attach: Attach) -> Self {
        Self { serials: 0..1, attaches: vec![attach] }
    }
}

/// The answer to an [`AttachBatch`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttachReply {
    /// Those of the batch.
    pub serials: Range<u64>,
    /// The last report number of a session that has never sent a request.
    pub generation: u64,
    /// The logins that were refused or have a history in the partition, in order of token.
    pub exceptions: Vec<(u64, Result<Attached, AttachError>)>,
}

impl AttachReply {
    /// Returns the outcome for the batch's login with `token`.
    pub fn get_outcome(&self, token: u64) -> Result<Attached, AttachError> {
        match self.exceptions.binary_search_by_key(&token, |&(token, _)| token) {
            Ok(index) => self.exceptions[index].1,
            Err(_) => Ok(Attached::create_empty(self.generation)),
        }
    }
}

/// The last report that a login, which has not attached yet, claims to have.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportClaim {
    /// The session that logs in.
    pub session: SessionId,
    /// Identifies the connection at its gateway.
    #[serde(with = "postcard::fixint::le")]
    pub token: u64,
    /// The report's number.
    pub number: u64,
}

/// The result of a successful attach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attached {
    /// The session's last report before the connection could send a request.
    pub initial_report_number: u64,
    /// Its last report now, which differs from the initial one only if the attach is a repetition.
    pub last_report_number: u64,
}

impl Attached {
    fn create_empty(generation: u64) -> Self {
        Self { initial_report_number: generation, last_report_number: generation }
    }
}

/// Why an attach has no result. Apart from `PendingOutcome`, it has changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttachError {
    /// This login holds the session.
    Superseded(Login),
    /// The claimed report is beyond this last one.
    UnknownReport(u64),
    /// The claimed report is in a lost history, which forked after this number.
    LostReport(u64),
    /// The login is revoked, or was after it had attached.
    Revoked,
    /// The session has traded in the partition for another firm or risk group.
    OtherFirm,
    /// The attach has taken effect, but an earlier request of the session has no outcome yet. It must be
    /// repeated. Only rules version 5 has this.
    PendingOutcome,
}

/// The last login of a session that has never sent a request to the partition. It is ignored once
/// the session has a [`SessionRecord`].
#[derive(Clone, Copy, Serialize, Deserialize)]
#[repr(align(32))]
pub(crate) struct IdleSession {
    pub session: SessionId,
    pub firm: FirmId,
    login: Login,
    pub gateway: GatewayId,
    failover_timeout_seconds: u16,
    /// Equals the firm's count of revocations, unless the session or the firm was revoked since.
    pub revocation_count: u16,
    cancel_on_disconnect: bool,
    is_auxiliary: bool,
}

/// What [`Attached`] repeats for the current connection of a session that has a record.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct InitialPosition {
    session: SessionId,
    pub report_number: u64,
    /// Before rules 4, the requests of the connection up to this id had no effect.
    pub request_id: RequestId,
    /// The auxiliary logins since the last ordinary one, each of which has raised the session's epoch.
    #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    pub auxiliary_count: u32,
}

const _: () = assert!(size_of::<Option<IdleSession>>() == 32, "two sessions per cache line");

impl SessionKey for IdleSession {
    fn get_session(&self) -> SessionId {
        self.session
    }
}

impl SessionKey for InitialPosition {
    fn get_session(&self) -> SessionId {
        self.session
    }
}

impl Ledger {
    /// Returns the counts of the applied fences and routed reports of `gateway`.
    pub fn get_gateway_state(&self, gateway: GatewayId) -> crate::GatewayState {
        self.sessions.gateways.get(gateway.get_index()).copied().unwrap_or_default()
    }

    #[inline(never)]
    pub(crate) fn apply_attaches(
        &mut self,
        gateway: GatewayId,
        batch: &AttachBatch,
        timestamp: Timestamp,
        sink: &mut impl OutputSink,
    ) {
        charge_reductions(batch.attaches.len());
        let (generation, mut exceptions) = (self.sessions.generation, Vec::new());
        let requesters = self.list_requesters();
        for attaches in batch.attaches.chunks(PREFETCH_LENGTH) {
            self.sessions.prefetch_attaches(attaches);
            for attach in attaches {
                let outcome = self.apply_attach((gateway, attach), &requesters, timestamp, sink);
                if outcome != Ok(Attached::create_empty(generation)) {
                    exceptions.push((attach.login.token, outcome));
                }
            }
        }
        exceptions.sort_unstable_by_key(|&(token, _)| token);
        sink.handle_attach(
            gateway,
            AttachReply { serials: batch.serials.clone(), generation, exceptions },
        );
    }

    /// Fails unless `number` is 0 or a position of the session in the surviving history.
    pub fn check_report_number(&self, session: SessionId, number: u64) -> Result<(), AttachError> {
        let last_number =
            self.sessions.get_last_report_number(session).max(self.sessions.generation);
        match self.generations.find_fork(NumberedStream::Reports(session), number) {
            Some(fork) if number > fork.last_number => {
                Err(AttachError::LostReport(fork.last_number))
            }
            _ if number > last_number => Err(AttachError::UnknownReport(last_number)),
            _ => Ok(()),
        }
    }

    fn apply_attach(
        &mut self,
        (gateway, attach): (GatewayId, &Attach),
        requesters: &Requesters,
        timestamp: Timestamp,
        sink: &mut impl OutputSink,
    ) -> Result<Attached, AttachError> {
        let Attach { session, firm, login, policy, last_report_number } = *attach;
        let holder = self.sessions.find_holder(session);
        if holder != Some((gateway, login)) {
            if let Some((_, winner)) = holder.filter(|(_, other)| other.epoch >= login.epoch) {
                return Err(AttachError::Superseded(winner));
            }
            self.check_report_number(session, last_report_number)?;
            if let Some((displaced, _)) = holder.filter(|&(other, _)| other != gateway) {
                sink.handle_supersede(displaced, session, login);
            }
            let event =
                ProtectionEvent::Attached { session, firm, policy, node: gateway.get_node() };
            sink.handle_protection(timestamp, event);
            self.record_attach(session, firm);
            self.close_request_ids(session);
            self.sessions.replace_connection(gateway, attach);
        }
        let is_deferred = self.defer_attach(requesters, session, holder != Some((gateway, login)));
        let attached = self.sessions.describe_connection(session)?;
        if is_deferred { Err(AttachError::PendingOutcome) } else { Ok(attached) }
    }
}

impl SessionTable {
    /// Starts loading the records that `attaches` read or change.
    fn prefetch_attaches(&self, attaches: &[Attach]) {
        for &Attach { session, .. } in attaches {
            self.records.prefetch_shard(session);
            self.idle_sessions.prefetch_shard(session);
            self.initial_positions.prefetch_shard(session);
        }
        for &Attach { session, last_report_number, .. } in attaches {
            self.records.prefetch(session);
            match last_report_number {
                0 => self.idle_sessions.prefetch(session),
                _ => self.initial_positions.prefetch(session),
            }
        }
    }

    /// Starts loading the records of `sessions`.
    pub fn prefetch_records(&self, sessions: impl Iterator<Item = SessionId> + Clone) {
        sessions.clone().for_each(|session| self.records.prefetch_shard(session));
        sessions.for_each(|session| self.records.prefetch(session));
    }

    /// Returns the session's last connection and its gateway.
    pub(crate) fn find_holder(&self, session: SessionId) -> Option<(GatewayId, Login)> {
        (self.get(session).map(|record| (record.gateway, record.login)))
            .or_else(|| self.idle_sessions.get(session).map(|idle| (idle.gateway, idle.login)))
    }

    fn count_revocations(&self, firm: FirmId) -> u16 {
        self.revocation_counts.get(&firm).copied().unwrap_or(0)
    }

    /// Returns the session's idle entry, unless its login was revoked after it had attached.
    fn find_idle_session(&self, session: SessionId) -> Option<&IdleSession> {
        (self.idle_sessions.get(session))
            .filter(|idle| idle.revocation_count == self.count_revocations(idle.firm))
    }

    fn replace_connection(&mut self, gateway: GatewayId, attach: &Attach) {
        let Attach { session, firm, login, policy, .. } = *attach;
        let keeps_policy = policy == DisconnectPolicy::Auxiliary && self.labels.rules_version >= 5;
        if let Some(record) = self.move_record(gateway, attach) {
            record.accepts_token = true;
            let (report_number, request_id) =
                (record.last_report_number, record.start_request_ids());
            let auxiliary_count = match keeps_policy {
                true => self
                    .initial_positions
                    .get(session)
                    .map_or(0, |it| it.auxiliary_count)
                    .saturating_add(1),
                false => 0,
            };
            let position = InitialPosition { session, report_number, request_id, auxiliary_count };
            self.initial_positions.insert(position);
        } else {
            let mut record = SessionRecord::new(session, firm, gateway, login);
            if keeps_policy && let Some(idle) = self.idle_sessions.get(session) {
                record.cancel_on_disconnect = idle.cancel_on_disconnect;
                record.failover_timeout_seconds = idle.failover_timeout_seconds;
            }
            record.set_policy(policy, self.labels.rules_version);
            self.idle_sessions.insert(IdleSession {
                session,
                firm,
                login,
                gateway,
                failover_timeout_seconds: record.failover_timeout_seconds,
                revocation_count: self.count_revocations(firm),
                cancel_on_disconnect: record.cancel_on_disconnect,
                is_auxiliary: record.is_auxiliary,
            });
        }
    }

    /// Makes all reports so far precede the current connection of `session`.
    pub(crate) fn advance_initial_position(&mut self, session: SessionId) {
        if let Some(&position) = self.initial_positions.get(session) {
            let report_number = self.get_last_report_number(session);
            self.initial_positions.insert(InitialPosition { report_number, ..position });
        }
    }

    fn describe_connection(&self, session: SessionId) -> Result<Attached, AttachError> {
        let Some(record) = self.get(session) else {
            self.find_idle_session(session).ok_or(AttachError::Revoked)?;
            return Ok(Attached::create_empty(self.generation));
        };
        let position = self.initial_positions.get(session).filter(|_| record.accepts_token);
        let position = position.ok_or(AttachError::Revoked)?;
        Ok(Attached {
            initial_report_number: position.report_number,
            last_report_number: record.last_report_number,
        })
    }

    /// Gives an idle session a record, if `token` is that of its connection.
    #[cold]
    pub(crate) fn activate_session(&mut self, session: SessionId, token: u64) -> Option<()> {
        self.initial_positions.prefetch(session);
        let idle = *self.find_idle_session(session).filter(|idle| idle.login.token == token)?;
        self.insert_record(SessionRecord {
            last_report_number: self.generation,
            failover_timeout_seconds: idle.failover_timeout_seconds,
            cancel_on_disconnect: idle.cancel_on_disconnect,
            is_auxiliary: idle.is_auxiliary,
            ..SessionRecord::new(session, idle.firm, idle.gateway, idle.login)
        });
        let (report_number, request_id) = (self.generation, RequestId(0));
        let position = InitialPosition { session, report_number, request_id, auxiliary_count: 0 };
        self.initial_positions.insert(position);
        Some(())
    }
}

#[cfg(test)]
mod tests;

//! Decides a `Logon` before it has any effect.
//!
//! Its sequence numbers are checked against a read of the checkpoint that fences nobody. Only a
//! `Logon` that passes gets a [`Member`](crate::member::Member). A refused one therefore displaces
//! no connection, attaches nowhere, stores nothing and gets no lease.

use super::{FixState, convert_disconnect, explain_logout, flush_output};
use crate::Gateway;
use crate::register::{Completion, Register};
use crate::session::Session;
use crate::waiting_logins::WaitingLogin;
use lotus_access::{Logout, check_credentials};
use lotus_fix::{Logon, Message, Output, StoredState};
use lotus_ledger::{CheckpointReply, Login, RegisterKind};
use lotus_protocol::LogoutReason;
use lotus_runtime::{Context, ExitReason, Time};
use lotus_types::{PartitionId, SessionId, Timestamp, charge_reductions};
use std::rc::Rc;
use std::time::Duration;

/// How long a `Logon` waits for the end of the session's connection at this node, whose close can be
/// behind unread messages.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// An authenticated `Logon` that waits for the checkpoint. It is in `Gateway::pending_logons`.
pub(crate) struct PendingLogon {
    register: Register,
    logon: Logon,
    /// `None` once the session has no other connection at this node.
    close_deadline: Option<Time>,
    token: u64,
    gateway: Rc<Gateway>,
    _waiting_login: WaitingLogin,
}

impl PendingLogon {
    /// Reads the checkpoint once the previous connection has stored its last. Returns when to call it again.
    pub fn poll(&mut self, now: Time) -> Result<Time, Logout> {
        self.close_deadline.take_if(|_| !self.gateway.is_logged_on(self.logon.session));
        match self.close_deadline {
            None => Ok(self.register.poll(&self.gateway)),
            Some(deadline) if now < deadline => Ok(now + CLOSE_POLL_INTERVAL),
            Some(_) => Err(LogoutReason::Move.into()),
        }
    }
}

impl Drop for PendingLogon {
    fn drop(&mut self) {
        self.gateway.pending_logons.borrow_mut().remove(&(self.logon.session, self.token));
    }
}

impl Gateway {
    /// Returns whether another FIX connection of `session` is logged on at this node.
    fn is_logged_on(&self, session: SessionId) -> bool {
        let is_logged_on = |session: &mut Session, _: &mut Context<Session>| {
            session.fix.as_ref().is_some_and(FixState::is_logged_on)
                && !session.connection.socket.is_closed()
        };
        self.find_session(session).is_some_and(|previous| previous.call(is_logged_on) == Ok(true))
            || self.hub.is_logged_on_elsewhere(session, self.shard)
    }

    pub(crate) fn handle_checkpoint(&self, partition: PartitionId, reply: CheckpointReply) {
        charge_reductions(2);
        let unregistered = self.find_pending_logon(reply.session, reply.token);
        let Some(address) = unregistered.or_else(|| self.find_session(reply.session)) else {
            return;
        };
        let _ = address.call(|session, context| {
            session.run_as_member(context, |member| {
                member.handle_checkpoint(partition, reply);
                Ok(())
            })
        });
    }

    pub(crate) fn handle_checkpoint_preview(&self, partition: PartitionId, reply: CheckpointReply) {
        let Some(address) = self.find_pending_logon(reply.session, reply.token) else { return };
        let _ = address.call(|session, context| session.decide_logon(partition, reply, context));
    }
}

/// Checks the numbers and the `SendingTime` of `logon` against those of the previous connection.
pub(super) fn check_logon(logon: &mut Logon, stored: StoredState) -> Result<(), Logout> {
    let result = logon.check(stored);
    match stored.login_epoch.checked_sub(logon.epoch) {
        Some(lead_us) => Err(Logout::with_text(
            LogoutReason::InvalidEpoch,
            format_args!(
                "SendingTime (52) is {} ms before that of the previous Logon",
                lead_us / 1000
            ),
        )),
        None => result.map_err(convert_disconnect),
    }
}

impl Session {
    pub(super) fn handle_first_message(
        &mut self,
        message: &Message,
        arrival_time: u64,
        context: &Context<Self>,
    ) -> Result<(), Logout> {
        let wall_time = Timestamp(self.gateway.system.get_wall_time());
        let logon = Logon::decode(message, arrival_time, wall_time).map_err(convert_disconnect);
        logon.and_then(|logon| self.start_logon_check(logon, context)).inspect_err(|logout| {
            self.send_refusal(logout, |output, text| Logon::refuse(output, message, text));
        })
    }

    fn start_logon_check(&mut self, logon: Logon, context: &Context<Self>) -> Result<(), Logout> {
        check_credentials(&self.gateway.reference.logins, logon.session, &logon.secret)?;
        self.check_epoch(logon.epoch)?;
        // The read of the checkpoint is journaled too.
        self.gateway
            .hub
            .get_session_buckets(logon.session)
            .admit_login(logon.session, context.get_time())?;
        self.connection.socket.set_authenticated(logon.session.0);
        let (gateway, token) = (self.gateway.clone(), self.gateway.system.generate_random());
        let reader = (logon.session, Login { epoch: logon.epoch, token });
        let register = Register::new(&gateway, reader, RegisterKind::FixPreview);
        gateway
            .pending_logons
            .borrow_mut()
            .insert((logon.session, token), context.get_address().clone());
        let close_deadline = Some(context.get_time() + CLOSE_TIMEOUT);
        let _waiting_login = gateway.add_waiting_login(logon.session, logon.epoch);
        let pending =
            PendingLogon { register, logon, close_deadline, token, gateway, _waiting_login };
        self.fix = Some(FixState::CheckingLogon(Box::new(pending)));
        Ok(())
    }

    fn decide_logon(
        &mut self,
        partition: PartitionId,
        reply: CheckpointReply,
        context: &mut Context<Self>,
    ) {
        let Some(FixState::CheckingLogon(pending)) = &mut self.fix else { return };
        let Some(Completion::Read(checkpoint)) = pending.register.handle_reply(partition, reply)
        else {
            return;
        };
        let (mut logon, login_epoch) = (pending.logon, pending.register.get_writer_epoch());
        let result = check_logon(&mut logon, StoredState { checkpoint: &checkpoint, login_epoch });
        match result.and_then(|()| self.log_on(logon, context)) {
            Ok(()) => self.run_as_member(context, |_| Ok(())),
            Err(logout) => {
                self.send_refusal(&logout, |output, text| logon.write_refusal(output, text));
                context.get_address().exit(ExitReason::Normal);
            }
        }
    }

    /// Makes this the session's connection, which displaces any other.
    pub(super) fn log_on(&mut self, logon: Logon, context: &Context<Self>) -> Result<(), Logout> {
        // The login can have been revoked or used since its first check.
        let firm = check_credentials(&self.gateway.reference.logins, logon.session, &logon.secret)?;
        // FIX keeps the first of two connections. Between nodes the later one must win.
        if self.gateway.is_logged_on(logon.session) {
            return Err(LogoutReason::Move.into());
        }
        let mut member = self.create_member(logon.session, firm, logon.epoch, context)?;
        member.policy = crate::presence::compute_fix_policy(&self.gateway.reference, &logon);
        member.adapter = Some(Box::default());
        if let Some(previous) = &mut self.member {
            member.inherit_aliases(previous);
        }
        let owner = (member.session, member.login);
        let register = Register::new(&self.gateway, owner, RegisterKind::Fix);
        self.fix = Some(FixState::ReadingCheckpoint(Box::new((register, logon))));
        self.member = Some(member);
        Ok(())
    }

    fn send_refusal(&self, logout: &Logout, write_logout: impl FnOnce(&mut Output, String)) {
        // Engines count a Logout as a message, so a condition that will pass gets none.
        if logout.reason != LogoutReason::Move {
            let mut output = Output::default();
            output.wall_time = Timestamp(self.gateway.system.get_wall_time());
            write_logout(&mut output, explain_logout(logout));
            flush_output(&mut output, &self.connection.socket);
        }
    }
}

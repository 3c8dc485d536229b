//! The process behind one order-entry connection. A front end decodes its protocol and passes
//! everything after the login to a [`Member`], which holds the session logic of every protocol.

use super::Gateway;
use super::claims::ClaimCheck;
use super::fix::FixState;
use super::member::Member;
use lotus_access::{Connection, Logout};
use lotus_ledger::Login;
use lotus_protocol::{ClientMessage, LogoutReason};
use lotus_runtime::{Address, Context, ExitReason, Outcome, Process, Socket};
use lotus_types::{FirmId, SessionId};
use std::convert::Infallible;
use std::rc::Rc;

/// Messages read in one activation, so that a flooding session shares the scheduler with others.
pub(super) const MESSAGES_PER_ACTIVATION: usize = 256;

pub(super) struct Session {
    pub gateway: Rc<Gateway>,
    pub connection: Rc<Connection>,
    pub member: Option<Member>,
    /// A native `Login` that waits for the check of its report numbers. No input is read meanwhile.
    pub pending_login: Option<Box<(ClaimCheck, ClientMessage)>>,
    /// `None` if the protocol is the native one.
    pub fix: Option<FixState>,
    pub has_answered_probe: bool,
}

impl Session {
    pub fn new(gateway: Rc<Gateway>, socket: Socket, fix: Option<FixState>) -> Self {
        let interval = gateway.options.session_heartbeat_interval;
        let connection = Rc::new(Connection::new(socket, gateway.system.get_time(), interval));
        Self {
            gateway,
            connection,
            member: None,
            pending_login: None,
            fix,
            has_answered_probe: false,
        }
    }

    /// Runs `function` on behalf of another process, and ends the session if it fails.
    #[inline]
    pub fn run_as_member(
        &mut self,
        context: &mut Context<Self>,
        function: impl FnOnce(&mut Member) -> Result<(), Logout>,
    ) {
        let result = self.member.as_mut().map_or(Ok(()), function);
        if let Err(reason) = self.finish_activation(result, context) {
            context.get_address().exit(reason);
        }
    }

    #[inline(always)]
    pub fn finish_activation(
        &mut self,
        result: Result<(), Logout>,
        context: &mut Context<Self>,
    ) -> Outcome {
        if result.is_err() || self.fix.is_some() || self.connection.check_limits().is_err() {
            return self.poll_or_close(result, context);
        }
        self.set_requested_timer(context);
        Ok(())
    }

    #[inline(always)]
    fn set_requested_timer(&mut self, context: &mut Context<Self>) {
        if let Some(deadline) = self.member.as_mut().and_then(Member::take_timer_request) {
            context.set_timer(deadline);
        }
    }

    #[inline(never)]
    fn poll_or_close(
        &mut self,
        result: Result<(), Logout>,
        context: &mut Context<Self>,
    ) -> Outcome {
        let is_fix = self.fix.is_some();
        let result = result.and_then(|()| if is_fix { self.poll_fix(context) } else { Ok(()) });
        self.set_requested_timer(context);
        let result = result.and_then(|()| self.connection.check_limits());
        if let (Err(logout), Some(member)) = (&result, &mut self.member) {
            member.record_end(Some(logout.reason));
        }
        result.map_err(|logout| match is_fix {
            true => self.close_fix(Some(logout)),
            false => self.connection.log_out(logout),
        })
    }

    /// Makes this the session's connection at this gateway, unless one with a higher epoch is.
    pub fn create_member(
        &self,
        session: SessionId,
        firm: FirmId,
        login_epoch: u64,
        context: &Context<Self>,
    ) -> Result<Member, Logout> {
        self.connection.socket.set_authenticated(session.0);
        let gateway = &self.gateway;
        if gateway.should_move_clients() {
            return Err(LogoutReason::Move.into());
        } else if let Some(start_time) = gateway.peers.get_minority_start_time() {
            let buckets = gateway.hub.get_session_buckets(session);
            buckets.admit_minority_login(start_time, context.get_time())?;
        }
        let login = Login { epoch: login_epoch, token: gateway.system.generate_random() };
        let create_member =
            || Member::new(gateway.clone(), self.connection.clone(), session, firm, login);
        let is_native = |session: &mut Self, _: &mut Context<Self>| session.fix.is_none();
        match gateway.register_connection(session, login, context.get_address()) {
            Ok(()) => {
                let mut member = create_member();
                member.enter_hub(self.fix.is_some());
                Ok(member)
            }
            // A FIX engine cannot choose its epoch. It gets a higher one once it has answered.
            Err(_)
                if self.fix.is_some()
                    && gateway
                        .find_session(session)
                        .is_some_and(|holder| holder.call(is_native) == Ok(true)) =>
            {
                let mut member = create_member();
                member.unregistered_address = Some(context.get_address().clone());
                gateway
                    .pending_logons
                    .borrow_mut()
                    .insert((session, login.token), context.get_address().clone());
                Ok(member)
            }
            Err(epoch) => Err(Logout::with_value(LogoutReason::Superseded, epoch)),
        }
    }
}

impl Gateway {
    /// Makes `address` the session's connection here, or returns the epoch of one that outranks it.
    pub(crate) fn register_connection(
        &self,
        session: SessionId,
        login: Login,
        address: &Address<Session>,
    ) -> Result<(), u64> {
        let mut previous_epoch = None;
        if let Some(previous) = self.find_session(session) {
            let _ = previous.call(|previous, context| {
                previous.run_as_member(context, |member| {
                    previous_epoch = Some(member.login.epoch).filter(|&epoch| epoch >= login.epoch);
                    previous_epoch.map_or_else(|| member.check_superseded(login), |_| Ok(()))
                });
            });
        }
        previous_epoch.map_or(Ok(()), Err)?;
        self.directory.borrow_mut().insert(session, address.clone());
        Ok(())
    }
}

impl Process for Session {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.connection.socket.set_waker(context.get_waker());
        self.handle_timer(context)
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let input_length = self.connection.socket.get_input_length();
        if let Some(member) = &self.member
            && !member.read_lock.try_start_read(input_length, || context.get_waker())
        {
            return Ok(());
        }
        let result = match self.fix {
            None if self.pending_login.is_some() => return Ok(()),
            None => self.read_native_messages(context),
            Some(_) => self.read_fix_messages(context),
        };
        let has_read = self.connection.socket.get_input_length() < input_length;
        if self.member.as_ref().is_some_and(|member| member.read_lock.finish_read(has_read)) {
            context.wake();
        }
        match result {
            Ok(true) => context.wake(),
            Ok(false) if self.connection.socket.is_closed() => {
                self.member.iter_mut().for_each(|member| member.record_end(None));
                return Err(self.close_fix(None));
            }
            _ => {}
        }
        self.finish_activation(result.map(drop), context)
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        if let Some(member) = &mut self.member {
            member.handle_timer();
        }
        // A FIX session has its own heartbeat rules.
        if self.fix.as_ref().is_some_and(FixState::is_logged_on) {
            return self.finish_activation(Ok(()), context);
        }
        // A client sends no heartbeat while its login is unanswered.
        let result = match self.pending_login {
            Some(_) => self.poll_claims(context),
            None => (self.connection.check_idle(context.get_time()))
                .map(|deadline| context.set_timer(deadline)),
        };
        self.finish_activation(result, context)
    }

    fn terminate(&mut self, _: &ExitReason, context: &mut Context<Self>) {
        if let Some(member) = &self.member
            && self.gateway.find_session(member.session).as_ref() == Some(context.get_address())
        {
            self.gateway.directory.borrow_mut().remove(&member.session);
        }
    }
}

//! The process behind one connection to the order port. It decodes the native protocol and passes
//! everything after the login to a [`Member`].

use super::Gateway;
use super::member::Member;
use crate::connection::{Connection, Logout, authenticate};
use crate::ledger::Login;
use lotus_protocol::{ClientMessage, LogoutReason, ServerMessage};
use lotus_runtime::{Context, ExitReason, Outcome, Process, Socket, Time};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

/// Messages read in one activation, so that a flooding session shares the scheduler with others.
const MESSAGES_PER_ACTIVATION: usize = 256;
/// How far a login epoch may be ahead of the wall clock, which bounds a session's self-lockout.
const MAX_EPOCH_LEAD: Duration = Duration::from_hours(24);

pub(super) struct Session {
    gateway: Rc<Gateway>,
    connection: Rc<Connection>,
    member: Option<Member>,
}

impl Session {
    pub fn new(gateway: Rc<Gateway>, socket: Socket) -> Self {
        let interval = gateway.options.session_heartbeat_interval;
        let connection = Rc::new(Connection::new(socket, gateway.system.get_time(), interval));
        Self { gateway, connection, member: None }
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

    #[inline]
    fn finish_activation(
        &mut self,
        result: Result<(), Logout>,
        context: &mut Context<Self>,
    ) -> Outcome {
        if let Some(deadline) = self.member.as_mut().and_then(Member::take_timer_request) {
            context.set_timer(deadline);
        }
        let result = result.and_then(|()| self.connection.check_limits());
        result.map_err(|logout| self.connection.log_out(logout))
    }

    #[inline]
    fn handle_client_message(
        &mut self,
        message: ClientMessage,
        arrival_time: Time,
        context: &Context<Self>,
    ) -> Result<(), Logout> {
        match (&mut self.member, message) {
            (Some(member), ClientMessage::Request { request, expiry }) => {
                member.handle_request(request, arrival_time, (expiry != 0).then_some(Time(expiry)));
            }
            (Some(member), ClientMessage::Heartbeat { client_time }) => {
                let gateway_time = context.get_time().0;
                member.send(&ServerMessage::Heartbeat { client_time, gateway_time });
            }
            (_, ClientMessage::Logout) => return Err(LogoutReason::Requested.into()),
            (None, login @ ClientMessage::Login { .. }) => self.log_in(login, context)?,
            (None, _) => return Err(Logout::for_unexpected_message("Login")),
            (Some(_), _) => {
                return Err(Logout::for_unexpected_message(
                    "an order request, Heartbeat or Logout",
                ));
            }
        }
        Ok(())
    }

    fn log_in(&mut self, message: ClientMessage, context: &Context<Self>) -> Result<(), Logout> {
        let ClientMessage::Login { protocol_version, session, secret, login_epoch, partitions } =
            message
        else {
            unreachable!("the caller has matched a Login");
        };
        let gateway = &self.gateway;
        let firm = authenticate(&gateway.logins, protocol_version, session, &secret)?;
        let max_epoch = gateway.system.get_wall_time() / 1000 + MAX_EPOCH_LEAD.as_micros() as u64;
        if login_epoch > max_epoch {
            return Err(LogoutReason::InvalidEpoch.into());
        }
        let partition_count = gateway.get_partition_count();
        if partitions.iter().any(|position| position.partition.0 >= partition_count) {
            return Err(LogoutReason::InvalidReportNumber.into());
        }
        if gateway.peers.is_isolated() {
            return Err(LogoutReason::Move.into());
        }
        let login = Login { epoch: login_epoch, token: gateway.system.generate_random() };
        if let Some(previous) = gateway.find_session(session) {
            let mut previous_epoch = None;
            let _ = previous.call(|previous, context| {
                previous.run_as_member(context, |member| {
                    previous_epoch = Some(member.login.epoch).filter(|&epoch| epoch >= login_epoch);
                    previous_epoch.map_or_else(|| member.check_superseded(login), |_| Ok(()))
                });
            });
            if let Some(epoch) = previous_epoch {
                return Err(Logout::with_value(LogoutReason::Superseded, epoch));
            }
        }
        gateway.directory.borrow_mut().insert(session, context.get_address().clone());
        self.connection.send(&ServerMessage::LoginAccepted {
            firm,
            partition_count,
            gateway_time: context.get_time().0,
            order_deadline_ns: gateway.options.order_deadline.as_nanos() as u64,
            heartbeat_interval_ms: gateway.options.session_heartbeat_interval.as_millis() as u32,
        });
        let member = Member::new(gateway.clone(), self.connection.clone(), session, firm, login);
        self.member.insert(member).start(&partitions);
        Ok(())
    }
}

impl Process for Session {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.connection.socket.set_waker(context.get_waker());
        self.handle_timer(context)
    }

    fn handle_message(&mut self, message: Infallible, _: &mut Context<Self>) -> Outcome {
        match message {}
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let connection = self.connection.clone();
        let result = connection.read_messages(
            context.get_time(),
            MESSAGES_PER_ACTIVATION,
            |message, arrival_time| self.handle_client_message(message, arrival_time, context),
        );
        match result {
            Ok(true) => context.wake(),
            Ok(false) if connection.socket.is_closed() => return Err(ExitReason::Normal),
            _ => {}
        }
        self.finish_activation(result.map(drop), context)
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        if let Some(member) = &mut self.member {
            member.handle_timer();
        }
        let idle_deadline = self.connection.check_idle(context.get_time());
        let result = idle_deadline.map(|deadline| context.set_timer(deadline));
        self.finish_activation(result, context)
    }

    fn terminate(&mut self, _: &ExitReason, context: &mut Context<Self>) {
        if let Some(member) = &self.member
            && self.gateway.find_session(member.session).as_ref() == Some(context.get_address())
        {
            self.gateway.directory.borrow_mut().remove(&member.session);
            self.gateway.active_sessions.borrow_mut().remove(&member.session);
        }
    }
}

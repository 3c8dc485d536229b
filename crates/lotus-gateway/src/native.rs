//! The front end for the native protocol.

use super::presence::compute_native_timeouts;
use super::session::{MESSAGES_PER_ACTIVATION, Session};
use super::stated_names::StatedNames;
use lotus_access::{Logout, authenticate};
use lotus_protocol::{
    ClientMessage, FIRST_REQUEST_ID_RANGE, LogoutReason, ServerMessage, issue_first_request_id,
};
use lotus_runtime::{Context, Time};
use lotus_types::{DisconnectPolicy, GRACE_PERIOD_RANGE, RequestId};
use std::time::Duration;

/// How far a login epoch may be ahead of the wall clock, which bounds a session's self-lockout.
const MAX_EPOCH_LEAD: Duration = Duration::from_hours(24);

impl Session {
    /// Handles the next complete messages. Returns whether more may be waiting.
    #[inline]
    pub fn read_native_messages(&mut self, context: &mut Context<Self>) -> Result<bool, Logout> {
        let had_answered_probe = self.has_answered_probe;
        let result = self.connection.clone().read_messages(
            context.get_time(),
            if self.member.is_some() { MESSAGES_PER_ACTIVATION } else { 1 },
            #[inline(always)]
            |message, arrival_time| match (&mut self.member, message) {
                (Some(member), ClientMessage::Request { mut request, expiry }) => {
                    if let Some(names) = &member.stated_names {
                        request.symbol = names.resolve_symbol(request.symbol);
                    }
                    let expiry = if expiry == 0 { Time::MAX } else { Time(expiry) };
                    member.handle_request(&request, arrival_time, expiry);
                    Ok(())
                }
                (Some(member), ClientMessage::MassQuote { request_id, expiry, mut entries }) => {
                    if let Some(names) = &member.stated_names {
                        entries
                            .iter_mut()
                            .for_each(|it| it.symbol = names.resolve_symbol(it.symbol));
                    }
                    let expiry = if expiry == 0 { Time::MAX } else { Time(expiry) };
                    member.handle_mass_quote(request_id, &entries, arrival_time, expiry);
                    Ok(())
                }
                (Some(member), ClientMessage::QuoteCancel { request_id }) => {
                    member.handle_quote_cancel(request_id, arrival_time);
                    Ok(())
                }
                (_, message) => self.handle_session_message(message, context),
            },
        );
        if self.has_answered_probe != had_answered_probe && self.member.is_none() {
            self.connection.restart_login(context.get_time());
        }
        result
    }

    #[cold]
    fn handle_session_message(
        &mut self,
        message: ClientMessage,
        context: &mut Context<Self>,
    ) -> Result<(), Logout> {
        match (&mut self.member, message) {
            (Some(member), ClientMessage::Heartbeat { client_time }) => {
                let gateway_time = context.get_time().0;
                member.send(&ServerMessage::Heartbeat { client_time, gateway_time });
                member.update_gateway_list();
            }
            (Some(member), ClientMessage::NameRequest { symbol, name_hash }) => {
                if name_hash != 0 {
                    StatedNames::record_name(&mut member.stated_names, symbol, name_hash);
                }
                member.send(&ServerMessage::describe_symbol(symbol));
            }
            (Some(member), ClientMessage::LostAlias { symbol, order_id }) => {
                let key = (symbol, order_id, member.last_request_id);
                member.get_aliases().record_lost_alias(key);
            }
            (None, ClientMessage::Probe) if !self.has_answered_probe => {
                if !self.gateway.is_ready_for_sessions() {
                    return Err(LogoutReason::Move.into());
                }
                self.has_answered_probe = true;
                self.connection.send(&ServerMessage::Heartbeat { client_time: 0, gateway_time: 0 });
            }
            (_, ClientMessage::Logout) => return Err(LogoutReason::Requested.into()),
            (None, login @ ClientMessage::Login { .. }) => self.log_in(login, false, context)?,
            (None, _) => return Err(Logout::for_unexpected_message("Login")),
            (Some(_), _) => {
                return Err(Logout::for_unexpected_message(
                    "an order request, Heartbeat or Logout",
                ));
            }
        }
        Ok(())
    }

    pub fn log_in(
        &mut self,
        message: ClientMessage,
        has_checked_claims: bool,
        context: &mut Context<Self>,
    ) -> Result<(), Logout> {
        let ClientMessage::Login {
            protocol_version,
            session,
            secret,
            login_epoch,
            cancel_on_disconnect,
            is_auxiliary,
            disconnect_grace_period_ms,
            next_request_id,
            skips_replay,
            site_token,
            ref partitions,
        } = message
        else {
            unreachable!("the caller has matched a Login");
        };
        let gateway = &self.gateway;
        // A superseded site may lack the login, and `BadCredentials` would stop the client for good.
        let site_token = (gateway.exchange_site_token)(site_token).ok_or(LogoutReason::Move)?;
        let firm = authenticate(&gateway.reference.logins, protocol_version, session, &secret)?;
        self.check_epoch(login_epoch)?;
        let partition_count = gateway.get_partition_count();
        if partitions.iter().any(|position| position.partition.0 >= partition_count) {
            return Err(LogoutReason::InvalidReportNumber.into());
        }
        let grace_period = Some(Duration::from_millis(disconnect_grace_period_ms.into()))
            .filter(|period| !period.is_zero());
        if grace_period.is_some_and(|period| !GRACE_PERIOD_RANGE.contains(&period)) {
            let [min, max] =
                [GRACE_PERIOD_RANGE.start(), GRACE_PERIOD_RANGE.end()].map(Duration::as_millis);
            let text = format_args!(
                "disconnect_grace_period_ms is {disconnect_grace_period_ms}, expected 0 or {min} to {max}"
            );
            return Err(Logout::with_text(LogoutReason::ProtocolError, text));
        }
        if let Some(id) = next_request_id.filter(|id| !FIRST_REQUEST_ID_RANGE.contains(&id.0)) {
            let text = format_args!(
                "next_request_id is {id}, expected 0 or an id that continues from a first_request_id"
            );
            return Err(Logout::with_text(LogoutReason::ProtocolError, text));
        }
        if !has_checked_claims {
            if !gateway.should_move_clients() {
                gateway
                    .hub
                    .get_session_buckets(session)
                    .admit_login(session, context.get_time())?;
            }
            if let Some(check) = self.send_claims(session, partitions, context) {
                self.pending_login = Some(Box::new((check, message)));
                return Ok(());
            }
        }
        let mut member = self.create_member(session, firm, login_epoch, context)?;
        member.policy = match (is_auxiliary, cancel_on_disconnect) {
            (true, _) => DisconnectPolicy::Auxiliary,
            (false, true) => DisconnectPolicy::CancelOrders(compute_native_timeouts(
                &gateway.options,
                &gateway.reference,
                grace_period,
            )),
            (false, false) => DisconnectPolicy::KeepOrders,
        };
        // A short grace period needs both ends to notice silence as quickly.
        let heartbeat_interval =
            gateway.options.session_heartbeat_interval.min(grace_period.unwrap_or(Duration::MAX));
        self.connection.start_heartbeats(context.get_time(), heartbeat_interval);
        context.set_timer(context.get_time() + heartbeat_interval);
        let first_request_id =
            next_request_id.unwrap_or_else(|| issue_first_request_id(member.login.token));
        member.last_request_id = RequestId(first_request_id.0 - 1);
        member.load_refused_ids();
        self.connection.send(&ServerMessage::LoginAccepted {
            firm,
            partition_count,
            gateway_time: context.get_time().0,
            order_deadline_ns: gateway.options.order_deadline.as_nanos() as u64,
            heartbeat_interval_ms: heartbeat_interval.as_millis() as u32,
            first_request_id,
            site_token,
        });
        member.listing_revision = Some(0);
        member.update_gateway_list();
        if skips_replay {
            member.skip_replays(partitions);
        }
        self.member.insert(member).start(partitions);
        Ok(())
    }

    /// `InvalidEpoch` stops the client for good, and an accepted epoch outranks every lower one for
    /// good. So no single clock may decide either.
    pub fn check_epoch(&self, login_epoch: u64) -> Result<(), LogoutReason> {
        let (peers, local_time) = (&self.gateway.peers, self.gateway.system.get_wall_time());
        let is_valid_at =
            |wall_time: u64| login_epoch <= wall_time / 1000 + MAX_EPOCH_LEAD.as_micros() as u64;
        if is_valid_at(peers.get_bounded_wall_time()) {
            Ok(())
        } else if peers.is_isolated()
            || is_valid_at(local_time)
            || peers.list_wall_times().values().any(|estimate| is_valid_at(estimate.wall_time))
        {
            Err(LogoutReason::Move)
        } else {
            Err(LogoutReason::InvalidEpoch)
        }
    }
}

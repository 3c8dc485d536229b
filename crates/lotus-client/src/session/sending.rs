//! Sends requests with an id and an expiry, and holds them while the session changes gateways.

use super::held::HeldRequest;
use super::liveness::Liveness;
use super::{
    OrderLifetime, Phase, SendError, SentRequest, SessionEvent, SessionState, URGENT_DEADLINE,
};
use crate::machine::{MILLISECOND, convert_to_ns};
use lotus_protocol::ClientMessage;
use lotus_types::{Action, PartitionId, Request, Symbol};

/// The longest that a request without a shorter lifetime is held during a move.
const MAX_HOLD_NS: u64 = 1000 * MILLISECOND;

impl SessionState {
    /// Queues a request on the current connection, with the next request id and an expiry.
    ///
    /// While the session changes gateways, the request is held for the new connection. It is
    /// `Refused` if its lifetime, or one second, ends first.
    pub fn send(
        &mut self,
        now: u64,
        symbol: Symbol,
        action: Action,
    ) -> Result<SentRequest, SendError> {
        self.send_with_start_time(now, symbol, action, now)
    }

    /// Returns when the lifetime of `action` ends if it starts at `start_time`, unless it has none.
    pub(crate) fn compute_expiry(&self, start_time: u64, action: &Action) -> Option<u64> {
        match self.options.order_lifetime {
            _ if action.is_cancel() => None,
            OrderLifetime::TwoDeadlines => Some(start_time + 2 * self.order_deadline_ns),
            OrderLifetime::Fixed(lifetime) => Some(start_time + convert_to_ns(lifetime)),
            OrderLifetime::Unlimited => None,
        }
    }

    /// Like [`send`](Self::send), for a request whose lifetime began at `start_time`.
    pub(crate) fn send_with_start_time(
        &mut self,
        now: u64,
        symbol: Symbol,
        action: Action,
        start_time: u64,
    ) -> Result<SentRequest, SendError> {
        let expiry = self.compute_expiry(start_time, &action);
        if !(self.is_logged_in() || self.is_moving && self.remaining_failover_count > 0) {
            return Err(SendError::Disconnected);
        }
        if self.get_outstanding_count() >= self.options.max_outstanding_count {
            return Err(SendError::TooManyOutstanding(self.options.max_outstanding_count));
        }
        let (request_id, partition) =
            self.ledger.assign_request_id(symbol).ok_or(SendError::RequestIdsExhausted)?;
        let request = Request { request_id, symbol, action };
        // A cancel stays with the gateway that knows the replaces in flight before it.
        let must_hold = self.held.get_count() > 0
            || (self.selector.is_target_ready() && !action.is_cancel())
            || self.selector.find_departure(now).is_some();
        match &mut self.phase {
            Phase::LoggedIn { liveness, login_time, .. } if !must_hold => {
                // A request that has waited for the login must not gain that login's duration.
                let convert_time = |time| match start_time < *login_time {
                    true => (liveness.clock.convert_deadline(time), time),
                    false => liveness.clock.convert_expiry(time),
                };
                let (expiry, latest_expiry) = expiry.map(convert_time).unzip();
                self.write_request(now, request, partition, expiry);
                let connection = self.connection_number;
                return Ok(SentRequest { request_id, partition, connection, latest_expiry });
            }
            Phase::Waiting { retry_time } if self.backoff.is_skippable() => {
                *retry_time = URGENT_DEADLINE;
            }
            _ => {}
        }
        let deadline = expiry.unwrap_or(u64::MAX).min(now + MAX_HOLD_NS);
        if action.changes_order_id() {
            // It may be refused before any gateway has it.
            self.ledger.renames.get_or_insert_default().record_replace(&request, None);
        }
        self.held.push(HeldRequest { request, partition, deadline, expiry });
        let connection = self.assign_connection_number();
        Ok(SentRequest { request_id, partition, connection, latest_expiry: expiry })
    }

    pub(super) fn assign_connection_number(&mut self) -> u32 {
        self.last_connection_number = self.last_connection_number.wrapping_add(1);
        self.last_connection_number
    }

    /// Sends `request` on the logged-in connection. `expiry` is on the gateway's clock.
    #[inline]
    fn write_request(
        &mut self,
        now: u64,
        request: Request,
        partition: PartitionId,
        expiry: Option<u64>,
    ) {
        let Phase::LoggedIn { connection, liveness, .. } = &mut self.phase else {
            unreachable!("request {} is written without a login", request.request_id);
        };
        self.ledger.outstanding.push(request.request_id, partition);
        if self.ledger.renames.is_some() || request.action.changes_order_id() {
            let renames = self.ledger.renames.get_or_insert_default();
            if renames.take_lost_alias(&request, connection.0) {
                let (symbol, order_id) = (request.symbol, request.action.get_order_id());
                self.commands.send(*connection, &ClientMessage::LostAlias { symbol, order_id });
            }
            if request.action.changes_order_id() {
                renames.record_replace(&request, Some(connection.0));
            }
        }
        let message = ClientMessage::Request { request, expiry: expiry.unwrap_or(0) };
        self.commands.send(*connection, &message);
        liveness.record_request(now, request.request_id);
    }

    pub(super) fn send_held_requests(&mut self, now: u64, events: &mut Vec<SessionEvent>) {
        let Phase::LoggedIn { liveness: Liveness { clock, .. }, .. } = self.phase else { return };
        self.held.refuse_expired(now, events);
        for HeldRequest { request, partition, expiry, .. } in self.held.take_all() {
            self.write_request(
                now,
                request,
                partition,
                expiry.map(|time| clock.convert_deadline(time)),
            );
        }
    }
}

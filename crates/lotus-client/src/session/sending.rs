//! Sends requests with an id and an expiry, and holds them while the session changes gateways.

use super::held::HeldRequest;
use super::liveness::Liveness;
use super::{
    OrderLifetime, Phase, SendError, SentRequest, SessionEvent, SessionState, URGENT_DEADLINE,
};
use crate::machine::{MILLISECOND, convert_to_ns};
use lotus_protocol::ClientMessage;
use lotus_types::{Action, MAX_QUOTE_ENTRY_COUNT, PartitionId, QuoteEntry, Request, Symbol};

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
        match action {
            Action::MassQuote { .. } => Err(SendError::InvalidEntries),
            _ => self.send_request(now, (symbol, action, Vec::new()), start_time),
        }
    }

    /// Like [`send`](Self::send), for a mass quote with the `entries` of one partition, as
    /// [`split_quotes`](Self::split_quotes) returns them. Its outcome is `MassQuoteApplied`.
    pub fn send_quotes(
        &mut self,
        now: u64,
        entries: Vec<QuoteEntry>,
    ) -> Result<SentRequest, SendError> {
        self.send_quotes_with_start_time(now, entries, now)
    }

    pub(crate) fn send_quotes_with_start_time(
        &mut self,
        now: u64,
        entries: Vec<QuoteEntry>,
        start_time: u64,
    ) -> Result<SentRequest, SendError> {
        let partition_count = self.get_known_partition_count()?;
        let mut partitions =
            entries.iter().map(|entry| entry.symbol.get_partition(partition_count));
        let partition = partitions.next().filter(|&first| partitions.all(|other| other == first));
        let partition = (partition.filter(|_| entries.len() <= MAX_QUOTE_ENTRY_COUNT))
            .ok_or(SendError::InvalidEntries)?;
        let action = Action::create_mass_quote(&entries);
        self.send_request(now, (Symbol::create_wildcard(partition), action, entries), start_time)
    }

    /// Divides any number of `entries` into mass quotes. Those of one instrument keep their order.
    pub fn split_quotes(&self, entries: &[QuoteEntry]) -> Result<Vec<Vec<QuoteEntry>>, SendError> {
        let parts = QuoteEntry::split_by_partition(entries, self.get_known_partition_count()?);
        let chunks = parts.iter().flat_map(|(_, part)| part.chunks(MAX_QUOTE_ENTRY_COUNT));
        Ok(chunks.map(<[_]>::to_vec).collect())
    }

    fn get_known_partition_count(&self) -> Result<u16, SendError> {
        let count = self.get_position().last_report_numbers.len() as u16;
        Some(count).filter(|&count| count > 0).ok_or(SendError::Disconnected)
    }

    #[inline(always)]
    fn send_request(
        &mut self,
        now: u64,
        (symbol, action, entries): (Symbol, Action, Vec<QuoteEntry>),
        start_time: u64,
    ) -> Result<SentRequest, SendError> {
        let expiry = self.compute_expiry(start_time, &action);
        if !(self.is_logged_in() || self.is_moving && self.remaining_failover_count > 0) {
            self.demand.request_count = self.demand.request_count.saturating_add(1);
            self.demand.has_failed_send = true;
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
            || !self.ledger.has_started(partition)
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
                self.write_request(now, (request, entries), partition, expiry);
                let connection = self.connection_number;
                return Ok(SentRequest { request_id, partition, connection, latest_expiry });
            }
            Phase::Waiting { retry_time } if self.backoff.is_skippable() => {
                *retry_time = URGENT_DEADLINE;
            }
            _ => {}
        }
        self.demand.request_count = self.demand.request_count.saturating_add(1);
        let deadline = expiry.unwrap_or(u64::MAX).min(now + MAX_HOLD_NS);
        if action.changes_order_id() {
            // It may be refused before any gateway has it.
            self.ledger.renames.get_or_insert_default().record_replace(&request, None);
        }
        self.held.push(HeldRequest { request, entries, partition, deadline, expiry });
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
        (request, entries): (Request, Vec<QuoteEntry>),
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
        for symbol in entries.iter().map(|entry| entry.symbol).chain([request.symbol]) {
            if symbol.has_long_name()
                && let Some(statement) = self.stated_names.take_statement(symbol, *connection)
            {
                self.commands.send(*connection, &statement);
            }
        }
        let (request_id, expiry) = (request.request_id, expiry.unwrap_or(0));
        let message = match entries.is_empty() {
            true => ClientMessage::Request { request, expiry },
            false => ClientMessage::MassQuote { request_id, expiry, entries },
        };
        self.commands.send(*connection, &message);
        liveness.record_request(now, request.request_id);
    }

    pub(super) fn send_held_requests(&mut self, now: u64, events: &mut Vec<SessionEvent>) {
        let Phase::LoggedIn { liveness: Liveness { clock, .. }, .. } = self.phase else { return };
        self.demand = Default::default();
        self.held.refuse_expired(now, events);
        for held in self.held.take_all() {
            // Waiting for the start would delay the later requests for other partitions.
            if !self.ledger.has_started(held.partition) {
                events.push(held.create_refusal());
                continue;
            }
            let HeldRequest { request, entries, partition, expiry, .. } = held;
            self.write_request(
                now,
                (request, entries),
                partition,
                expiry.map(|time| clock.convert_deadline(time)),
            );
        }
    }
}

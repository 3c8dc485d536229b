//! Mass quotes. Each partition's part is a request like any other, whose entries wait beside it.

use super::member::Member;
use lotus_frames::Upstream;
use lotus_ledger::encoding::Item;
use lotus_ledger::{QuoteCommand, RequestCommand};
use lotus_protocol::ServerMessage;
use lotus_runtime::Time;
use lotus_types::{
    Action, MAX_QUOTE_ENTRY_COUNT, PartitionId, QuoteEntry, RejectReason, Request, RequestId,
    Symbol, charge_reductions,
};
use std::collections::BTreeMap;

/// The entries of the mass quotes in flight, and of some that have had their outcome.
pub(super) type QuoteEntries = BTreeMap<(PartitionId, RequestId), Vec<QuoteEntry>>;

impl Member {
    /// Handles a native `MassQuote`, whose parts have consecutive ids from `first_id`.
    pub fn handle_mass_quote(
        &mut self,
        first_id: RequestId,
        entries: &[QuoteEntry],
        arrival_time: Time,
        expiry: Time,
    ) {
        if !(1..=MAX_QUOTE_ENTRY_COUNT).contains(&entries.len()) {
            let reason = RejectReason::InvalidEntryCount;
            return self.send(&ServerMessage::Invalid { request_id: first_id, reason });
        }
        let parts = QuoteEntry::split_by_partition(entries, self.gateway.get_partition_count());
        for (offset, (partition, entries)) in (0..).zip(parts) {
            let request = Request {
                request_id: RequestId(first_id.0.wrapping_add(offset)),
                symbol: Symbol::create_wildcard(partition),
                action: Action::create_mass_quote(&entries),
            };
            if lotus_protocol::is_next_request_id(self.last_request_id, request.request_id) {
                self.store_entries(partition, request.request_id, entries);
            }
            self.handle_request(&request, arrival_time, expiry);
        }
    }

    /// Handles a native `QuoteCancel`, whose parts have consecutive ids from `first_id`.
    pub fn handle_quote_cancel(&mut self, first_id: RequestId, arrival_time: Time) {
        for partition in 0..self.gateway.get_partition_count() {
            let request = Request {
                request_id: RequestId(first_id.0.wrapping_add(partition.into())),
                symbol: Symbol::create_wildcard(PartitionId(partition)),
                action: Action::QUOTE_CANCEL,
            };
            self.handle_request(&request, arrival_time, Time::MAX);
        }
    }

    /// Must precede the request. It frees the entries that the partition's other requests no longer need.
    pub fn store_entries(
        &mut self,
        partition: PartitionId,
        request_id: RequestId,
        entries: Vec<QuoteEntry>,
    ) {
        charge_reductions(1 + entries.len() / 8);
        let queue = &self.attachments[usize::from(partition.0)].queue;
        let stored = self.quote_entries.get_or_insert_default();
        let answered = (partition, RequestId(0))..(partition, queue.get_oldest_request_id());
        stored.extract_if(answered, |_, _| true).for_each(drop);
        let last_id = queue.in_flight.back().map_or(RequestId(0), |last| last.request.request_id);
        let refused =
            (partition, RequestId(last_id.0.saturating_add(1)))..=(partition, RequestId(u64::MAX));
        stored.extract_if(refused, |_, _| true).for_each(drop);
        stored.insert((partition, request_id), entries);
    }

    /// Returns the entries of the request, if it is a mass quote in flight.
    pub fn find_entries(
        &self,
        partition: PartitionId,
        request_id: RequestId,
    ) -> Option<&[QuoteEntry]> {
        self.quote_entries.as_ref()?.get(&(partition, request_id)).map(Vec::as_slice)
    }

    #[inline(never)]
    pub fn append_mass_quote(
        &self,
        partition: PartitionId,
        &Request { request_id, action, .. }: &Request,
        deadline: Time,
        output: &mut Vec<u8>,
    ) {
        let entries = self.find_entries(partition, request_id);
        let label = self.adapter.as_ref().and_then(|adapter| adapter.get_label(request_id));
        let request = RequestCommand {
            session: self.session,
            login_token: self.login.token,
            gateway_epoch: 0,
            request_id,
            instrument: 0,
            action,
            previous_order_ids: Box::default(),
            chain_state: None,
            label: label.copied().map(Box::new),
        };
        let entries = entries.expect("a mass quote in flight has its entries").into();
        let command = Box::new(QuoteCommand { request, entries });
        Upstream::MassQuote(self.firm, deadline.0, command).append_to(output);
    }
}

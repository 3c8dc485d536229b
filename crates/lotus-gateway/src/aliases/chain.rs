//! The earlier ids that a request carries to the ledger, and their cost in its session's rate.

use super::{Aliases, CAPACITY, Link, LinkKey, NewIdState, get_named_key};
use lotus_ledger::ChainState;
use lotus_types::{Action, OrderId, ProtectionAction, Request, RequestId, charge_reductions};

/// A cancel carries its whole chain, because any id in it may be the live one. A chain is longer than
/// this only with replaces that had no outcome when the table filled, and is then sent as incomplete.
pub(super) const MAX_CHAIN_LENGTH: usize = CAPACITY;
/// The same for ids that only find the order's state for a FIX rejection: those of a replace or a
/// status request, and those of a cancel that are known not to be live.
pub(super) const MAX_LOOKUP_CHAIN_LENGTH: usize = 8;

/// The part of a chain that a request carries.
#[derive(Default)]
struct Chain {
    /// The previous id, the request id and the state of each replace.
    links: Vec<(OrderId, RequestId, NewIdState)>,
    /// That of the order's first replace.
    native_id: Option<OrderId>,
    is_incomplete: bool,
}

impl Aliases {
    /// Lets the retry of `cancel`, which no partition has received in time, count as the first one.
    pub fn refund_cancel(&mut self, cancel: &Request) {
        if let Action::Cancel { .. } = cancel.action {
            self.update_chain(cancel, |_, link| {
                link.data.first_cancel_id.take_if(|id| *id == cancel.request_id).is_some()
            });
        }
    }

    /// Returns the number of earlier ids of an admitted `cancel` that count towards its session's
    /// rate, and whether `max_count` has cut its chain. Each replace pays for its id in the first cancel.
    pub fn charge_cancel(&mut self, cancel: &Request, max_count: usize) -> (usize, bool) {
        let (mut length, mut count, mut is_cut) = (0, 0, false);
        self.update_chain(cancel, |_, link| {
            if link.get_previous().is_none() || link.data.is_exhausted || length == MAX_CHAIN_LENGTH
            {
                return false;
            }
            let is_charged = link.data.first_cancel_id.is_some();
            is_cut = is_charged && count == max_count;
            if !is_cut {
                link.data.first_cancel_id.get_or_insert(cancel.request_id);
                (length, count) = (length + 1, count + usize::from(is_charged));
            }
            !is_cut
        });
        if is_cut {
            self.cut_lengths.insert(cancel.request_id, length);
        }
        (count, is_cut)
    }

    /// Calls `update` for each link in the chain of `request`, until it returns false.
    pub(super) fn update_chain(
        &mut self,
        request: &Request,
        mut update: impl FnMut(LinkKey, &mut Link) -> bool,
    ) {
        let mut next = self.links.find_link(get_named_key(request));
        while let Some((key, _)) = next
            && let Some(link) = self.links.get_mut(key)
            && update(key, link)
        {
            charge_reductions(1);
            let link = *link;
            next = self.links.find_parent(request.symbol, link);
        }
    }

    /// Returns the ids to journal with `request`, newest first, and their state if it is a cancel.
    /// `has_label` tells whether it came through FIX, and `report_number` is the last applied report.
    #[inline]
    pub fn find_chain(
        &self,
        request: &Request,
        has_label: bool,
        report_number: u64,
    ) -> (Vec<OrderId>, Option<ChainState>) {
        match self.may_name_id(request.action.get_order_id()) || self.has_overflowed() {
            true => self.build_chain(request, has_label, report_number),
            false => (Vec::new(), None),
        }
    }

    /// Like [`Self::find_chain`], while reports are missing that the ledger will not apply. A cancel
    /// that needs an earlier id is then refused.
    #[cold]
    pub fn withhold_chain(
        &self,
        request: &Request,
        report_number: u64,
    ) -> (Vec<OrderId>, Option<ChainState>) {
        let (_, state) = self.find_chain(request, true, report_number);
        (
            Vec::new(),
            state.map(|state| ChainState {
                links: Default::default(),
                is_incomplete: true,
                ..state
            }),
        )
    }

    #[inline(never)]
    fn build_chain(
        &self,
        request: &Request,
        has_label: bool,
        report_number: u64,
    ) -> (Vec<OrderId>, Option<ChainState>) {
        let Chain { links, native_id, is_incomplete } = self.list_links(request, has_label);
        let is_cancel = matches!(request.action, Action::Cancel { .. });
        let state = (is_cancel && (is_incomplete || !links.is_empty())).then(|| {
            let mut later_id = request.request_id;
            let links = links.iter().map(|&(_, request_id, state)| {
                (std::mem::replace(&mut later_id, request_id).0 - request_id.0, state)
            });
            ChainState { report_number, links: links.collect(), is_incomplete }
        });
        (links.iter().map(|&(order_id, ..)| order_id).chain(native_id).collect(), state)
    }

    fn list_links(&self, request: &Request, has_label: bool) -> Chain {
        let lookup_length = if has_label { MAX_LOOKUP_CHAIN_LENGTH } else { 0 };
        let mut max_length = match request.action {
            Action::Cancel { .. } => {
                *self.cut_lengths.get(&request.request_id).unwrap_or(&MAX_CHAIN_LENGTH)
            }
            Action::Replace { .. } | Action::Protection(ProtectionAction::OrderStatus { .. })
                if has_label =>
            {
                lookup_length
            }
            _ => return Chain::default(),
        };
        // Only the ledger's later reports can make a link valid again, and only a cancel gets those.
        let is_cancel = matches!(request.action, Action::Cancel { .. });
        let links = self.links.iterate_links(get_named_key(request));
        let links = links.take_while(|(_, link)| is_cancel || link.state.is_valid());
        let is_incomplete = self.overflow_id.is_some_and(|id| id < request.request_id);
        let (mut chain, mut is_exhausted) = (Chain { is_incomplete, ..Chain::default() }, false);
        for ((.., request_id), link) in links {
            if is_cancel && link.data.is_exhausted && !std::mem::replace(&mut is_exhausted, true) {
                max_length = chain.links.len() + lookup_length;
            }
            chain.is_incomplete |= link.data.is_incomplete && !is_exhausted;
            let Some((previous_id, _)) = link.get_previous() else { break };
            if chain.links.len() == max_length
                || link.data.recreation_count > 0 && link.state.is_valid()
            {
                (chain.is_incomplete, chain.native_id) =
                    (chain.is_incomplete || !is_exhausted, None);
                break;
            }
            chain.native_id = link.native_id;
            chain.links.push((previous_id, request_id, link.state));
        }
        charge_reductions(chain.links.len());
        chain
    }
}

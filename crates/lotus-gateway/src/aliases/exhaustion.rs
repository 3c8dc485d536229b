//! Finds the links that provably lead to no live order, and removes them.
//!
//! A refusal proves nothing about an id, because the gateway does not know which ids are live. A
//! refused replace of an id that no order has therefore stays until a cancel names its new id.

use super::{Aliases, LinkKey, get_created_key, get_named_key};
use lotus_types::{
    Action, Quantity, RejectReason, Report, ReportKind, Request, RequestId, charge_reductions,
};

/// The exhausted links that a FIX connection keeps, so that the rejection of a late request can give
/// the final state of its order. The ledger keeps fewer of those states for a session.
pub(super) const LOOKUP_COUNT: usize = 4096;
/// Each outcome adds at most one failed replace, so any count above 1 empties the queues.
const LINKS_PER_STEP: usize = 8;

impl Aliases {
    /// Exhausts the replaces of the id, if any, that `report` takes from an order.
    pub(super) fn record_lost_id(&mut self, report: &Report, oldest_request_id: RequestId) {
        let order_id = match report.kind {
            ReportKind::Replaced { order_id, new_order_id, .. } if order_id != new_order_id => {
                order_id
            }
            ReportKind::Canceled { order_id, .. }
            | ReportKind::Executed { order_id, open_quantity: Quantity(0), .. } => order_id,
            _ => return,
        };
        let get_key = |request_id| (report.symbol, order_id, request_id);
        // A link to the id that is still valid follows the order that has lost it, and means another.
        // The remainder of an immediate order ends after the outcome of its request.
        let last_parent = self.links.find_link(get_key(oldest_request_id));
        let mut parents = std::iter::successors(last_parent, |&(key, _)| self.links.find_link(key));
        if parents.any(|(_, link)| link.state.is_valid() && !link.data.is_exhausted) {
            return;
        }
        let dependents =
            self.links.iterate_dependents(get_key(RequestId(0))..=get_key(oldest_request_id));
        // An earlier request without an outcome may yet give the id to the order that a replace means.
        let is_settled = |key: &LinkKey| key.2 < oldest_request_id && self.resend_count == 0;
        let keys = Vec::from_iter(dependents.filter(is_settled));
        charge_reductions(keys.len() / 2);
        self.unmarked_keys.extend(keys);
    }

    /// Learns which ids are not live from `outcome`, the report that answers `request`.
    /// [`Self::handle_report`] may already have applied later reports.
    #[inline(never)]
    pub fn record_absent_ids(&mut self, request: &Request, outcome: &ReportKind) {
        let is_unknown =
            matches!(outcome, ReportKind::Rejected { reason: RejectReason::UnknownOrder, .. });
        match (request.action, get_created_key(request)) {
            _ if !self.has_links() => {}
            (Action::Cancel { order_id, .. }, _) if !self.may_name_id(order_id) => {}
            (Action::Cancel { .. }, _)
                if is_unknown || matches!(outcome, ReportKind::Canceled { .. }) =>
            {
                let link = self.links.find_link(get_named_key(request));
                self.unmarked_keys.extend(link.map(|(key, _)| key));
            }
            (Action::Replace { order_id, .. }, Some(key)) if is_unknown => {
                if let Some(link) = self.links.get_mut(key)
                    && !link.data.is_previous_recreated
                {
                    link.data.is_previous_absent |=
                        link.get_previous().is_none_or(|previous| previous == (order_id, key.2));
                }
                self.check_link(key);
                if self.links.find_link(get_named_key(request)).is_some() {
                    self.record_refusal(request);
                }
            }
            _ => {}
        }
    }

    /// Exhausts the link at `key` if its replaced id is absent, and stands for no other id.
    fn check_link(&mut self, key: LinkKey) {
        if let Some(&mut link) = self.links.get_mut(key)
            && link.data.is_previous_absent
            && !(link.data.is_incomplete || link.data.is_exhausted)
            && self.links.find_parent(key.0, link).is_none_or(|(_, link)| link.data.is_exhausted)
        {
            self.unmarked_keys.insert(key);
        }
    }

    /// Marks the link at `key`, and exhausts its parent and the links that lead only to it.
    fn mark_link(&mut self, key @ (symbol, order_id, _): LinkKey) {
        let Some(link) = self.links.get_mut(key).filter(|link| !link.data.is_exhausted) else {
            return;
        };
        link.data.is_exhausted = true;
        let link = *link;
        self.exhausted_keys.push_back(key);
        let parent = self.links.find_parent(symbol, link).filter(|_| link.state.is_valid());
        self.unmarked_keys.extend(parent.map(|(parent_key, _)| parent_key));
        let next_key = self.links.find_next_link(key).map(|(next_key, _)| next_key);
        let last_key = next_key.unwrap_or((symbol, order_id, RequestId(u64::MAX)));
        let children = Vec::from_iter(self.links.iterate_dependents(key..=last_key));
        charge_reductions(2 + children.len());
        children.into_iter().for_each(|child| self.check_link(child));
    }

    /// Takes one bounded step in marking the exhausted links and removing those beyond `retained_count`.
    #[inline]
    pub(super) fn collect_links(&mut self) {
        if !self.unmarked_keys.is_empty() || self.exhausted_keys.len() > self.retained_count {
            self.mark_and_remove_links();
        }
    }

    #[inline(never)]
    fn mark_and_remove_links(&mut self) {
        for _ in 0..LINKS_PER_STEP {
            let Some(key) = self.unmarked_keys.pop_first() else { break };
            self.mark_link(key);
        }
        for _ in 0..LINKS_PER_STEP {
            if self.exhausted_keys.len() <= self.retained_count {
                return;
            }
            let key = self.exhausted_keys.pop_front().expect("its length is positive");
            // It must go on hiding an earlier link with the same new id, whose removal queues it again.
            if self.links.get_mut(key).is_some_and(|link| link.data.is_exhausted)
                && self.links.find_link(key).is_none()
            {
                self.links.remove_link(key);
                if let Some((next_key, next)) = self.links.find_next_link(key)
                    && next.data.is_exhausted
                {
                    self.exhausted_keys.push_front(next_key);
                }
            }
        }
    }
}

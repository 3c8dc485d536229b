//! The labels of FIX orders in format 1.

use crate::labels;
use lotus_types::{
    Account, ClientOrderId, OrderId, OrderOptions, Price, Sequence, SessionId, Symbol, TimeInForce,
};
use serde::Deserialize;
use std::collections::BTreeMap;

#[derive(Deserialize)]
pub(super) struct LabelTable {
    orders: BTreeMap<(SessionId, OrderId, Symbol), OrderLabel>,
    session_filter: crate::session_filter::SessionFilter,
}

impl From<LabelTable> for labels::LabelTable {
    fn from(old: LabelTable) -> Self {
        Self {
            orders: (old.orders.into_iter())
                .map(|(key, label)| (key, (&lotus_types::OrderLabel::from(label)).into()))
                .collect(),
            session_filter: old.session_filter,
            ..Self::default()
        }
    }
}

#[derive(Deserialize)]
struct OrderLabel {
    client_order_id: ClientOrderId,
    entry_sequence: Sequence,
    price: Option<Price>,
    has_executed: bool,
    account: Account,
    terms: Option<(TimeInForce, OrderOptions)>,
}

impl From<OrderLabel> for lotus_types::OrderLabel {
    fn from(old: OrderLabel) -> Self {
        Self {
            client_order_id: old.client_order_id,
            entry_sequence: old.entry_sequence,
            price: old.price,
            has_executed: old.has_executed,
            account: old.account,
            terms: old.terms,
        }
    }
}

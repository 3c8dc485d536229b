//! Finds the order of a cancel that names the new id of a failed replace (`journal/order-ids.md`).
//!
//! A replace that changes the id is a link from its new id to its old one, until a report shows that
//! the new id has named an order since the replace. A gateway applies the session's reports to its
//! [`Links`], and sends the remaining ones with each cancel. The ledger applies the later reports to
//! those, so the result does not depend on which reports the gateway had.

mod history;
mod id_change;
mod links;
mod rejected;

pub(crate) use history::{ChainTarget, IdHistory};
use id_change::IdChange;
pub use links::{Link, LinkData, LinkKey, Links};
use lotus_types::OrderId;
pub use rejected::{FailedReplace, FailedReplaces};
use serde::{Deserialize, Serialize};

/// What the reports show about the new id of a replace. It is part of the journal format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum NewIdState {
    /// No order with this id has ended since the replace.
    #[default]
    Unused,
    /// The replace was resent after a FIX `Logon`, and the replay has not shown its outcome yet.
    InDoubt,
    /// An order with this id has ended. Only a later report can show that this preceded the replace.
    Ended,
    /// Like `Ended`, by a mass cancel that has not reported its request id yet.
    MassCanceled,
}

impl NewIdState {
    /// Returns whether the new id can stand for the replaced one.
    pub fn is_valid(self) -> bool {
        matches!(self, Self::Unused | Self::InDoubt)
    }
}

/// What the ledger needs to update a cancel's `previous_order_ids`. It is part of the journal format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainState {
    /// The session's last report that the chain reflects.
    pub report_number: u64,
    /// For each id: how far the request id of its replace is below that of the preceding request in
    /// the chain, and the state of that replace.
    pub links: Vec<(u64, NewIdState)>,
    /// Whether the order may have an id that the chain lacks. The cancel is then refused, not rejected.
    pub is_incomplete: bool,
}

impl crate::RequestCommand {
    /// Returns the `previous_order_ids` before the first replace that its gateway knew as a duplicate.
    pub fn get_valid_previous_ids(&self) -> &[OrderId] {
        let links = self.chain_state.iter().flat_map(|state| &state.links);
        let count = links.take(self.previous_order_ids.len()).position(|link| !link.1.is_valid());
        &self.previous_order_ids[..count.unwrap_or(self.previous_order_ids.len())]
    }

    /// Returns whether it shows that its session changes order ids, as every FIX session does.
    #[inline(always)]
    pub(crate) fn needs_id_history(&self) -> bool {
        self.action.changes_order_id() || self.label.is_some() || self.chain_state.is_some()
    }
}

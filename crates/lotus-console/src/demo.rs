//! The controls that only `lotus demo` offers.

use anyhow::Result;
use lotus_types::{Side, Symbol};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Implemented by the owner of the node processes. The methods may block.
pub trait DemoControls: Send + Sync {
    /// Ends the fault of `node`, if it has one, and then starts `fault`.
    fn set_fault(&self, node: u16, fault: Option<DemoFault>) -> Result<()>;

    /// Enters an order and describes its outcome.
    fn submit_order(&self, ticket: OrderTicket) -> Result<String>;

    /// Cancels the orders that `submit_order` has entered in `symbol`, and describes the outcome.
    fn cancel_orders(&self, symbol: Symbol) -> Result<String>;

    /// Is called once a second, and must not wait for the other methods.
    fn poll_status(&self) -> DemoStatus;
}

/// A fault of one node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DemoFault {
    /// SIGKILL.
    Kill,
    /// SIGSTOP.
    Pause,
    /// No traffic to or from its peers.
    Cut,
}

/// A day order, as it was typed.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrderTicket {
    /// The instrument.
    pub symbol: String,
    /// `Buy` or `Sell`.
    pub side: Side,
    /// A whole number.
    pub quantity: String,
    /// A decimal number, or empty for a market order.
    pub price: String,
}

/// The effects of the controls so far.
#[derive(Clone, Debug, Default, Serialize)]
pub struct DemoStatus {
    /// By node.
    pub faults: BTreeMap<u16, DemoFault>,
    /// The latest reports of the ticket's session, newest first.
    pub reports: Vec<String>,
}

//! The controls that only `lotus demo` offers.

use anyhow::{Result, ensure};
use lotus_types::{Side, Symbol};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// How long an order may wait behind the console's other requests.
const MAX_TICKET_WAIT: Duration = Duration::from_millis(500);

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
    /// When the console received it.
    #[serde(skip, default = "Instant::now")]
    pub arrival_time: Instant,
}

impl OrderTicket {
    /// Fails if the order has waited too long to be sent at `now`.
    pub fn check_age(&self, now: Instant) -> Result<()> {
        let age = now - self.arrival_time;
        ensure!(
            age <= MAX_TICKET_WAIT,
            "refused: the order waited {age:.1?} behind earlier requests and was not sent"
        );
        Ok(())
    }
}

/// The effects of the controls so far.
#[derive(Clone, Debug, Default, Serialize)]
pub struct DemoStatus {
    /// By node.
    pub faults: BTreeMap<u16, DemoFault>,
    /// The latest reports of the ticket's session, newest first.
    pub reports: Vec<String>,
    /// The outcome of the last request that was answered as unknown and has since been resolved.
    pub late_outcome: Option<String>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_a_ticket_that_has_waited_since_it_was_decoded() {
        let text = r#"{"symbol": "AAPL", "side": "Buy", "quantity": "1", "price": ""}"#;
        let ticket: OrderTicket = serde_json::from_str(text).unwrap();

        assert!(ticket.check_age(ticket.arrival_time + MAX_TICKET_WAIT).is_ok());
        assert!(ticket.check_age(Instant::now() + 2 * MAX_TICKET_WAIT).is_err());
    }
}

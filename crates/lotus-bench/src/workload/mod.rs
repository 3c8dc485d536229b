//! What a generator sends, and when.
//!
//! A workload is open loop: responses never change the time or the number of its requests. They may
//! change the content, so that a cancel names an order that is really resting.

mod arrivals;
mod orders;
mod quotes;
mod shape;
mod synthetic;

pub(crate) use arrivals::{Peak, RatePlan};
pub(crate) use quotes::{QuotePlan, QuoteWorkload, QuotedProduct};
pub use shape::TrafficShape;
pub(crate) use synthetic::{SymbolPlan, SyntheticPlan, SyntheticWorkload};

use lotus_types::{Action, OrderId, Report, SessionId};
use serde::{Deserialize, Serialize};

/// One scheduled operation of one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Step {
    /// Scheduled time from the start of the load.
    pub time_ns: u64,
    pub session: SessionId,
    pub operation: Operation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Operation {
    /// Sends a request for the run's symbol with this index.
    Send { symbol_index: u32, action: Action },
    /// Sends a mass quote with the workload's entries for a product, whose first symbol has this index.
    Quote { symbol_index: u32, product_index: u32 },
    /// Connects and logs in.
    Connect,
    /// Closes the socket without a logout.
    Disconnect,
}

/// A source of steps in time order.
pub(crate) trait Workload {
    /// Returns the scheduled time of the next step, or `None` after the last one.
    fn get_next_time(&self) -> Option<u64>;

    /// Removes the next step. [`get_next_time`](Self::get_next_time) must have announced it.
    fn take_step(&mut self) -> Step;

    /// Returns an order to enter before the load, or `None` if none is missing at present.
    fn take_preload_step(&mut self) -> Option<Step> {
        None
    }

    /// Returns the entries of an [`Operation::Quote`].
    fn create_entries(&mut self, _product_index: u32) -> Vec<lotus_types::QuoteEntry> {
        Vec::new()
    }

    /// Observes a report, before the completion of the request that it answers.
    fn handle_report(&mut self, _session: SessionId, _report: &Report) {}

    /// Observes that a request that named `order_id` has its final outcome, whichever it is.
    fn handle_completion(&mut self, _order_id: OrderId) {}
}

/// A fixed list of steps.
impl Workload for std::vec::IntoIter<Step> {
    fn get_next_time(&self) -> Option<u64> {
        self.as_slice().first().map(|step| step.time_ns)
    }

    fn take_step(&mut self) -> Step {
        self.next().expect("get_next_time announced a step")
    }
}

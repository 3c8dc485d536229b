//! `lotus journal trace`.

use crate::output::{create_trace_view, print_trace, run_with_progress};
use anyhow::{Result, ensure};
use lotus_partition::TraceFilter;
use lotus_types::{SessionId, Symbol};
use std::path::PathBuf;

/// Show an order's acceptance, replaces, rejected requests, fills and end
///
/// Any id of a replace chain selects the whole chain. Each order that has had the id is shown.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of a cluster, an archived day or a backup
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// The instrument
    symbol: Symbol,
    /// An order id, a ClOrdID or the venue's OrderID
    order_id: String,
    /// Only this session's orders [default: all sessions]
    #[arg(long, value_name = "ID")]
    session: Option<u32>,
}

pub fn run(Arguments { directory, symbol, order_id, session }: Arguments) -> Result<()> {
    let opened = super::open_with_warnings(&directory)?;
    let partition = symbol.get_partition(opened.partition_count);
    let filter =
        TraceFilter { id: order_id.clone(), symbol: Some(symbol), session: session.map(SessionId) };
    let traces = run_with_progress("Replaying the journal", || {
        opened.journals.trace_orders(partition, filter)
    })?;
    if opened.journals.get_start_index(partition) > 0 {
        eprintln!(
            "warning: the history starts at a snapshot; earlier reports are in archived days"
        );
    }
    ensure!(
        !traces.is_empty(),
        "the journal has no order {order_id:?} in {symbol}; check the symbol and --session. \
         A refused request is never journaled"
    );
    traces.iter().try_for_each(|trace| print_trace(&create_trace_view(trace)))
}

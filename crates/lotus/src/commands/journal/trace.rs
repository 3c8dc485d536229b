//! `lotus journal trace`.

use crate::output::{describe_report, print_result, run_with_progress};
use anyhow::{Result, ensure};
use lotus_types::{JournalRecord, OrderId, Report, ReportKind, SessionId, Symbol};
use serde_json::json;
use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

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
    /// An order id, or the ClOrdID of a FIX order
    order_id: String,
    /// Only this session's orders [default: all sessions]
    #[arg(long, value_name = "ID")]
    session: Option<u32>,
}

/// Gives the reports of one order the same number, across replaces and the reuse of ids.
#[derive(Default)]
struct OrderNumbering {
    live_orders: HashMap<(SessionId, OrderId), u64>,
    report_count: u64,
}

impl OrderNumbering {
    /// Returns the number of the report's order, and the order's ids before and after it.
    fn assign_number(
        &mut self,
        session: SessionId,
        kind: &ReportKind,
    ) -> Option<(u64, [OrderId; 2])> {
        let order_ids = match *kind {
            ReportKind::Replaced { order_id, new_order_id, .. } => [order_id, new_order_id],
            ReportKind::Accepted { order_id, .. }
            | ReportKind::Canceled { order_id, .. }
            | ReportKind::Executed { order_id, .. }
            | ReportKind::Rejected { order_id, .. } => [order_id; 2],
            ReportKind::MassCanceled { .. } | ReportKind::OrderStatus { .. } => return None,
        };
        self.report_count += 1;
        let live_number = self.live_orders.remove(&(session, order_ids[0]));
        let number = live_number.unwrap_or(self.report_count);
        if get_state(kind).map_or(live_number.is_some(), |state| state == State::Open) {
            self.live_orders.insert((session, order_ids[1]), number);
        }
        Some((number, order_ids))
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Open,
    Filled,
    Canceled,
    Rejected,
}

/// Returns the order's state after a report, or `None` if the report changes nothing.
fn get_state(kind: &ReportKind) -> Option<State> {
    match kind {
        ReportKind::Executed { open_quantity, .. } if open_quantity.0 == 0 => Some(State::Filled),
        ReportKind::Accepted { .. } | ReportKind::Replaced { .. } | ReportKind::Executed { .. } => {
            Some(State::Open)
        }
        ReportKind::Canceled { .. } => Some(State::Canceled),
        _ => None,
    }
}

pub fn run(Arguments { directory, symbol, order_id, session }: Arguments) -> Result<()> {
    let opened = super::open_with_warnings(&directory)?;
    let partition = symbol.get_partition(opened.partition_count);
    let selected_id = OrderId::from_client_order_id(&order_id);
    let mut traces = BTreeMap::<u64, (SessionId, Vec<Report>)>::new();
    // An order may get the id at its last replace. The first pass finds the orders, so that the
    // second has to store the reports of no others.
    for is_collecting in [false, true] {
        let mut numbering = OrderNumbering::default();
        let visit_record = |record| {
            if let JournalRecord::Report(owner, report) = record
                && report.symbol == symbol
                && session.is_none_or(|session| session == owner.0)
                && let Some((number, order_ids)) = numbering.assign_number(owner, &report.kind)
            {
                if is_collecting {
                    traces.entry(number).and_modify(|(_, reports)| reports.push(report));
                } else if order_ids.contains(&selected_id) {
                    traces.insert(number, (owner, Vec::new()));
                }
            }
        };
        run_with_progress("Replaying the journal", || {
            opened.journals.replay_partition(partition, visit_record)
        })?;
    }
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
    traces.values().try_for_each(|(session, reports)| print_trace(symbol, *session, reports))
}

fn print_trace(symbol: Symbol, session: SessionId, reports: &[Report]) -> Result<()> {
    let state = reports.iter().rev().find_map(|report| get_state(&report.kind));
    let state = format!("{:?}", state.unwrap_or(State::Rejected)).to_lowercase();
    let (mut text, mut events) = (format!("{symbol}, session {session}: {state}"), Vec::new());
    for report in reports {
        let (description, mut event) = describe_report(report);
        let time = SystemTime::UNIX_EPOCH + Duration::from_nanos(report.timestamp.0);
        text += &format!("\n  {} {description}", humantime::format_rfc3339_micros(time));
        event["timestamp_ns"] = report.timestamp.0.into();
        events.push(event);
    }
    let symbol = symbol.to_string();
    let value = json!({ "symbol": symbol, "session": session, "state": state, "events": events });
    print_result(text, value)
}

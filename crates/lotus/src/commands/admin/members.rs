//! The subcommands of `lotus admin` that show the members' connections and orders.

use super::Target;
use crate::output::{print_result, print_trace, print_warnings, run_with_progress};
use anyhow::Result;
use lotus_admin::{
    BreakRequest, BreakSummary, ConnectionList, MAX_ORDER_COUNT, OrderList, OrderView, break_trade,
    cancel_order, describe_site_role, fetch_connections, fetch_open_orders, fetch_traces,
};
use lotus_partition::{OrderQuery, TraceFilter};
use lotus_types::{FirmId, Sequence, SessionId, Symbol};
use serde_json::json;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the sessions that are connected for order entry
    Connections {
        #[command(flatten)]
        owner: Owner,
        #[command(flatten)]
        target: Target,
    },
    /// List the open orders that match every filter
    Orders {
        #[command(flatten)]
        owner: Owner,
        /// Only this instrument's
        #[arg(long)]
        symbol: Option<Symbol>,
        /// Further orders are only counted
        #[arg(long, value_name = "COUNT", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(..=MAX_ORDER_COUNT as i64))]
        limit: u32,
        #[command(flatten)]
        target: Target,
    },
    /// Cancel one open order
    CancelOrder {
        /// The instrument
        symbol: Symbol,
        /// The order's current id, ClOrdID or FIX OrderID
        order_id: String,
        /// The session that owns it
        #[arg(long, value_name = "ID")]
        session: u32,
        #[command(flatten)]
        target: Target,
    },
    /// Bust an erroneous trade of the current day, and tell both sides and the market
    #[command(alias = "bust-trade")]
    BreakTrade {
        /// The instrument
        symbol: Symbol,
        /// The trade's sequence number, as in a trace or after the # of a trade_id
        sequence: u64,
        #[command(flatten)]
        target: Target,
    },
    /// Show an order's acceptance, replaces, rejected requests, fills and end
    Trace {
        /// An order id, a ClOrdID or the venue's OrderID
        id: String,
        /// Only this instrument's orders, which spares the replay of the other partitions
        #[arg(long)]
        symbol: Option<Symbol>,
        /// Only this session's orders
        #[arg(long, value_name = "ID")]
        session: Option<u32>,
        /// The first trading day to search [default: the previous one]
        #[arg(long = "from-day", value_name = "NUMBER")]
        first_day_number: Option<u32>,
        #[command(flatten)]
        target: Target,
    },
}

#[derive(clap::Args)]
pub struct Owner {
    /// Only this firm's
    #[arg(long, value_name = "ID")]
    firm: Option<u32>,
    /// Only this session's
    #[arg(long, value_name = "ID")]
    session: Option<u32>,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Connections { owner: Owner { firm, session }, target } => {
            let (firm, session) = (firm.map(FirmId), session.map(SessionId));
            print_connections(&fetch_connections(&target.load_config()?, firm, session)?)
        }
        Command::Orders { owner: Owner { firm, session }, symbol, limit, target } => {
            let (config, firm, session) =
                (target.load_config()?, firm.map(FirmId), session.map(SessionId));
            let query = OrderQuery { firm, session, symbol, max_count: limit as usize };
            let list = run_with_progress("Reading the books", || {
                fetch_open_orders(&config, query, target.timeout)
            })?;
            print_warnings(describe_site_role(&config).map(str::to_owned));
            print_orders(&list)
        }
        Command::CancelOrder { symbol, order_id, session, target } => {
            cancel_order(
                &target.load_config()?,
                symbol,
                SessionId(session),
                &order_id,
                target.timeout,
            )?;
            print_result(format!("Canceled order {order_id}."), json!({ "canceled_count": 1 }))
        }
        Command::BreakTrade { symbol, sequence, target } => {
            let request = BreakRequest { symbol, trade_sequence: Sequence(sequence) };
            let BreakSummary { text, unnotified_sessions } =
                run_with_progress("Replaying the day", || {
                    break_trade(&target.load_config()?, request, target.timeout)
                })?;
            let value = json!({
                "symbol": symbol.to_string(), "sequence": sequence,
                "unnotified_sessions": unnotified_sessions,
            });
            print_result(text, value)
        }
        Command::Trace { id, symbol, session, first_day_number, target } => {
            let filter = TraceFilter { id, symbol, session: session.map(SessionId) };
            let config = target.load_config()?;
            // It also qualifies the error that the journal has no such order.
            print_warnings(describe_site_role(&config).map(str::to_owned));
            let (traces, archive_error) = run_with_progress("Replaying the journal", || {
                fetch_traces(&config, filter, first_day_number, target.timeout)
            })?;
            if let Some(error) = archive_error {
                eprintln!(
                    "warning: this trace is without the archived parts of a cut day, so earlier \
                     reports and orders may be missing: {error:#}"
                );
            }
            traces.iter().try_for_each(print_trace)
        }
    }
}

fn print_connections(list: &ConnectionList) -> Result<()> {
    if !list.unanswered_nodes.is_empty() {
        eprintln!("warning: nodes {:?} did not answer", list.unanswered_nodes);
    }
    let mut text = "session     firm  node  protocol  address\n".to_owned();
    for view in &list.connections {
        text += &format!(
            "{:>7}  {:>7}  {:>4}  {:<8}  {}\n",
            view.session.0, view.firm.0, view.node, view.protocol, view.address
        );
    }
    print_result(format!("{text}{} connections.", list.connections.len()), list)
}

fn print_orders(list: &OrderList) -> Result<()> {
    let width = list.orders.iter().map(|view| view.symbol.len()).fold(8, usize::max);
    let price_width = list.orders.iter().map(|view| view.price.len()).fold(10, usize::max);
    let mut text = format!(
        "{:<width$}   firm  session  side  {:>price_width$}      open  executed  order\n",
        "symbol", "price"
    );
    for view in &list.orders {
        let OrderView {
            symbol, firm: FirmId(firm), session: SessionId(session), side, price, ..
        } = view;
        let name = view.client_order_id.as_ref().unwrap_or(&view.order_id).escape_debug();
        text += &format!(
            "{symbol:<width$}  {firm:>5}  {session:>7}  {side:<4}  {price:>price_width$}  {:>8}  {:>8}  {name}",
            view.open_quantity, view.executed_quantity
        );
        text.extend(view.venue_order_id.iter().map(|id| format!(", OrderID {id}")));
        text.extend(view.account.iter().map(|account| format!(", Account {account:?}")));
        text.extend(view.expire_date.iter().map(|date| format!(", until {date}")));
        text.push('\n');
    }
    let create_value = |view: &OrderView| {
        let mut value = json!(view);
        let limit_price = value.as_object_mut().and_then(|fields| fields.remove("limit_price"));
        if view.time_in_force.is_some() {
            value["price"] = limit_price.into();
        }
        value
    };
    let orders = Vec::from_iter(list.orders.iter().map(create_value));
    let value = json!({ "orders": orders, "total_count": list.total_count });
    print_result(format!("{text}{} of {} open orders.", list.orders.len(), list.total_count), value)
}

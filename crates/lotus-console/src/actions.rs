//! The requests that change the cluster. Each answers with a sentence for the operator.

use crate::members::SEARCH_TIMEOUT;
use crate::{ApiError, Console, DemoControls, DemoFault, OrderTicket, run_blocking};
use anyhow::{Context, Result, ensure};
use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use lotus_admin::{
    AdminClient, CrashTarget, NodeAdministration, NodeFault, discover_nodes, execute_market_request,
};
use lotus_partition::ListedOrder;
use lotus_partition::{MarketRequest, MarketStatus};
use lotus_transport::NodeState;
use lotus_types::{OrderId, Sequence, SessionId, Symbol, TradingPhase};
use serde::Deserialize;
use std::sync::Arc;
use std::time::Duration;

const MARKET_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
enum Action {
    Halt {
        symbol: String,
    },
    Resume {
        symbol: String,
    },
    Delist {
        symbol: String,
    },
    HaltAll,
    ResumeAll,
    Drain {
        node: u16,
    },
    Undrain {
        node: u16,
    },
    CrashProcess {
        node: u16,
        path: Vec<u64>,
        name: String,
    },
    CancelOrder {
        symbol: String,
        session: SessionId,
        order_id: String,
        reference: Sequence,
        #[serde(default)]
        log_index: u64,
    },
    BreakTrade {
        symbol: String,
        sequence: Sequence,
    },
    SetFault {
        node: u16,
        fault: Option<DemoFault>,
    },
    SubmitOrder {
        ticket: OrderTicket,
    },
    CancelOrders {
        symbol: String,
    },
}

pub(crate) fn create_routes() -> Router<Arc<Console>> {
    Router::new().route("/action", post(handle_action))
}

async fn handle_action(
    State(console): State<Arc<Console>>,
    Json(action): Json<Action>,
) -> Result<Json<String>, ApiError> {
    tracing::info!(?action, "an operator used the console");
    let permits = console.action_permits.clone();
    run_blocking(permits, move || console.execute_action(action)).await.map(Json)
}

impl Console {
    fn execute_action(&self, action: Action) -> Result<String> {
        let execute_request =
            |request| execute_market_request(&self.config, request, MARKET_TIMEOUT);
        let set_node_state =
            |node, state| NodeAdministration::new(self.config.clone()).set_node_state(node, state);
        Ok(match action {
            Action::Halt { symbol } => {
                execute_request(MarketRequest::Halt { symbol: Symbol::parse_untrusted(&symbol)? })?;
                format!("{symbol} is halted.")
            }
            Action::Resume { symbol } => {
                let statuses = execute_request(MarketRequest::Resume {
                    symbol: Symbol::parse_untrusted(&symbol)?,
                    auction_ms: None,
                })?;
                describe_resumption(&symbol, &statuses[0])
            }
            Action::Delist { symbol } => {
                lotus_admin::delist_instrument(
                    &self.config,
                    Symbol::parse_untrusted(&symbol)?,
                    MARKET_TIMEOUT,
                )?;
                format!("{symbol} is delisted, and its orders are canceled.")
            }
            Action::HaltAll => {
                execute_request(MarketRequest::HaltAll)?;
                "Every instrument is halted.".to_owned()
            }
            Action::ResumeAll => {
                let statuses = execute_request(MarketRequest::ResumeAll { auction_ms: None })?;
                describe_resumption("The market", &statuses[0])
            }
            Action::Drain { node } => {
                set_node_state(node, NodeState::Draining)?;
                format!("Node {node} is draining.")
            }
            Action::Undrain { node } => {
                set_node_state(node, NodeState::Active)?;
                format!("Node {node} is active.")
            }
            Action::CancelOrder { symbol, session, order_id, reference, log_index } => {
                let (symbol, order_id) =
                    (Symbol::parse_untrusted(&symbol)?, OrderId(order_id.parse()?));
                let order = ListedOrder { symbol, session, order_id, reference, log_index };
                ensure!(
                    lotus_admin::cancel_listed_order(&self.config, order, SEARCH_TIMEOUT)?,
                    "Nothing was canceled: the order has ended."
                );
                "The order is canceled.".to_owned()
            }
            Action::BreakTrade { symbol, sequence } => {
                let request = lotus_admin::BreakRequest {
                    symbol: Symbol::parse_untrusted(&symbol)?,
                    trade_sequence: sequence,
                };
                lotus_admin::break_trade(&self.config, request, SEARCH_TIMEOUT)?.text
            }
            Action::CrashProcess { node, path, name } => {
                let found = discover_nodes(&self.config).into_iter().find(|found| found.id == node);
                let address =
                    found.with_context(|| format!("there is no node {node}"))?.admin_address;
                let crash = NodeFault::CrashProcess {
                    target: CrashTarget::Child { path, name: name.clone() },
                };
                AdminClient::for_cluster(&self.config, address).inject_fault(&crash)?;
                format!("Process {name} on node {node} has crashed.")
            }
            Action::SetFault { node, fault } => {
                self.get_demo()?.set_fault(node, fault)?;
                let state = match fault {
                    Some(DemoFault::Kill) => "was killed",
                    Some(DemoFault::Pause) => "is paused",
                    Some(DemoFault::Cut) => "is cut off from its peers",
                    None => "is rejoining",
                };
                format!("Node {node} {state}.")
            }
            Action::SubmitOrder { ticket } => self.get_demo()?.submit_order(ticket)?,
            Action::CancelOrders { symbol } => {
                self.get_demo()?.cancel_orders(Symbol::parse_untrusted(&symbol)?)?
            }
        })
    }

    fn get_demo(&self) -> Result<&dyn DemoControls> {
        self.demo.as_deref().context("only the console of `lotus demo` has this action")
    }
}

fn describe_resumption(subject: &str, status: &MarketStatus) -> String {
    match status.phase {
        TradingPhase::Continuous => format!("{subject} is reopening through an auction."),
        phase => format!("{subject} is no longer halted. The market phase is {phase}."),
    }
}

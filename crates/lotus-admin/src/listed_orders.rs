//! Cancels the order that an operator has listed, and no later one with its id.

use crate::execute_operator_action;
use crate::members::query_partitions;
use anyhow::{Context, Result, bail};
use lotus_config::ClusterConfig;
use lotus_partition::ListedOrder;
use lotus_types::OperatorAction;
use std::time::Duration;

/// From rules version 5, a search is repeated only if its replica lags, or the partition's tracker has ended.
const MAX_SEARCH_COUNT: usize = 4;

/// Cancels `order`, also after its member has replaced it. Returns false if it has ended.
pub fn cancel_listed_order(
    config: &ClusterConfig,
    order: ListedOrder,
    timeout: Duration,
) -> Result<bool> {
    let ListedOrder { symbol, session, order_id, reference, log_index } = order;
    let try_cancel =
        |action| execute_operator_action(config, action, timeout).map(|count| count > 0);
    // A session has one quote on each side, whose replaces have no reports.
    if order_id.is_quote() {
        return try_cancel(OperatorAction::CancelOrder { symbol, session, order_id });
    }
    let mut action =
        Some(OperatorAction::CancelListedOrder { symbol, session, order_id, reference });
    for search_count in 0..=MAX_SEARCH_COUNT {
        let Some(current_action) = action else { return Ok(false) };
        if try_cancel(current_action)? {
            return Ok(true);
        } else if log_index > 0 && search_count < MAX_SEARCH_COUNT {
            let query = ("listed-order", &order);
            query_partitions(config, Some(symbol), query, timeout.into(), |it| action = it)
                .context("nothing was canceled; list the order again")?;
        } else {
            break;
        }
    }
    bail!("nothing was canceled, because the order has changed since the listing; list it again")
}

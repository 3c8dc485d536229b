//! The member requests that only a forced recovery has committed.
//!
//! The survivor's disk is the same whether the lost replicas acknowledged or refused them, so the
//! leader starts no generation until the operator has chosen their outcome.

use crate::history::{HistoryError, LogView};
use lotus_journal::get_fork_count;
use lotus_ledger::encoding::decode_sequence;
use lotus_ledger::{ApplyError, Command, EntryHeader, RequestCommand, get_wildcard_symbol};
use lotus_types::{Action, Instrument, RequestId, SessionId, Symbol, Timestamp};
use serde::{Deserialize, Serialize};
use std::ops::ControlFlow;

/// A request that the lost replicas may have acknowledged or refused.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnconfirmedRequest {
    /// The index of its entry.
    pub index: u64,
    /// The time of that entry.
    pub timestamp: Timestamp,
    /// The sender.
    pub session: SessionId,
    /// The id of the request.
    pub request_id: RequestId,
    /// The instrument, or a wildcard.
    pub symbol: Symbol,
    /// What it asks for.
    pub action: Action,
    /// The `ClOrdID` of a FIX request.
    pub client_order_id: Option<String>,
}

/// The requests for which a leader awaits an [`UnconfirmedChoice`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnconfirmedRequests {
    /// The leader's term, which the choice must name.
    pub term: u64,
    /// In log order.
    pub requests: Vec<UnconfirmedRequest>,
}

/// What happens to the [`UnconfirmedRequests`] of a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UnconfirmedChoice {
    /// They take effect, and their members get reports.
    Keep,
    /// They have no effect.
    Discard,
}

/// Returns the requests from `first_index` on that can change a member's orders. Entries that precede
/// the generation of `fork_count` are settled.
pub(super) fn list_requests(
    log: &LogView,
    first_index: u64,
    fork_count: u64,
    instruments: &[Instrument],
) -> Result<Vec<UnconfirmedRequest>, HistoryError> {
    let mut requests = Vec::new();
    log.visit_entries(first_index, |entry| {
        if entry.data.is_empty() || get_fork_count(entry.term) < fork_count {
            return Ok(ControlFlow::Continue(()));
        }
        let index = entry.index;
        let (header, commands) = decode_sequence::<EntryHeader, Command>(&entry.data)
            .or(Err(ApplyError::Malformed(index)))?;
        let visit = |command| {
            let request = match command {
                Command::Request(request) => request,
                Command::MassQuote(command) => command.request,
                Command::MassQuoteWithUnlistedNames(named) => named.0.request,
                _ => return,
            };
            if let EntryHeader::Commands { timestamp } = header
                && let Some(symbol) = find_changed_symbol(&request, instruments)
            {
                let RequestCommand { session, request_id, action, label, .. } = request;
                let client_order_id = label.map(|label| label.decode().client_order_id.to_string());
                requests.push(UnconfirmedRequest {
                    index,
                    timestamp,
                    session,
                    request_id,
                    symbol,
                    action,
                    client_order_id,
                });
            }
        };
        commands.visit_all(visit).or(Err(ApplyError::Malformed(index)))?;
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(requests)
}

/// Returns the symbol of `request`, unless it is a probe or only asks for a status.
fn find_changed_symbol(request: &RequestCommand, instruments: &[Instrument]) -> Option<Symbol> {
    let is_query = request.action.is_status_request();
    let symbol = get_wildcard_symbol(request.instrument)
        .or_else(|| Some(instruments.get(request.instrument as usize)?.symbol))?;
    (!is_query && !symbol.is_reserved()).then_some(symbol)
}

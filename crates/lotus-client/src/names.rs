//! Looks up the long names of keys that the process has not seen, so that they display as names,
//! and has the venue check those that it trades, because two names can have one key.

use crate::ConnectionId;
use lotus_protocol::ClientMessage;
use lotus_types::Symbol;
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

/// Overflow forgets all, which only repeats their requests.
const MAX_UNKNOWN_COUNT: usize = 4096;
const UNKNOWN_KEY_LIFETIME_NS: u64 = 1_000_000_000;

/// A state machine that can ask the venue for names.
pub trait NameLookup {
    /// Sends a request if a connection is logged in, and otherwise may start one. Repeat it while [`needs_name`](Self::needs_name).
    fn request_name(&mut self, now: u64, symbol: Symbol);

    /// Returns whether `symbol` lacks its name, and the venue has not answered in the last second
    /// that it knows none.
    fn needs_name(&self, symbol: Symbol) -> bool;
}

/// The keys for which a node has just had no name. Its reference data may have been lagging.
#[derive(Debug, Default)]
pub(crate) struct UnknownKeys {
    keys: BTreeSet<Symbol>,
    expiry_time: u64,
}

impl UnknownKeys {
    pub fn record_answer(&mut self, now: u64, symbol: Symbol, name: &str) {
        // The venue may know another name than the one that the application means by the key.
        if symbol.lacks_name() && !symbol.record_name(name) {
            if self.keys.is_empty() || self.keys.len() == MAX_UNKNOWN_COUNT {
                *self = Self { keys: BTreeSet::new(), expiry_time: now + UNKNOWN_KEY_LIFETIME_NS };
            }
            self.keys.insert(symbol);
        }
    }

    #[inline]
    pub fn expire_keys(&mut self, now: u64) {
        if !self.keys.is_empty() && now >= self.expiry_time {
            self.keys.clear();
        }
    }

    #[inline]
    pub fn needs_name(&self, symbol: Symbol) -> bool {
        symbol.lacks_name() && !self.keys.contains(&symbol)
    }
}

/// For each long name that a session has traded: the connection that it was last stated on, or `None`
/// once the venue has answered with the same name.
#[derive(Debug, Default)]
pub(crate) struct StatedNames(FxHashMap<Symbol, Option<ConnectionId>>);

impl StatedNames {
    /// Returns the message that must precede a request for `symbol` on `connection`, if any.
    #[inline(never)]
    pub fn take_statement(
        &mut self,
        symbol: Symbol,
        connection: ConnectionId,
    ) -> Option<ClientMessage> {
        if self.0.get(&symbol).is_some_and(|stated| stated.is_none_or(|id| id == connection)) {
            return None;
        }
        let name_hash = symbol.find_name_hash()?;
        self.0.insert(symbol, Some(connection));
        Some(ClientMessage::NameRequest { symbol, name_hash })
    }

    pub fn record_answer(&mut self, symbol: Symbol, name: &str) {
        if let Some(connection) = self.0.get_mut(&symbol) {
            connection.take_if(|_| symbol.get_text().as_str() == name);
        }
    }
}

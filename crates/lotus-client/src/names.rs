//! Looks up the long names of keys that the process has not seen, so that they display as names.

use lotus_types::Symbol;
use std::collections::BTreeSet;

/// Overflow forgets all, which only repeats their requests.
const MAX_UNKNOWN_COUNT: usize = 4096;

/// A state machine that can ask the venue for names.
pub trait NameLookup {
    /// Sends a request if a connection is logged in, and otherwise may start one. Repeat it while [`needs_name`](Self::needs_name).
    fn request_name(&mut self, now: u64, symbol: Symbol);

    /// Returns whether `symbol` lacks its name, and the venue has not answered that it knows none.
    fn needs_name(&self, symbol: Symbol) -> bool;
}

/// The keys for which the venue has no name.
#[derive(Debug, Default)]
pub(crate) struct UnknownKeys(BTreeSet<Symbol>);

impl UnknownKeys {
    pub fn record_answer(&mut self, symbol: Symbol, name: &str) {
        if !symbol.record_name(name) {
            if self.0.len() == MAX_UNKNOWN_COUNT {
                self.0.clear();
            }
            self.0.insert(symbol);
        }
    }

    #[inline]
    pub fn needs_name(&self, symbol: Symbol) -> bool {
        symbol.lacks_name() && !self.0.contains(&symbol)
    }
}

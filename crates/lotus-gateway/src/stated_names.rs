//! Keeps a request for an unlisted name out of the book of a listed one with the same key.

use lotus_types::Symbol;
use std::collections::BTreeMap;

/// Overflow drops a name, whose requests are then identified by their key alone.
const CAPACITY: usize = 1 << 14;

/// The hash of each name that a connection has stated for a key, and that the node did not know.
#[derive(Default)]
pub(super) struct StatedNames(BTreeMap<Symbol, u64>);

impl StatedNames {
    /// Updates `names`, which exist only while there is one, so that other sessions search nothing.
    pub fn record_name(names: &mut Option<Box<Self>>, symbol: Symbol, name_hash: u64) {
        if symbol.has_long_name() && symbol.find_name_hash() != Some(name_hash) {
            let Self(hashes) = &mut **names.get_or_insert_default();
            if hashes.len() == CAPACITY {
                hashes.pop_first();
            }
            hashes.insert(symbol, name_hash);
        } else if let Some(Self(hashes)) = names.as_deref_mut() {
            hashes.remove(&symbol);
            names.take_if(|names| names.0.is_empty());
        }
    }

    /// Returns `symbol`, or an unlisted key of the same product if the node knows another name for it.
    /// That name can have been listed since the statement.
    #[cold]
    pub fn resolve_symbol(&self, mut symbol: Symbol) -> Symbol {
        if let Some(&stated_hash) = self.0.get(&symbol)
            && symbol.find_name_hash().is_some_and(|hash| hash != stated_hash)
        {
            symbol.0[3..].fill(0);
        }
        symbol
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resolves_a_key_as_unlisted_once_another_name_has_it() {
        let name = "XYZ 270922C03800500";
        let (symbol, mut names) = (Symbol::parse_untrusted(name).unwrap(), None);
        StatedNames::record_name(&mut names, symbol, 1);
        assert_eq!(names.as_ref().unwrap().resolve_symbol(symbol), symbol);

        symbol.record_name(name);

        let actual = names.as_ref().unwrap().resolve_symbol(symbol);
        assert!(actual != symbol && actual.get_partition(1000) == symbol.get_partition(1000));
        StatedNames::record_name(&mut names, symbol, symbol.find_name_hash().unwrap());
        assert!(names.is_none());
    }
}

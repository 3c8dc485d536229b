//! Keeps a request for an unlisted name out of the book of a listed one with the same key.
//!
//! The gateway may lack the listing, so from cluster version 5 a request takes each name that the
//! node does not know to the leader. The leader also logs a FIX name, which every rejection repeats.

use super::member::Member;
use lotus_frames::Upstream;
use lotus_ledger::encoding::Item;
use lotus_runtime::Time;
use lotus_types::{PartitionId, Request, StatedName, Symbol};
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

impl Member {
    /// Returns whether a request in flight may have a name that the node does not know.
    #[inline(always)]
    pub fn has_stated_names(&self) -> bool {
        self.stated_names.is_some() || self.adapter.as_ref().is_some_and(|it| !it.names.is_empty())
    }

    /// Like [`Self::append_request`], with those names.
    #[cold]
    pub fn append_named_request(
        &self,
        partition: PartitionId,
        request: &Request,
        deadline: Time,
        output: &mut Vec<u8>,
    ) {
        let names = self.list_stated_names(partition, request);
        if names.is_empty() || self.gateway.peers.get_cluster_version() < 5 {
            return self.append_request(partition, request, deadline, output);
        }
        let mut bytes = Vec::new();
        self.append_request(partition, request, deadline, &mut bytes);
        Upstream::NamedRequest(names, bytes).append_to(output);
    }

    fn list_stated_names(&self, partition: PartitionId, request: &Request) -> Vec<StatedName> {
        let Some(StatedNames(hashes)) = self.stated_names.as_deref() else {
            let names = self.adapter.as_ref().and_then(|it| it.names.get(&request.request_id));
            return names.cloned().unwrap_or_default();
        };
        let entries = self.find_entries(partition, request.request_id).unwrap_or_default();
        lotus_types::charge_reductions(entries.len() / 8);
        let create_name = |symbol| {
            Some(StatedName { symbol, hash: *hashes.get(&symbol)?, text: Default::default() })
        };
        let symbols = entries.iter().map(|entry| entry.symbol).chain([request.symbol]);
        symbols.filter_map(create_name).filter(|name| !name.is_known()).collect()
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

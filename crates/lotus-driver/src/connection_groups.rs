//! Chooses the connection to close when there are too many.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

/// Returns what identifies the host of `address`. An IPv6 host can use a whole /64 prefix.
pub fn get_source_host(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() & (u128::MAX << 64)).into(),
        ip => ip,
    }
}

/// Connections, each with an id that increases with time, an owner and a value. All operations take
/// logarithmic time.
///
/// Eviction takes the oldest connection of the owner that has the most, so an owner that opens
/// connections without end displaces only its own.
pub struct ConnectionGroups<Owner, Value> {
    entries: BTreeMap<u64, (Owner, Value)>,
    groups: BTreeMap<Owner, BTreeSet<u64>>,
    /// The size and the oldest id of each group.
    ranking: BTreeSet<(usize, Reverse<u64>)>,
}

impl<Owner, Value> Default for ConnectionGroups<Owner, Value> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), groups: BTreeMap::new(), ranking: BTreeSet::new() }
    }
}

impl<Owner: Copy + Ord, Value> ConnectionGroups<Owner, Value> {
    /// Returns the number of connections.
    pub fn count_connections(&self) -> usize {
        self.entries.len()
    }

    /// Returns the number of connections of the owner that has the most.
    pub fn get_largest_group_size(&self) -> usize {
        self.ranking.last().map_or(0, |&(size, _)| size)
    }

    /// Adds the connection `id`, which must be new.
    pub fn insert(&mut self, id: u64, owner: Owner, value: Value) {
        self.entries.insert(id, (owner, value));
        self.update_group(owner, |ids| ids.insert(id));
    }

    /// Removes the connection `id`, if it is present.
    pub fn remove(&mut self, id: u64) -> Option<Value> {
        let (owner, value) = self.entries.remove(&id)?;
        self.update_group(owner, |ids| ids.remove(&id));
        Some(value)
    }

    /// Removes the oldest connection of the largest group.
    pub fn evict(&mut self) -> Option<Value> {
        let &(_, Reverse(id)) = self.ranking.last()?;
        self.remove(id)
    }

    fn update_group(&mut self, owner: Owner, update: impl FnOnce(&mut BTreeSet<u64>) -> bool) {
        let get_rank = |ids: &BTreeSet<u64>| Some((ids.len(), Reverse(*ids.first()?)));
        let ids = self.groups.entry(owner).or_default();
        if let Some(rank) = get_rank(ids) {
            self.ranking.remove(&rank);
        }
        update(ids);
        match get_rank(ids) {
            Some(rank) => _ = self.ranking.insert(rank),
            None => _ = self.groups.remove(&owner),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicts_oldest_connection_of_largest_group() {
        let mut groups = ConnectionGroups::default();
        (0..).zip("abbbcb".chars()).for_each(|(id, owner)| groups.insert(id, owner, id));
        assert_eq!((groups.remove(2), groups.remove(2)), (Some(2), None));
        assert_eq!((groups.count_connections(), groups.get_largest_group_size()), (5, 3));

        let evicted_ids: Vec<_> = std::iter::from_fn(|| groups.evict()).collect();

        assert_eq!(evicted_ids, [1, 3, 0, 4, 5]);
        assert!(groups.groups.is_empty());
    }

    #[test]
    fn treats_ipv6_prefix_as_one_host() {
        let get_host = |text: &str| get_source_host(text.parse().unwrap()).to_string();

        assert_eq!(get_host("[2001:db8:0:1:2:3:4:5]:1"), "2001:db8:0:1::");
        assert_eq!(get_host("[::ffff:192.0.2.1]:1"), "192.0.2.1");
    }
}

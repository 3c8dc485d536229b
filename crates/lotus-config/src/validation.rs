//! Rules that relate several values of a cluster file.

use crate::ZONE_COUNT;
use crate::market_data::validate_lines;
use crate::{NodeConfig, Role, Settings};
use lotus_types::MAX_PARTITION_COUNT;
use std::collections::{BTreeMap, BTreeSet};

/// The most nodes in a cluster file, including removed ones.
pub const MAX_NODE_COUNT: usize = 128;
/// Direct I/O needs whole blocks.
const BLOCK_SIZE: u64 = 4096;

/// The part of the cluster file that violates a rule.
pub enum Location {
    PartitionCount,
    Settings,
    /// An index into the nodes.
    Node(usize),
}

/// Validates a cluster whose `nodes` are sorted by id.
pub fn validate_cluster(
    partition_count: u16,
    nodes: &[NodeConfig],
    settings: &Settings,
) -> Result<(), (Location, String)> {
    validate_settings(settings).map_err(|cause| (Location::Settings, cause))?;
    for (index, node) in nodes.iter().enumerate() {
        validate_node(node, &nodes[..index])
            .map_err(|cause| (Location::Node(index), format!("node {}: {cause}", node.id)))?;
    }
    validate_topology(nodes, settings).map_err(|cause| (Location::Node(0), cause))?;
    if !(1..=MAX_PARTITION_COUNT).contains(&partition_count) {
        let cause =
            format!("partition_count {partition_count} is not in 1..={MAX_PARTITION_COUNT}");
        return Err((Location::PartitionCount, cause));
    }
    validate_lines(partition_count, nodes, settings).map_err(|cause| (Location::Settings, cause))
}

/// Fails unless the matching ones of `nodes` can hold `replica_count` replicas of a partition, of which
/// no zone has a majority. Three always pass, because `validate_topology` covers them.
pub fn check_replica_count<'a>(
    replica_count: u8,
    nodes: impl IntoIterator<Item = &'a NodeConfig>,
) -> Result<(), String> {
    let nodes = nodes.into_iter().filter(|node| node.has_role(Role::Matching));
    check_replica_zones(replica_count, nodes.map(|node| node.zone))
}

/// Like [`check_replica_count`], for the zone of each matching node.
pub fn check_replica_zones(
    replica_count: u8,
    zones: impl Iterator<Item = u16>,
) -> Result<(), String> {
    validate_replica_count(replica_count)?;
    let mut zone_sizes = BTreeMap::<u16, u8>::new();
    for zone in zones {
        let size = zone_sizes.entry(zone).or_default();
        *size = (*size + 1).min(2);
    }
    let usable_count: u8 = zone_sizes.values().sum();
    if replica_count > 3 && usable_count < replica_count {
        return Err(format!(
            "{replica_count} replicas need {replica_count} matching nodes, counting at most 2 in a \
             zone, but there are {usable_count}"
        ));
    }
    Ok(())
}

fn validate_replica_count(count: u8) -> Result<(), String> {
    [3, 5].contains(&count).then_some(()).ok_or(format!("replicas must be 3 or 5, not {count}"))
}

fn validate_settings(settings: &Settings) -> Result<(), String> {
    validate_replica_count(settings.replicas)?;
    let Settings { peer_heartbeat_interval, journal_segment_size, .. } = *settings;
    for (key, timeout) in [
        ("failure_timeout", settings.failure_timeout),
        ("election_timeout", settings.election_timeout),
    ] {
        if timeout < 2 * peer_heartbeat_interval {
            return Err(format!(
                "{key} {timeout:?} must be at least twice peer_heartbeat_interval \
                 {peer_heartbeat_interval:?}"
            ));
        }
    }
    if settings.session_heartbeat_interval.as_millis() == 0 {
        let interval = settings.session_heartbeat_interval;
        return Err(format!("session_heartbeat_interval {interval:?} must be at least 1ms"));
    }
    if !(2000..=1_000_000).contains(&settings.max_fills_per_order) {
        let count = settings.max_fills_per_order;
        return Err(format!("max_fills_per_order {count} must be from 2000 to 1000000"));
    }
    if !(1 << 20..=1 << 30).contains(&journal_segment_size)
        || !journal_segment_size.is_multiple_of(BLOCK_SIZE)
    {
        return Err(format!(
            "journal_segment_size {journal_segment_size} must be a multiple of {BLOCK_SIZE} \
             from \"1MiB\" to \"1GiB\""
        ));
    }
    Ok(())
}

fn validate_node(node: &NodeConfig, earlier_nodes: &[NodeConfig]) -> Result<(), String> {
    let expected_id = earlier_nodes.len();
    if usize::from(node.id) < expected_id {
        return Err("the id is used twice".to_owned());
    } else if usize::from(node.id) > expected_id {
        return Err(format!("ids must count from 0 without gaps, but id {expected_id} is missing"));
    } else if expected_id >= MAX_NODE_COUNT {
        return Err(format!("a cluster has at most {MAX_NODE_COUNT} nodes"));
    } else if !node.joined && earlier_nodes.iter().any(|other| other.joined) {
        return Err("it follows a node that joined; add nodes with `lotus join`".to_owned());
    } else if node.roles.is_empty() {
        return Err("roles must contain \"matching\", \"gateway\" or both".to_owned());
    }
    let mut own_addresses = BTreeMap::new();
    for (key, address) in node.list_addresses() {
        if address.ip().is_unspecified() || address.port() == 0 {
            return Err(format!("{key} {address} must be an address that others can connect to"));
        }
        if let Some(other_key) = own_addresses.insert(address, key) {
            return Err(format!("{key} {address} is also its {other_key}"));
        }
    }
    for other in earlier_nodes.iter().filter(|other| !other.removed) {
        let (ip, other_ip) = (node.peer_address.ip(), other.peer_address.ip());
        let is_same_host = ip == other_ip || (ip.is_loopback() && other_ip.is_loopback());
        if ip.is_loopback() != other_ip.is_loopback() {
            return Err(format!(
                "peer_address {ip} and node {}'s {other_ip} cannot reach each other, because \
                 only one is a loopback address",
                other.id
            ));
        }
        for (other_key, address) in other.list_addresses() {
            // Every host has its own loopback interface.
            let is_shared = is_same_host || !address.ip().is_loopback();
            if let Some(key) = own_addresses.get(&address).filter(|_| is_shared) {
                return Err(format!("{key} {address} is also node {}'s {other_key}", other.id));
            }
        }
        if is_same_host && node.data_directory == other.data_directory {
            return Err(format!("data_directory is also that of node {} on this host", other.id));
        }
    }
    Ok(())
}

fn validate_topology(nodes: &[NodeConfig], settings: &Settings) -> Result<(), String> {
    let nodes = &nodes[..nodes.partition_point(|node| !node.joined)];
    for (role, name) in [(Role::Matching, "matching"), (Role::Gateway, "gateway")] {
        if !nodes.iter().any(|node| node.has_role(role)) {
            return Err(format!("no node has the role \"{name}\""));
        }
    }
    let matching_nodes = nodes.iter().filter(|node| node.has_role(Role::Matching));
    let zone_count = matching_nodes.map(|node| node.zone).collect::<BTreeSet<_>>().len();
    if zone_count < ZONE_COUNT.into() && !settings.development {
        return Err(format!(
            "matching nodes must span {ZONE_COUNT} zones, but span {zone_count}; \
             the setting development = true allows that, at the risk of losing acknowledged orders"
        ));
    }
    Ok(())
}

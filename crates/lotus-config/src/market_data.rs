//! Parsing and validation of the MoldUDP64 settings.

use crate::{ClusterConfig, NodeConfig, Role, Settings};
use serde::de::{Deserialize, Deserializer, Error};
use std::fmt::Display;
use std::net::{IpAddr, SocketAddr};

const MAX_LINE_DESTINATION_COUNT: usize = 16;

impl Settings {
    /// Returns the first destination of each ITCH line, or else of each native line.
    pub fn list_first_destinations(&self, is_itch: bool) -> Vec<SocketAddr> {
        let lines = self.list_lines().into_iter().skip(if is_itch { 0 } else { 2 }).take(2);
        lines.filter_map(|(_, line)| line.first().copied()).collect()
    }

    /// Removes every MoldUDP64 destination. Returns each line that had one as a line of a cluster file.
    pub fn remove_destinations(&mut self) -> Vec<String> {
        let lines = self.list_lines().into_iter().filter(|(_, line)| !line.is_empty());
        let removed = Vec::from_iter(lines.map(|(key, line)| {
            format!("{key} = {:?}", Vec::from_iter(line.iter().map(SocketAddr::to_string)))
        }));
        (self.itch_line_a, self.itch_line_b, self.native_v2_line_a, self.native_v2_line_b) =
            Default::default();
        removed
    }

    /// Returns the MoldUDP64 lines with their keys: ITCH A and B, then native A and B.
    fn list_lines(&self) -> [(&'static str, &[SocketAddr]); 4] {
        [
            ("itch_line_a", &self.itch_line_a),
            ("itch_line_b", &self.itch_line_b),
            ("native_v2_line_a", &self.native_v2_line_a),
            ("native_v2_line_b", &self.native_v2_line_b),
        ]
    }
}

impl ClusterConfig {
    /// Returns the SoupBinTCP addresses of the nodes with the matching role.
    pub fn list_itch_addresses(&self) -> Vec<SocketAddr> {
        let nodes = self.iterate_members().filter(|node| node.has_role(Role::Matching));
        nodes.filter_map(|node| node.itch_address).collect()
    }
}

/// Reads an array of strings, or one string of comma-separated values as typed on a command line.
fn deserialize_list<'de, D: Deserializer<'de>, T, E>(
    deserializer: D,
    expected: impl Display,
    parse: impl Fn(&str) -> Result<T, E>,
) -> Result<Vec<T>, D::Error> {
    let items: Vec<String> = match toml::Value::deserialize(deserializer)? {
        toml::Value::String(text) => text.split_terminator(',').map(str::to_owned).collect(),
        value => value.try_into().map_err(Error::custom)?,
    };
    let parse_item = |item: &String| {
        parse(item.trim()).map_err(|_| Error::custom(format!("{item:?} is not {expected}")))
    };
    items.iter().map(parse_item).collect()
}

pub(crate) fn deserialize_line<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<SocketAddr>, D::Error> {
    deserialize_list(deserializer, "an address and port, such as \"239.192.0.1:9000\"", str::parse)
}

pub(crate) fn deserialize_networks<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<ipnet::IpNet>, D::Error> {
    deserialize_list(deserializer, "an address or a network, such as \"10.1.0.0/16\"", |text| {
        text.parse().or_else(|_| text.parse::<IpAddr>().map(Into::into))
    })
}

pub(crate) fn validate_lines(
    partition_count: u16,
    nodes: &[NodeConfig],
    settings: &Settings,
) -> Result<(), String> {
    if settings.rerequest_rate == 0 {
        return Err("rerequest_rate must be at least 1; rerequest_sources = [] permits none".into());
    }
    if settings.extended_range && !settings.list_first_destinations(true).is_empty() {
        return Err("a venue with extended_range has no ITCH feed; remove its ITCH lines".into());
    }
    let lines = settings.list_lines();
    for (key, line) in lines {
        if line.len() > MAX_LINE_DESTINATION_COUNT {
            return Err(format!("{key} has more than {MAX_LINE_DESTINATION_COUNT} destinations"));
        }
        for &destination in line {
            validate_destination(destination, partition_count, nodes)
                .map_err(|cause| format!("{key} {destination}: {cause}"))?;
        }
    }
    let iterate_destinations = || {
        let lines = lines.into_iter().enumerate();
        lines.flat_map(|(index, (key, line))| {
            line.iter().map(move |&address| (index / 2, key, address))
        })
    };
    for (encoding, key, address) in iterate_destinations() {
        // The lines of one encoding may share their ports, because they carry the same sessions.
        let overlapping = iterate_destinations().find(|&(other_encoding, _, other)| {
            (other_encoding, other) != (encoding, address)
                && other.ip() == address.ip()
                && other.port().abs_diff(address.port()) < partition_count
        });
        if let Some((_, other_key, other)) = overlapping {
            return Err(format!(
                "{key} {address} overlaps {other_key} {other}: each takes {partition_count} ports"
            ));
        }
    }
    Ok(())
}

fn validate_destination(
    destination: SocketAddr,
    partition_count: u16,
    nodes: &[NodeConfig],
) -> Result<(), String> {
    let (ip, max_port) = (destination.ip(), u16::MAX - (partition_count - 1));
    if !(1..=max_port).contains(&destination.port()) {
        return Err(format!("the port must be in 1..={max_port}, because channel n adds n to it"));
    }
    if ip.is_unspecified() || (ip.is_multicast() && ip.is_ipv6()) {
        return Err("expected a host or an IPv4 multicast group".to_owned());
    }
    for node in nodes.iter().filter(|node| node.has_role(Role::Matching)) {
        let source = node.itch_address.ok_or(format!("node {} has no itch_address", node.id))?;
        if !is_reachable(source.ip(), ip) {
            return Err(format!("node {} cannot reach it from its itch_address {source}", node.id));
        }
    }
    Ok(())
}

fn is_reachable(source: IpAddr, destination: IpAddr) -> bool {
    let is_remote_host = !destination.is_loopback() && !destination.is_multicast();
    source.is_ipv4() == destination.is_ipv4() && !(source.is_loopback() && is_remote_host)
}

//! Chooses loopback ports for a local cluster.
//!
//! A node takes an aligned block of TCP ports below the ephemeral range, so no outgoing
//! connection can take them while the node is down. Binding the block's order port for UDP reserves
//! the block against other clusters without preventing the node's own sockets.

use anyhow::{Result, anyhow, bail};
use lotus_config::{NODE_PORT_COUNT, NodeAddresses};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

const BLOCK_LENGTH: u16 = NODE_PORT_COUNT;
const FIRST_PORT: u16 = 10_000;
/// The start of the ephemeral range on Linux. It is higher on other systems.
const DEFAULT_PORT_LIMIT: u16 = 32_768;
const MAX_ATTEMPT_COUNT: usize = 1000;

/// Finds a free block. It stays reserved while the returned socket is open.
pub fn reserve_addresses() -> Result<(NodeAddresses, UdpSocket)> {
    let block_count = u32::from((get_port_limit() - FIRST_PORT) / BLOCK_LENGTH);
    for _ in 0..MAX_ATTEMPT_COUNT {
        let block = getrandom::u32().map_err(|error| anyhow!(error))? % block_count;
        let first_port = FIRST_PORT + block as u16 * BLOCK_LENGTH;
        let addresses: NodeAddresses = std::array::from_fn(|offset| {
            SocketAddr::from((Ipv4Addr::LOCALHOST, first_port + offset as u16))
        });
        if let Ok(reservation) = UdpSocket::bind(addresses[1])
            && addresses.iter().all(|address| TcpListener::bind(address).is_ok())
        {
            return Ok((addresses, reservation));
        }
    }
    bail!("found no {BLOCK_LENGTH} free loopback ports in {MAX_ATTEMPT_COUNT} attempts")
}

/// Returns the start of the ephemeral range, unless that leaves too few ports below it.
fn get_port_limit() -> u16 {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range");
    let start = range.ok().and_then(|text| text.split_whitespace().next()?.parse().ok());
    start.filter(|&start| start >= FIRST_PORT + 2000).unwrap_or(DEFAULT_PORT_LIMIT)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn leaves_the_peer_port_free_for_datagrams() {
        let ([peer_address, ..], _reservation) = reserve_addresses().unwrap();

        assert!(UdpSocket::bind(peer_address).is_ok());
    }

    #[test]
    fn never_returns_a_reserved_block_again() {
        // Without the reservation, 200 random draws would collide with probability 97%.
        let blocks: Vec<_> = (0..200).map(|_| reserve_addresses().unwrap()).collect();

        let addresses: BTreeSet<_> = blocks.iter().flat_map(|(addresses, _)| addresses).collect();

        assert_eq!(addresses.len(), 200 * usize::from(BLOCK_LENGTH));
        assert!(addresses.iter().all(|address| address.port() < get_port_limit()));
    }
}

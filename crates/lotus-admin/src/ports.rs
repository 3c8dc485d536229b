//! Chooses loopback ports for a local cluster.
//!
//! A node takes an aligned block of TCP ports below the ephemeral range, so no outgoing
//! connection can take them while the node is down. Binding the block's order port for UDP reserves
//! the block against other clusters without preventing the node's own sockets.

use anyhow::{Result, anyhow, bail};
use lotus_config::{NODE_PORT_COUNT, NodeAddresses};
use socket2::{Domain, Socket, Type};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream, UdpSocket};

const BLOCK_LENGTH: u16 = NODE_PORT_COUNT;
const FIRST_PORT: u16 = 10_000;
/// The start of the ephemeral range on Linux. It is higher on other systems.
const DEFAULT_PORT_LIMIT: u16 = 32_768;
const MAX_ATTEMPT_COUNT: usize = 1000;

/// Finds a free block. It stays reserved while the returned socket is open, and for about a minute
/// in any case, since the command that creates a cluster may exit before its nodes start.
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
            && lease_port(addresses[1]).is_ok()
        {
            return Ok((addresses, reservation));
        }
    }
    bail!("found no {BLOCK_LENGTH} free loopback ports in {MAX_ATTEMPT_COUNT} attempts")
}

/// Leaves a connection of `address` in the state `TIME_WAIT`, and fails if there is one already.
/// That state excludes only sockets without `SO_REUSEADDR`, which a node's listeners have.
fn lease_port(address: SocketAddr) -> std::io::Result<()> {
    Socket::new(Domain::IPV4, Type::STREAM, None)?.bind(&address.into())?;
    let listener = TcpListener::bind(address)?;
    let _client = TcpStream::connect(address)?;
    listener.accept().map(drop)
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
    fn does_not_return_a_recently_released_block() {
        let addresses = BTreeSet::from_iter((0..200).map(|_| reserve_addresses().unwrap().0));

        assert_eq!(addresses.len(), 200);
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

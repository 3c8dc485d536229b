//! UDP between hosts: datagrams are lost, duplicated and reordered, and a blocked link drops them.

use super::{HostIndex, Network, get_host};
use crate::random::{MILLISECOND, Random};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hasher;
use std::net::SocketAddr;

const MAX_REORDERING_DELAY: u64 = 20 * MILLISECOND;

/// What happens to each datagram, independently for each receiver.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DatagramFaults {
    pub loss_percent: u32,
    pub duplication_percent: u32,
    pub reordering_percent: u32,
}

pub(crate) struct Datagram {
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub bytes: Vec<u8>,
}

#[derive(Default)]
pub(super) struct Datagrams {
    /// Its own generator keeps datagrams from changing the timing of connections.
    faults: Option<(DatagramFaults, Random)>,
    group_members: BTreeSet<(SocketAddr, HostIndex)>,
    /// By receiver, arrival time and serial number.
    in_flight: BTreeMap<(HostIndex, u64, u64), Datagram>,
    last_serial: u64,
}

impl Datagrams {
    fn find_first_key(&self, host: HostIndex, min_time: u64) -> Option<(HostIndex, u64, u64)> {
        self.in_flight.range((host, min_time, 0)..(host + 1, 0, 0)).next().map(|(key, _)| *key)
    }

    pub fn find_next_arrival(&self, host: HostIndex, now: u64) -> Option<u64> {
        self.find_first_key(host, now + 1).map(|(_, time, _)| time)
    }
}

impl Network {
    /// Datagrams are dropped until this is called.
    pub fn set_datagram_faults(&mut self, faults: DatagramFaults, random: Random) {
        self.datagrams.faults = Some((faults, random));
    }

    pub fn join_group(&mut self, host: HostIndex, group: SocketAddr) {
        self.datagrams.group_members.insert((group, host));
    }

    pub fn send_datagram(
        &mut self,
        source: SocketAddr,
        destination: SocketAddr,
        bytes: &[u8],
        now: u64,
    ) {
        self.digest.write_u64(now);
        self.digest.write(bytes);
        if !destination.ip().is_multicast() {
            return self.transmit_datagram(get_host(destination), source, destination, bytes, now);
        }
        let range = (destination, 0)..(destination, HostIndex::MAX);
        let members: Vec<_> = self.datagrams.group_members.range(range).copied().collect();
        for (_, host) in members {
            self.transmit_datagram(host, source, destination, bytes, now);
        }
    }

    fn transmit_datagram(
        &mut self,
        host: HostIndex,
        source: SocketAddr,
        destination: SocketAddr,
        bytes: &[u8],
        now: u64,
    ) {
        let Datagrams { faults: Some((faults, random)), in_flight, last_serial, .. } =
            &mut self.datagrams
        else {
            return;
        };
        let link = self.hosts[host].links[get_host(source)];
        if link.block_count > 0 || random.draw_chance(faults.loss_percent) {
            return;
        }
        let mut first_time = u64::MAX;
        for _ in 0..=u8::from(random.draw_chance(faults.duplication_percent)) {
            let mut time = now + self.options.latency + link.extra_delay;
            if random.draw_chance(faults.reordering_percent) {
                time += random.draw_logarithmic(1..=MAX_REORDERING_DELAY);
            }
            *last_serial += 1;
            let datagram = Datagram { source, destination, bytes: bytes.to_vec() };
            in_flight.insert((host, time, *last_serial), datagram);
            first_time = first_time.min(time);
        }
        self.wake_host(host, first_time);
    }

    /// Returns the next datagram that has arrived at `host`.
    pub fn receive_datagram(&mut self, host: HostIndex, now: u64) -> Option<Datagram> {
        let key = self.datagrams.find_first_key(host, 0).filter(|&(_, time, _)| time <= now)?;
        self.datagrams.in_flight.remove(&key)
    }
}

//! TCP between hosts, and the time at which each host must run next.
//!
//! Each direction of a connection is a FIFO queue of segments, so bytes are delayed, split or cut
//! off but never reordered. A blocked link holds its segments, as retransmission does. A host that
//! loses power closes nothing: its peers get a reset only when they send to it after it is back.

mod bandwidth;
mod datagram;

pub(crate) use datagram::DatagramFaults;

use crate::random::Random;
use lotus_runtime::PacketCounts;
use slab::Slab;
use std::collections::{BTreeSet, VecDeque};
use std::hash::Hasher;
use std::net::{Ipv4Addr, SocketAddr};

/// Index of a host: the nodes first, then the clients.
pub(crate) type HostIndex = usize;

/// The listeners of a node.
#[derive(Clone, Copy)]
pub(crate) enum Service {
    Peer = 1,
    Order,
    Feed,
    Fix,
    Itch,
}

/// Returns the virtual address of a listener. Nothing binds it.
pub(crate) fn get_address(host: HostIndex, service: Service) -> SocketAddr {
    (Ipv4Addr::new(127, 0, 1, host as u8), service as u16).into()
}

pub(crate) fn get_host(address: SocketAddr) -> HostIndex {
    let SocketAddr::V4(address) = address else { panic!("{address} is not a virtual address") };
    address.ip().octets()[3].into()
}

/// Properties of every link.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NetworkOptions {
    pub latency: u64,
    pub jitter: u64,
    /// The most unread bytes in one direction of a connection.
    pub window_size: usize,
    /// How often a write arrives in two parts.
    pub split_percent: u32,
}

/// One end of a connection, valid until its owner closes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct EndpointId(usize);

/// What an endpoint receives.
pub(crate) enum Segment {
    Connected,
    Data(Vec<u8>),
    Closed,
}

#[derive(Clone, Copy, PartialEq)]
enum EndpointState {
    /// Waits in the queue of the listener with this address.
    Unaccepted(SocketAddr),
    Open,
    /// Its host lost power. It exists only to reset the remote end.
    Lost,
}

struct Endpoint {
    host: HostIndex,
    remote_host: HostIndex,
    /// `None` once the remote end is gone.
    remote: Option<EndpointId>,
    state: EndpointState,
    /// Segments with their arrival times, which do not decrease.
    inbound: VecDeque<(u64, Segment)>,
    inbound_byte_count: usize,
    /// When its last segment has passed the bottlenecks.
    departure_time: u64,
    packet_counts: PacketCounts,
}

#[derive(Clone, Copy, Default)]
struct Link {
    /// Number of active faults that block the link.
    block_count: u32,
    extra_delay: u64,
}

#[derive(Default)]
struct Host {
    endpoints: Vec<EndpointId>,
    is_powered_off: bool,
    /// Links to this host, by sender.
    links: Vec<Link>,
}

pub(crate) struct Network {
    options: NetworkOptions,
    random: Random,
    hosts: Vec<Host>,
    endpoints: Slab<Endpoint>,
    listeners: BTreeSet<SocketAddr>,
    datagrams: datagram::Datagrams,
    bottlenecks: Vec<bandwidth::Bottleneck>,
    wakeup_times: Vec<u64>,
    /// Hash of every byte sent and its time, which shows whether two runs are identical.
    digest: rustc_hash::FxHasher,
}

impl Network {
    pub fn new(host_count: usize, options: NetworkOptions, random: Random) -> Self {
        let create_host = |_| Host { links: vec![Link::default(); host_count], ..Host::default() };
        Self {
            options,
            random,
            hosts: (0..host_count).map(create_host).collect(),
            endpoints: Slab::new(),
            listeners: BTreeSet::new(),
            datagrams: Default::default(),
            bottlenecks: Vec::new(),
            wakeup_times: vec![0; host_count],
            digest: Default::default(),
        }
    }

    pub fn get_digest(&self) -> u64 {
        self.digest.finish()
    }

    /// Makes `host` run at `time` or earlier.
    pub fn wake_host(&mut self, host: HostIndex, time: u64) {
        self.wakeup_times[host] = self.wakeup_times[host].min(time);
    }

    /// Removes and returns the earliest wakeup, unless it is after `limit`.
    pub fn pop_wakeup(&mut self, limit: u64) -> Option<(HostIndex, u64)> {
        let (host, time) =
            self.wakeup_times.iter_mut().enumerate().min_by_key(|(_, time)| **time)?;
        (*time <= limit).then(|| (host, std::mem::replace(time, u64::MAX)))
    }

    /// Wakes `host` at its first arrival after `now`.
    pub fn schedule_next_arrival(&mut self, host: HostIndex, now: u64) {
        let arrival_times = self.hosts[host].endpoints.iter().filter_map(|id| {
            self.endpoints[id.0].inbound.front().map(|(time, _)| *time).filter(|time| *time > now)
        });
        let arrival_times = arrival_times.chain(self.datagrams.find_next_arrival(host, now));
        self.wake_host(host, arrival_times.min().unwrap_or(u64::MAX));
    }

    /// Returns false if the address is in use.
    pub fn listen(&mut self, address: SocketAddr) -> bool {
        self.listeners.insert(address)
    }

    pub fn close_listener(&mut self, address: SocketAddr, now: u64) {
        self.listeners.remove(&address);
        self.close_where(get_host(address), now, |endpoint| {
            endpoint.state == EndpointState::Unaccepted(address)
        });
    }

    pub fn connect(&mut self, host: HostIndex, address: SocketAddr, now: u64) -> EndpointId {
        let remote_host = get_host(address);
        let is_listening = self.listeners.contains(&address);
        let state =
            if is_listening { EndpointState::Unaccepted(address) } else { EndpointState::Lost };
        let local = self.add_endpoint(host, remote_host, EndpointState::Open);
        let remote = self.add_endpoint(remote_host, host, state);
        self.endpoints[local.0].remote = Some(remote);
        self.endpoints[remote.0].remote = Some(local);
        self.transmit_segment(local, Segment::Connected, now);
        local
    }

    fn add_endpoint(
        &mut self,
        host: HostIndex,
        remote_host: HostIndex,
        state: EndpointState,
    ) -> EndpointId {
        let endpoint = Endpoint {
            host,
            remote_host,
            remote: None,
            state,
            inbound: VecDeque::new(),
            inbound_byte_count: 0,
            departure_time: 0,
            packet_counts: PacketCounts::default(),
        };
        let id = EndpointId(self.endpoints.insert(endpoint));
        self.hosts[host].endpoints.push(id);
        id
    }

    /// Returns a connection that has reached a listener of `host`, and that listener's address.
    pub fn accept(&mut self, host: HostIndex, now: u64) -> Option<(EndpointId, SocketAddr)> {
        let (id, address) = self.hosts[host].endpoints.iter().find_map(|&id| {
            let EndpointState::Unaccepted(address) = self.endpoints[id.0].state else {
                return None;
            };
            self.has_arrival(id, now).then_some((id, address))
        })?;
        self.endpoints[id.0].state = EndpointState::Open;
        self.transmit_segment(id, Segment::Connected, now);
        Some((id, address))
    }

    /// Sends as much of `bytes` as the window and the bandwidth allow, and returns that count. If it is less than
    /// all, the sender is woken when it can send more.
    pub fn send(&mut self, id: EndpointId, bytes: &[u8], now: u64) -> usize {
        let Some(remote) = self.endpoints[id.0].remote else { return bytes.len() };
        let free_count = self.options.window_size - self.endpoints[remote.0].inbound_byte_count;
        let count = self.reserve_bandwidth(id, bytes.len().min(free_count), now);
        self.endpoints[remote.0].inbound_byte_count += count;
        self.digest.write_u64(now);
        self.digest.write(&bytes[..count]);
        let is_split = count > 1 && self.random.draw_chance(self.options.split_percent);
        let split_index = if is_split { self.random.draw_index(count) } else { 0 };
        for part in [&bytes[..split_index], &bytes[split_index..count]] {
            if !part.is_empty() {
                self.transmit_segment(id, Segment::Data(part.to_vec()), now);
            }
        }
        count
    }

    fn transmit_segment(&mut self, id: EndpointId, segment: Segment, now: u64) {
        let Endpoint { host, remote_host, remote: Some(remote), departure_time, .. } =
            self.endpoints[id.0]
        else {
            return;
        };
        let jitter = self.random.draw_uniform(0..=self.options.jitter);
        let delay = self.options.latency + jitter + self.hosts[remote_host].links[host].extra_delay;
        let endpoint = &mut self.endpoints[remote.0];
        let previous_time = endpoint.inbound.back().map_or(0, |(time, _)| *time);
        let time = previous_time.max(now.max(departure_time) + delay);
        endpoint.inbound.push_back((time, segment));
        if endpoint.state == EndpointState::Lost && !self.hosts[remote_host].is_powered_off {
            self.close(remote, time);
        } else {
            self.wake_host(remote_host, time);
        }
    }

    fn has_arrival(&self, id: EndpointId, now: u64) -> bool {
        let endpoint = &self.endpoints[id.0];
        endpoint.inbound.front().is_some_and(|(time, _)| *time <= now)
            && self.hosts[endpoint.host].links[endpoint.remote_host].block_count == 0
    }

    /// Returns the next segment that has arrived, and its arrival time. `get_capacity` limits the
    /// length of data, and is called only if there is some.
    pub fn receive(
        &mut self,
        id: EndpointId,
        now: u64,
        get_capacity: impl FnOnce() -> usize,
    ) -> Option<(u64, Segment)> {
        if !self.has_arrival(id, now) {
            return None;
        }
        let endpoint = &mut self.endpoints[id.0];
        let (time, Segment::Data(bytes)) = endpoint.inbound.front_mut()? else {
            return endpoint.inbound.pop_front();
        };
        let count = bytes.len().min(get_capacity());
        let arrival = match count {
            0 => return None,
            _ if count < bytes.len() => {
                Some((*time, Segment::Data(bytes.drain(..count).collect())))
            }
            _ => endpoint.inbound.pop_front(),
        };
        let was_window_full = endpoint.inbound_byte_count == self.options.window_size;
        endpoint.inbound_byte_count -= count;
        if was_window_full {
            let sender = endpoint.remote_host;
            self.wake_host(sender, now + self.options.latency);
        }
        arrival
    }

    /// Closes an endpoint. The remote end receives what was sent, then [`Segment::Closed`].
    pub fn close(&mut self, id: EndpointId, now: u64) {
        if let Some(remote) = self.endpoints[id.0].remote {
            self.endpoints[remote.0].remote = None;
            if self.endpoints[remote.0].state == EndpointState::Lost {
                self.close(remote, now);
            } else {
                self.transmit_segment(id, Segment::Closed, now);
            }
        }
        let endpoint = self.endpoints.remove(id.0);
        self.hosts[endpoint.host].endpoints.retain(|other| *other != id);
    }

    fn close_where(&mut self, host: HostIndex, now: u64, predicate: impl Fn(&Endpoint) -> bool) {
        while let Some(&id) =
            self.hosts[host].endpoints.iter().find(|id| predicate(&self.endpoints[id.0]))
        {
            self.close(id, now);
        }
    }

    /// Closes the listeners and connections of `host`, as the exit of its OS process does.
    pub fn close_host(&mut self, host: HostIndex, now: u64) {
        self.listeners.retain(|address| get_host(*address) != host);
        self.close_where(host, now, |endpoint| endpoint.state != EndpointState::Lost);
    }

    pub fn power_off(&mut self, host: HostIndex) {
        self.listeners.retain(|address| get_host(*address) != host);
        self.hosts[host].is_powered_off = true;
        for id in &self.hosts[host].endpoints {
            self.endpoints[id.0].state = EndpointState::Lost;
            self.endpoints[id.0].inbound.clear();
            self.endpoints[id.0].inbound_byte_count = 0;
        }
    }

    pub fn power_on(&mut self, host: HostIndex, now: u64) {
        self.hosts[host].is_powered_off = false;
        self.close_where(host, now, |endpoint| {
            endpoint.state == EndpointState::Lost
                && (!endpoint.inbound.is_empty() || endpoint.remote.is_none())
        });
    }

    /// Resets each connection of `host` with probability `percent`. Each end loses a random suffix
    /// of the segments on their way to it and learns of the reset up to `max_delay` later.
    pub fn reset_connections(&mut self, host: HostIndex, percent: u32, max_delay: u64, now: u64) {
        for id in self.hosts[host].endpoints.clone() {
            let Some(remote) = self.endpoints[id.0].remote else { continue };
            let is_open = |id: EndpointId| self.endpoints[id.0].state == EndpointState::Open;
            if !(is_open(id) && is_open(remote) && self.random.draw_chance(percent)) {
                continue;
            }
            for id in [id, remote] {
                let endpoint = &mut self.endpoints[id.0];
                endpoint.remote = None;
                endpoint.inbound.truncate(self.random.draw_index(endpoint.inbound.len() + 1));
                let last_time = endpoint.inbound.back().map_or(0, |(time, _)| *time);
                let time = last_time.max(now + self.random.draw_logarithmic(1..=max_delay));
                endpoint.inbound.push_back((time, Segment::Closed));
                let owner = endpoint.host;
                self.wake_host(owner, time);
            }
        }
    }

    pub fn block_link(&mut self, from: HostIndex, to: HostIndex) {
        self.hosts[to].links[from].block_count += 1;
    }

    /// Undoes one [`block_link`](Self::block_link). The held segments arrive now.
    pub fn unblock_link(&mut self, from: HostIndex, to: HostIndex, now: u64) {
        let host = &mut self.hosts[to];
        host.links[from].block_count -= 1;
        for id in &host.endpoints {
            let endpoint = &mut self.endpoints[id.0];
            if endpoint.remote_host == from {
                endpoint.inbound.iter_mut().for_each(|(time, _)| *time = now.max(*time));
            }
        }
        self.wake_host(to, now);
    }

    pub fn set_extra_delay(&mut self, from: HostIndex, to: HostIndex, delay: u64) {
        self.hosts[to].links[from].extra_delay = delay;
    }
}

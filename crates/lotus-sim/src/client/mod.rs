//! Members and subscribers: the state machines of `lotus-client` on the virtual network.
//!
//! Their clocks show true time.

mod drop_copy;
mod member;
mod offline;
mod quoter;
mod receivers;
mod subscriber;
mod trade_reader;
mod workload;

pub(crate) use drop_copy::DropCopyClient;
pub(crate) use member::{Member, MemberOptions};
pub(crate) use receivers::Receivers;
pub(crate) use subscriber::Subscriber;
pub(crate) use trade_reader::TradeReader;
pub(crate) use workload::Workload;

use crate::fix::Garbler;
use crate::network::{EndpointId, HostIndex, Network, Segment, get_host};
use lotus_check::Recording;
use lotus_client::{Command, ConnectionId, DisconnectReason, StateMachine};
use lotus_protocol::LogoutReason;
use std::collections::BTreeMap;
use std::ops::Range;

/// What a client can touch while it runs.
pub(crate) struct ClientContext<'a> {
    pub now: u64,
    pub network: &'a mut Network,
    pub recording: &'a mut Recording,
    pub violations: &'a mut Vec<String>,
}

struct Connection {
    endpoint: EndpointId,
    remote_host: HostIndex,
    input: Vec<u8>,
    output: Vec<u8>,
}

/// Moves bytes between a state machine and the network.
struct Driver<M> {
    host: HostIndex,
    machine: M,
    garbler: Option<Garbler>,
    connections: BTreeMap<ConnectionId, Connection>,
    /// Those in another network, which the machine takes for open.
    lost_connections: Vec<ConnectionId>,
    /// When the last close arrived, since [`take_offline_intervals`](Self::take_offline_intervals).
    close_time: Option<u64>,
    offline_times: offline::OfflineTimes,
}

impl<M: StateMachine> Driver<M> {
    fn new(host: HostIndex, machine: M) -> Self {
        Self {
            host,
            machine,
            garbler: None,
            connections: BTreeMap::new(),
            lost_connections: Vec::new(),
            close_time: None,
            offline_times: Default::default(),
        }
    }

    /// Returns the intervals that end at `now`, in which the client was not logged in anywhere and
    /// had no connection to the given host, other than one that was refused.
    fn take_offline_intervals(
        &mut self,
        is_logged_in: bool,
        now: u64,
    ) -> Vec<(HostIndex, Range<u64>)> {
        let start_time = self.close_time.take().unwrap_or(now);
        let is_connected = |host| self.connections.values().any(|it| it.remote_host == host);
        self.offline_times.take_intervals(is_logged_in, is_connected, [start_time, now])
    }

    /// Forgets the connections, because the client continues in another network.
    fn lose_connections(&mut self) {
        self.lost_connections.extend(std::mem::take(&mut self.connections).into_keys());
    }

    /// Delivers the input that has arrived, fires the timer and returns the machine's events.
    fn poll_events(&mut self, network: &mut Network, now: u64) -> Vec<M::Event> {
        let mut events = Vec::new();
        for id in self.lost_connections.drain(..) {
            self.machine.handle_close(now, id, &mut events);
        }
        self.connections.retain(|&id, Connection { endpoint, input, .. }| {
            while let Some((arrival_time, segment)) = network.receive(*endpoint, now, || usize::MAX)
            {
                match segment {
                    Segment::Connected => {}
                    Segment::Data(mut bytes) => {
                        self.garbler
                            .iter_mut()
                            .for_each(|garbler| garbler.damage_message(&mut bytes));
                        input.extend(bytes);
                        let count = self.machine.handle_input(now, id, input, &mut events);
                        input.drain(..count);
                    }
                    Segment::Closed => {
                        self.machine.handle_close(now, id, &mut events);
                        network.close(*endpoint, now);
                        self.close_time = self.close_time.max(Some(arrival_time));
                        return false;
                    }
                }
            }
            true
        });
        self.machine.handle_timer(now, &mut events);
        events
    }

    /// Executes the machine's commands and schedules the next wakeup.
    fn flush(&mut self, network: &mut Network, now: u64) {
        let Self { host, machine, garbler, connections, offline_times, .. } = self;
        machine.drain_commands(|command| match command {
            Command::Connect(id, address) => {
                let remote_host = get_host(address);
                offline_times.add_host(remote_host);
                let endpoint = network.connect(*host, address, now);
                connections.insert(
                    id,
                    Connection { endpoint, remote_host, input: vec![], output: vec![] },
                );
            }
            Command::Send(id, bytes) => {
                connections.entry(id).and_modify(|connection| connection.output.extend(bytes));
            }
            Command::Close(id) => {
                if let Some(Connection { endpoint, output, .. }) = connections.remove(&id) {
                    network.send(endpoint, &output, now);
                    network.close(endpoint, now);
                }
            }
        });
        for Connection { endpoint, output, .. } in connections.values_mut() {
            if !output.is_empty() {
                garbler.iter_mut().for_each(|garbler| garbler.damage_message(output));
                let count = network.send(*endpoint, output, now);
                output.drain(..count);
            }
        }
        network.wake_host(*host, machine.get_next_deadline().unwrap_or(u64::MAX).max(now + 1));
        network.schedule_next_arrival(*host, now);
    }
}

/// Returns whether a correct venue never ends a correct client's connection for `reason`.
fn is_protocol_violation(reason: &DisconnectReason) -> bool {
    use LogoutReason::{IdleTimeout, Move, Requested, SlowConsumer};
    !matches!(
        reason,
        DisconnectReason::Closed
            | DisconnectReason::LoginTimeout
            | DisconnectReason::ResponseTimeout
            | DisconnectReason::Logout {
                reason: Requested | IdleTimeout | SlowConsumer | Move,
                ..
            }
    )
}

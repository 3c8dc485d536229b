//! The process that sends a node's MoldUDP64 lines and answers re-requests.
//!
//! Both use one socket, so a receiver can address a re-request to the source of any packet.

mod backlogs;
mod line;
mod rate_limit;
mod rerequest;

pub(crate) use backlogs::{PeerBacklogs, announce_backlog};
pub(crate) use line::select_senders;

use super::FeedServer;
use super::cursor::Cursor;
use ipnet::IpNet;
use line::LineSender;
use lotus_frames::LineBacklog;
use lotus_itch::Content;
use lotus_runtime::{Context, DatagramSocket, Outcome, Process, Time, Waker};
use lotus_types::PartitionId;
use rerequest::RerequestServer;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

/// How often the node checks which lines are its own.
const ASSIGNMENT_INTERVAL: Duration = Duration::from_millis(20);
const REREQUESTS_PER_ACTIVATION: usize = 16;

/// Where MoldUDP64 packets go, and who may ask for them again.
#[derive(Clone, Debug, Default)]
pub struct MoldOptions {
    /// The destinations of ITCH channel 0 on line A and on line B. Channel n adds n to the port.
    pub itch_lines: [Vec<SocketAddr>; 2],
    /// The same for the native encoding.
    pub native_lines: [Vec<SocketAddr>; 2],
    /// The hop limit of multicast packets.
    pub multicast_ttl: u8,
    /// Re-requests from other addresses are ignored.
    pub rerequest_sources: Vec<IpNet>,
    /// The most re-requests per second that a node answers for one address.
    pub rerequest_rate: u32,
}

impl MoldOptions {
    /// Returns the encodings that have a destination, with their lines.
    fn iterate_encodings(&self) -> impl Iterator<Item = (Content, &[Vec<SocketAddr>; 2])> {
        let encodings = [(Content::Itch, &self.itch_lines), (Content::Native, &self.native_lines)];
        encodings.into_iter().filter(|(_, lines)| lines.iter().any(|line| !line.is_empty()))
    }

    pub(super) fn is_enabled(&self) -> bool {
        self.iterate_encodings().next().is_some()
    }
}

/// What the senders and the re-request server of one process share.
struct Endpoint {
    socket: DatagramSocket,
    /// Holds the packet that is being built.
    buffer: Vec<u8>,
    waker: Waker,
}

pub(super) struct MoldServer {
    server: Rc<FeedServer>,
    address: SocketAddr,
    /// `None` until the process has started.
    endpoint: Option<Endpoint>,
    /// One for each hosted channel, with or without a line, which keeps its messages in memory.
    senders: BTreeMap<(PartitionId, Content), LineSender>,
    rerequests: RerequestServer,
    next_assignment_time: Time,
}

impl MoldServer {
    pub fn new(server: Rc<FeedServer>, address: SocketAddr) -> Self {
        Self {
            address,
            endpoint: None,
            senders: BTreeMap::new(),
            rerequests: RerequestServer::new(&server.options.mold),
            server,
            next_assignment_time: Time::ZERO,
        }
    }

    /// Follows the hosted partitions, their voters and the failure detector.
    fn assign_lines(&mut self, waker: &Waker) {
        let (server, mut previous_senders) = (&self.server, std::mem::take(&mut self.senders));
        server.receive_report();
        for channel in &server.channels {
            let Some((report, _)) = channel.report.get() else { continue };
            for (encoding, lines) in server.options.mold.iterate_encodings() {
                let mut sender =
                    previous_senders.remove(&(channel.id, encoding)).unwrap_or_else(|| {
                        LineSender::new(
                            Cursor::new(server, channel, encoding.into(), waker.clone())
                                .bypass_pacing(),
                        )
                    });
                sender.peer_backlog = report.peer_backlogs[usize::from(encoding == Content::Itch)];
                sender.destinations.clear();
                let own_lines = lines.iter().zip(report.own_lines).filter(|&(_, is_own)| is_own);
                sender.destinations.extend(
                    own_lines.flat_map(|(line, _)| line).map(|address| {
                        SocketAddr::new(address.ip(), address.port() + channel.id.0)
                    }),
                );
                self.senders.insert((channel.id, encoding), sender);
            }
        }
    }

    /// Tells the other voters which of this node's lines are behind, and which no longer are.
    fn announce_backlogs(&mut self) {
        for (&(partition, content), sender) in &mut self.senders {
            let report = self.server.channels[usize::from(partition.0)].report.get();
            if let Some(((report, _), start)) = report.zip(sender.find_backlog())
                && (start.is_some() || sender.has_announced_backlog)
                && let (is_itch, lines) = (content == Content::Itch, report.own_lines)
                && self.server.send_backlog(partition, LineBacklog { is_itch, lines, start })
            {
                sender.has_announced_backlog = start.is_some();
            }
        }
    }
}

impl Process for MoldServer {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let now = context.get_time();
        let is_assignment_due = now >= self.next_assignment_time;
        if is_assignment_due {
            self.next_assignment_time = now + ASSIGNMENT_INTERVAL;
            self.assign_lines(&context.get_waker());
        }
        let endpoint = self.endpoint.get_or_insert_with(|| {
            let (network, waker) = (context.get_system().get_network(), context.get_waker());
            let socket = network.bind_datagram_socket(
                self.address,
                self.server.options.mold.multicast_ttl,
                waker.clone(),
            );
            Endpoint { socket, buffer: Vec::new(), waker }
        });
        let mut deadline = self.next_assignment_time;
        for sender in self.senders.values_mut() {
            deadline = deadline.min(sender.send_packets(endpoint, now));
        }
        self.rerequests.poll_tasks(endpoint, now);
        for count in 1..=REREQUESTS_PER_ACTIVATION {
            let Some((source, datagram)) = endpoint.socket.receive_datagram() else { break };
            if let Some(request) = self.rerequests.admit_request(source, &datagram, now)
                && let key = (request.session.partition, request.session.content)
                && self.senders.contains_key(&key)
            {
                self.rerequests.handle_request(source, request, &self.server, endpoint, now);
            }
            if count == REREQUESTS_PER_ACTIVATION {
                deadline = now;
            }
        }
        if is_assignment_due {
            self.announce_backlogs();
        }
        // A timer in the past fires in the next turn, after the socket was served.
        context.set_timer(deadline);
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }
}

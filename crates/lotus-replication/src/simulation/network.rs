//! Simulated links. As with TCP, a link delivers in order and without gaps until it resets, a cut
//! only holds its traffic, and the two ends learn of a reset or of a new link at different times.

use std::collections::VecDeque;

use bytes::Bytes;
use lotus_runtime::Time;

use super::Failure;
use super::world::{Event, World};
use crate::codec::{decode_frame, decode_group};
use crate::compact::decode_compact;
use crate::consensus::PeerView;
use crate::message::Message;
use lotus_types::NodeId;

pub(super) enum Packet {
    /// The link with this id is established.
    Open(u64),
    Close(u64),
    Frame(u64, Vec<u8>),
    /// A heartbeat with the term in which the sender leads.
    Claim(u64, Option<u64>),
}

/// One direction between two nodes.
#[derive(Default)]
pub(super) struct Channel {
    /// The packets in flight, each with its earliest arrival.
    pub packets: VecDeque<(Time, Packet)>,
    pub is_cut: bool,
    pub is_delivery_scheduled: bool,
    /// The link that both directions currently carry.
    pub link: Option<u64>,
}

pub(super) struct Network {
    node_count: usize,
    channels: Vec<Channel>,
    last_link: u64,
}

impl Network {
    pub fn new(node_count: usize) -> Self {
        let channels = (0..node_count * node_count).map(|_| Channel::default()).collect();
        Self { node_count, channels, last_link: 0 }
    }

    pub fn get_channel(&mut self, from: usize, to: usize) -> &mut Channel {
        &mut self.channels[from * self.node_count + to]
    }

    pub fn allocate_link(&mut self) -> u64 {
        self.last_link += 1;
        self.last_link
    }
}

impl World {
    pub fn schedule_detection(&mut self, observer: usize, subject: usize) {
        let time = self.draw_time(self.parameters.detection_delay);
        self.schedule_event(time, Event::Detect { observer, subject });
    }

    pub fn schedule_delivery(&mut self, from: usize, to: usize) {
        let channel = self.network.get_channel(from, to);
        if let Some(&(time, _)) = channel.packets.front()
            && !std::mem::replace(&mut channel.is_delivery_scheduled, true)
        {
            self.schedule_event(time, Event::Deliver { from, to });
        }
    }

    pub fn send_packet(&mut self, from: usize, to: usize, packet: Packet) {
        let delay = self.parameters.network_delay + self.nodes[from].extra_network_delay;
        let time = self.draw_time(delay);
        self.network.get_channel(from, to).packets.push_back((time, packet));
        self.schedule_delivery(from, to);
    }

    /// Sends a packet on the link that `from` believes to have, unless that link has been reset.
    pub fn send_on_link(
        &mut self,
        from: usize,
        to: usize,
        create_packet: impl FnOnce(u64) -> Packet,
    ) {
        let own_link = self.nodes[from].running.as_ref().and_then(|running| running.views[to].link);
        if let Some(link) = self.network.get_channel(from, to).link.filter(|&l| Some(l) == own_link)
        {
            self.send_packet(from, to, create_packet(link));
        }
    }

    pub fn connect_nodes(&mut self, first: usize, second: usize) {
        let directions = [(first, second), (second, first)];
        let can_connect = directions.into_iter().all(|(from, to)| {
            let channel = self.network.get_channel(from, to);
            channel.link.is_none() && !channel.is_cut && self.is_active(from)
        });
        if can_connect {
            let link = self.network.allocate_link();
            for (from, to) in directions {
                self.network.get_channel(from, to).link = Some(link);
                self.send_packet(from, to, Packet::Open(link));
            }
        }
    }

    pub fn update_view(
        &mut self,
        observer: usize,
        subject: usize,
        update: impl FnOnce(&mut PeerView),
    ) -> Result<(), Failure> {
        if !self.is_active(observer) {
            return Ok(());
        }
        let view = &mut self.get_running(observer).views[subject];
        let old_view = *view;
        update(view);
        let view = *view;
        if view == old_view {
            return Ok(());
        }
        self.trace(format_args!("node {observer} sees node {subject}: {view:?}"));
        // Every input starts by reporting the views of the replica's peers.
        let witnessed = self.checker.committed.last().filter(|_| self.has_witness);
        let position = witnessed.map(|(entry, _)| entry.get_position()).unwrap_or_default();
        self.apply_input(observer, |consensus, now| {
            consensus.handle_committed_position(now, position)
        })
    }

    pub fn deliver_packet(&mut self, from: usize, to: usize) -> Result<(), Failure> {
        let (now, is_active) = (self.now, self.is_active(to));
        let channel = self.network.get_channel(from, to);
        channel.is_delivery_scheduled = false;
        if channel.is_cut || !is_active {
            return Ok(());
        }
        let packet = channel.packets.pop_front_if(|(time, _)| *time <= now);
        self.schedule_delivery(from, to);
        let own_link = self.get_running(to).views[from].link;
        match packet.map(|(_, packet)| packet) {
            Some(Packet::Open(link)) => {
                let new_view = PeerView { link: Some(link), ..PeerView::default() };
                self.update_view(to, from, |view| *view = new_view)?;
                self.schedule_detection(to, from);
                let claim = self.get_running(to).claimed_term;
                self.send_on_link(to, from, |link| Packet::Claim(link, claim));
                Ok(())
            }
            // A reset can also lose the `Close` of an earlier link.
            Some(Packet::Close(link)) if own_link.is_some_and(|own_link| own_link <= link) => {
                self.update_view(to, from, |view| *view = PeerView::default())
            }
            Some(Packet::Claim(link, term)) if own_link == Some(link) => {
                self.update_view(to, from, |view| view.claimed_term = term)
            }
            Some(Packet::Frame(link, frame)) if own_link == Some(link) => {
                self.update_view(to, from, |view| view.is_suspected = false)?;
                let (_, message) = decode_frame(&frame).expect("a replica sent a valid frame");
                self.trace(format_args!("node {to} receives from node {from}: {message:?}"));
                self.is_in_transition |=
                    matches!(message, Message::ProbeAnswer(_) | Message::CopyChunk(_));
                let (view, from) = (self.get_running(to).views[from], NodeId(from as u16));
                let term_starts = (self.has_witness && matches!(message, Message::ArchiveChunk(_)))
                    .then(|| self.checker.list_term_starts());
                self.apply_input(to, |consensus, now| {
                    consensus.update_peer(now, from, view);
                    term_starts.into_iter().for_each(|starts| consensus.set_term_starts(starts));
                    match decode_group(&frame).and_then(|(_, bytes)| decode_compact(bytes)) {
                        Ok(Some((header, entries))) => consensus.handle_compact(
                            now,
                            from,
                            header,
                            entries.map(Bytes::copy_from_slice),
                        ),
                        _ => consensus.handle_message(now, from, message),
                    }
                })
            }
            _ => Ok(()),
        }
    }
}

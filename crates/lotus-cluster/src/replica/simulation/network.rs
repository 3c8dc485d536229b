//! Simulated links. As with TCP, a link delivers in order and without gaps until it resets, a cut
//! only holds its traffic, and the two ends learn of a reset or of a new link at different times.

use std::collections::VecDeque;

use lotus_runtime::Time;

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

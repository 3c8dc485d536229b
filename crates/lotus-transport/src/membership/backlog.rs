//! Notices a peer whose link has lost most of its bandwidth (`journal/network-congestion.md`).
//!
//! Its bytes keep arriving, so it is never silent. It cannot hand over either, because that waits
//! behind the backlog. So it counts as [late](super::lateness), and its standbys elect a successor.

use crate::{DetectorOptions, LinkSpeed, NodeId, Peers};
use std::time::Duration;

/// The frames must be old at this many consecutive ticks. A stall of either end ages only those of one.
const BACKLOG_TICK_COUNT: u32 = 3;
/// The mean lengths move by these fractions of their error at each tick.
const RECENT_DIVISOR: usize = 4;
const USUAL_DIVISOR: usize = 32;

/// The input of one link, in bytes per tick.
#[derive(Default)]
pub(crate) struct LinkBacklog {
    tick_length: usize,
    recent_length: usize,
    usual_length: usize,
    /// The highest `usual_length` without a backlog.
    proven_length: usize,
    /// The consecutive ticks with a backlog.
    tick_count: u32,
}

impl LinkBacklog {
    #[inline]
    pub fn record_input(&mut self, length: usize) {
        self.tick_length += length;
    }

    fn record_tick(&mut self, input_delay: Duration, is_degraded: bool, options: &DetectorOptions) {
        let length = std::mem::take(&mut self.tick_length);
        let update_mean = |mean: usize, divisor| (mean * (divisor - 1) + length) / divisor;
        self.recent_length = update_mean(self.recent_length, RECENT_DIVISOR);
        self.usual_length = update_mean(self.usual_length, USUAL_DIVISOR);
        let is_delayed = input_delay > options.order_deadline;
        if !is_delayed {
            self.proven_length = self.proven_length.max(self.usual_length);
        }
        // The peer's own judgement also waits behind the backlog.
        let has_collapsed = input_delay > options.failure_timeout + options.order_deadline * 2
            && self.recent_length < self.proven_length / 2;
        let is_backlogged = has_collapsed || (is_delayed && is_degraded);
        self.tick_count = if is_backlogged { self.tick_count.saturating_add(1) } else { 0 };
    }
}

impl Peers {
    pub(super) fn measure_backlog(&self, node: NodeId) {
        let is_degraded = self.get_link_speed(node) == LinkSpeed::Degraded;
        if let Some(link) = &mut self.get_peer(node).borrow_mut().link {
            link.backlog.record_tick(link.input_delay, is_degraded, &self.state.detector);
        }
    }

    /// Returns whether the frames of `node` are old, and neither load nor the local node explains it.
    pub(super) fn is_backlogged(&self, node: NodeId) -> bool {
        self.read_link(node, |link| link.backlog.tick_count) >= Some(BACKLOG_TICK_COUNT)
            && self.get_link_speed(self.get_local_node()) == LinkSpeed::Fast
    }
}

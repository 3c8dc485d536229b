//! Decides when a link needs a heartbeat at every tick, and from when its peer counts as silent.
//!
//! A *request* is a data frame on the main connection, or a probe. An end that has sent and received
//! none for a tick declares itself idle, with the number of requests that it has received. Its peer
//! accepts that only if it has sent no more, so a request and a declaration can cross safely.

use crate::NodeSet;
use lotus_runtime::Time;
use std::time::Duration;

/// An idle end sends a heartbeat once in this many ticks.
pub(super) const IDLE_TICK_COUNT: u32 = 16;

/// A link with this many requests in one tick is busy for the next [`BUSY_TICK_COUNT`] ticks. The
/// probes of a silent link stay below that.
const BUSY_REQUEST_COUNT: u32 = 16;
const BUSY_TICK_COUNT: u32 = 8;

/// The requests and idle declarations of one link. The counts wrap.
#[derive(Default)]
pub(crate) struct LinkActivity {
    sent_count: u32,
    received_count: u32,
    /// Both counts at the previous tick.
    tick_counts: (u32, u32),
    is_idle: bool,
    busy_tick_count: u32,
    /// The peer's accepted idle declaration, and when it was last received.
    peer_declaration: Option<(u32, Time)>,
    /// When the first unanswered request was sent.
    request_time: Option<Time>,
    /// The same for probes only.
    probe_time: Option<Time>,
    /// Whether the other nodes were told that the peer is overdue, since its latest heartbeat.
    pub(super) is_reported: bool,
    /// The `direct_peers` of the latest heartbeat that was sent.
    pub(super) announced_peers: NodeSet,
}

impl LinkActivity {
    #[inline]
    pub fn record_sent_request(&mut self, now: Time) {
        self.sent_count = self.sent_count.wrapping_add(1);
        self.is_idle = false;
        self.request_time.get_or_insert(now);
    }

    pub(super) fn record_sent_probe(&mut self, now: Time) {
        self.record_sent_request(now);
        self.probe_time.get_or_insert(now);
    }

    #[inline]
    pub fn record_received_request(&mut self) {
        self.received_count = self.received_count.wrapping_add(1);
        self.is_idle = false;
    }

    pub(super) fn record_heartbeat(&mut self, idle_after: Option<u32>, now: Time) {
        let is_current = idle_after == Some(self.sent_count);
        // A repeated declaration answers no request that was sent after the first.
        let is_repeated = self.peer_declaration.is_some_and(|(count, _)| idle_after == Some(count));
        self.peer_declaration = idle_after.filter(|_| is_current || is_repeated).zip(Some(now));
        if is_current || !is_repeated {
            (self.request_time, self.probe_time, self.is_reported) = (None, None, false);
        }
    }

    /// Returns the `idle_after` of the next heartbeat.
    pub(super) fn get_idle_declaration(&self) -> Option<u32> {
        self.is_idle.then_some(self.received_count)
    }

    /// Returns whether the peer expects a heartbeat at this tick.
    pub(super) fn handle_tick(&mut self, can_be_idle: bool) -> bool {
        let (was_idle, counts) = (self.is_idle, (self.sent_count, self.received_count));
        let request_count = counts
            .0
            .wrapping_sub(self.tick_counts.0)
            .saturating_add(counts.1.wrapping_sub(self.tick_counts.1));
        self.busy_tick_count = match request_count {
            BUSY_REQUEST_COUNT.. => BUSY_TICK_COUNT,
            _ => self.busy_tick_count.saturating_sub(1),
        };
        self.is_idle = std::mem::replace(&mut self.tick_counts, counts) == counts && can_be_idle;
        !(was_idle && self.is_idle)
    }

    /// Returns the time from which the peer owes a frame within one `heartbeat_interval`.
    pub(super) fn get_silence_start(&self, last_input: Time, heartbeat_interval: Duration) -> Time {
        let Some((_, declaration_time)) = self.peer_declaration else { return last_input };
        if last_input > declaration_time {
            return last_input;
        }
        let idle_end = last_input + heartbeat_interval * (IDLE_TICK_COUNT - 1);
        self.request_time.map_or(idle_end, |time| time.min(idle_end))
    }

    #[inline]
    pub fn is_peer_idle(&self) -> bool {
        self.peer_declaration.is_some()
    }

    pub(super) fn is_busy(&self) -> bool {
        self.busy_tick_count > 0
    }

    pub(super) fn has_unanswered_probe(&self) -> bool {
        self.probe_time.is_some()
    }

    /// Returns when an idle peer was probed, if it has not answered.
    pub(super) fn get_unanswered_probe_time(&self, last_input: Time) -> Option<Time> {
        self.peer_declaration.filter(|&(_, time)| last_input <= time).and(self.probe_time)
    }
}

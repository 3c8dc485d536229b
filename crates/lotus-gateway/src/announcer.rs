//! Sends a gateway's leases to every node: each when it changes, and all of them once per round.
//!
//! It runs on the gateway's own scheduler, so a gateway that stalls renews no lease, whatever the
//! rest of its node does.

use crate::Gateway;
use crate::presence::convert_to_milliseconds;
use lotus_frames::{FrameHeader, Milliseconds, PresenceMessage, ROUND_INTERVAL_MS, send_frame};
use lotus_ledger::encoding::append_encoded;
use lotus_runtime::{Context, Outcome, Process};
use lotus_types::SessionId;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

/// The longest that a login or a close waits to be announced.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const SLICE_LENGTH: usize = 256;
const SLICE_INTERVAL: Duration = Duration::from_micros(500);
/// After this long between two activations, a client may have closed its connection because of the
/// stall, and may still do so for as long again.
const LONG_STALL_MS: Milliseconds = 1000;
/// The first cluster version with [`PresenceMessage::WaitingLogins`].
const WAITING_LOGIN_VERSION: u16 = 5;

pub(super) struct Announcer {
    gateway: Rc<Gateway>,
    next_round_time: Milliseconds,
    /// The next session to announce, while a round lasts.
    round_cursor: Option<SessionId>,
    responsive_since: Milliseconds,
    last_poll_time: Milliseconds,
}

impl Announcer {
    pub fn new(gateway: Rc<Gateway>) -> Self {
        let now = convert_to_milliseconds(gateway.system.get_time());
        Self {
            gateway,
            next_round_time: 0,
            round_cursor: None,
            responsive_since: now,
            last_poll_time: now,
        }
    }

    /// Repeats the announcements that the link may have lost.
    pub fn handle_link_change(&mut self) {
        self.next_round_time = 0;
    }

    /// Sends one slice of the leases, and returns whether more may remain.
    fn announce_leases(&mut self, now: Milliseconds, is_enabled: bool) -> bool {
        if self.round_cursor.is_none() && now >= self.next_round_time {
            self.round_cursor = Some(SessionId(0));
            self.next_round_time = now + Milliseconds::from(ROUND_INTERVAL_MS);
        }
        let announcements = &self.gateway.announcements;
        let mut leases = announcements.take_changes(SLICE_LENGTH);
        let capacity = SLICE_LENGTH - leases.len();
        if !is_enabled {
            return capacity == 0;
        }
        self.round_cursor = (self.round_cursor)
            .and_then(|session| announcements.renew_leases(session, capacity, now, &mut leases));
        let has_more = leases.len() == SLICE_LENGTH;
        if !leases.is_empty() {
            leases.iter_mut().for_each(|(_, lease)| *lease = lease.shift_time(-now));
            self.broadcast_message(&PresenceMessage::Leases(leases));
        }
        has_more
    }

    /// Sends one slice of the logins that wait for an attach, and returns whether more may remain.
    fn announce_waiting_logins(&self, now: Milliseconds, is_enabled: bool) -> bool {
        let Gateway { announcements, peers, .. } = &*self.gateway;
        let (logins, has_more) = announcements.waiting_logins.take_due_logins(now, SLICE_LENGTH);
        if is_enabled && !logins.is_empty() && peers.get_cluster_version() >= WAITING_LOGIN_VERSION
        {
            self.broadcast_message(&PresenceMessage::WaitingLogins(logins));
        }
        has_more
    }

    fn broadcast_message(&self, message: &PresenceMessage) {
        let (peers, mut body) = (&self.gateway.peers, Vec::new());
        append_encoded(&mut body, message);
        for node in peers.get_placement().iterate_nodes() {
            send_frame(peers, node, FrameHeader::Presence, |frame| frame.extend(&body));
        }
    }
}

impl Process for Announcer {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_timer(context)
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        let now = convert_to_milliseconds(context.get_time());
        if now - std::mem::replace(&mut self.last_poll_time, now) >= LONG_STALL_MS {
            self.responsive_since = now + LONG_STALL_MS;
        }
        let announcements = &self.gateway.announcements;
        announcements.set_responsive_interval(now, self.responsive_since, now + LONG_STALL_MS);
        let is_enabled = self.gateway.reference.get_protection().cancel_on_disconnect;
        let has_more =
            self.announce_leases(now, is_enabled) | self.announce_waiting_logins(now, is_enabled);
        let delay = match (has_more, is_enabled) {
            (true, _) => SLICE_INTERVAL,
            (false, true) => POLL_INTERVAL,
            (false, false) => Duration::from_millis(ROUND_INTERVAL_MS.into()),
        };
        context.set_timer(context.get_time() + delay);
        Ok(())
    }
}

//! Sends the sessions to other gateways, and tells them which there are.
//!
//! A gateway that cannot serve logs every session out at once. One that drains or stops loses no
//! request: it asks each session to move and serves it meanwhile. A client that cannot be asked, or
//! does not comply, is logged out at a moment when it has every outcome. A minority that can serve
//! logs each session out once, in case the other nodes are only cut off.

use super::Gateway;
use super::member::Member;
use lotus_access::{AddressBook, Logout};
use lotus_protocol::{LogoutReason, MOVE_ALL_SESSIONS, ServerMessage};
use lotus_runtime::{Context, Outcome, Process, Time};
use lotus_transport::NodeState;
use lotus_types::SessionId;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

/// A planned move starts a batch of sessions this often. The batches are as small as finishing in
/// `BATCH_COUNT` of them allows, up to a rate of logins that the other gateways absorb.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);
const BATCH_COUNT: usize = 4000;
const MAX_BATCH_LENGTH: usize = 32;
/// Sessions that get a changed `GatewayList` in one `BATCH_INTERVAL`.
const LISTING_BATCH_LENGTH: usize = 2;
/// Times from the start of a session's move. At the first its orders are refused, so that its
/// requests in flight end. At the second it is logged out regardless.
const CLOSING_DELAY: Duration = Duration::from_millis(250);
const LOGOUT_DELAY: Duration = Duration::from_millis(500);

/// How far a session's planned move has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MovePhase {
    Staying,
    Requested,
    Closing,
}

/// The process that moves the sessions.
pub(super) struct Mover {
    gateway: Rc<Gateway>,
    unstarted_sessions: Vec<SessionId>,
    batch_length: usize,
    /// Each with the start of its move. They are checked in rotation.
    moving_sessions: VecDeque<(SessionId, Time)>,
    next_batch_time: Time,
    /// The start of the node's minority whose sessions have been listed for a logout.
    minority_start_time: Option<Time>,
    /// The sessions that may lack the `GatewayList` with `listing_revision`.
    unnotified_sessions: Vec<SessionId>,
    listing_revision: u32,
    next_listing_time: Time,
}

impl Mover {
    pub fn new(gateway: Rc<Gateway>) -> Self {
        let (unstarted_sessions, batch_length, moving_sessions) = Default::default();
        Self {
            gateway,
            unstarted_sessions,
            batch_length,
            moving_sessions,
            next_batch_time: Time::ZERO,
            minority_start_time: None,
            unnotified_sessions: Vec::new(),
            listing_revision: 0,
            next_listing_time: Time::ZERO,
        }
    }

    /// Runs `function` in the session's process. Returns whether the session is still logged in.
    fn call_member(
        &self,
        session: SessionId,
        function: impl FnOnce(&mut Member) -> Result<(), Logout>,
    ) -> bool {
        let mut is_logged_in = false;
        self.gateway.call_member(session, |member| function(member).map(|()| is_logged_in = true));
        is_logged_in
    }

    fn distribute_listing(&mut self, context: &mut Context<Self>) {
        let (now, mut listing) = (context.get_time(), self.gateway.listing.borrow_mut());
        listing.refresh_message(&self.gateway);
        if std::mem::replace(&mut self.listing_revision, listing.revision) != listing.revision {
            self.unnotified_sessions = self.gateway.directory.borrow().keys().copied().collect();
        }
        drop(listing);
        if now >= self.next_listing_time {
            self.next_listing_time = now + BATCH_INTERVAL;
            let start_index = self.unnotified_sessions.len().saturating_sub(LISTING_BATCH_LENGTH);
            for session in self.unnotified_sessions.split_off(start_index) {
                self.call_member(session, |member| {
                    member.update_gateway_list();
                    Ok(())
                });
            }
        }
        if !self.unnotified_sessions.is_empty() {
            context.set_timer(self.next_listing_time);
        }
    }

    fn log_out_batch(&mut self) {
        for _ in 0..MAX_BATCH_LENGTH {
            let moving_session = self.moving_sessions.pop_front().map(|(session, _)| session);
            let Some(session) = moving_session.or_else(|| self.unstarted_sessions.pop()) else {
                break;
            };
            self.call_member(session, |member| {
                member.update_gateway_list();
                Err(Logout::with_value(LogoutReason::Move, MOVE_ALL_SESSIONS))
            });
        }
    }

    fn move_batch(&mut self, now: Time) {
        let start_index = self.unstarted_sessions.len().saturating_sub(self.batch_length);
        for session in self.unstarted_sessions.split_off(start_index) {
            if self.call_member(session, Member::start_move) {
                self.moving_sessions.push_back((session, now));
            }
        }
        for _ in 0..self.moving_sessions.len().min(2 * MAX_BATCH_LENGTH) {
            if let Some((session, start_time)) = self.moving_sessions.pop_front()
                && self.call_member(session, |member| member.continue_move(start_time))
                && now < start_time + LOGOUT_DELAY
            {
                self.moving_sessions.push_back((session, start_time));
            }
        }
    }
}

impl Process for Mover {
    type Message = Infallible;

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        self.distribute_listing(context);
        let (peers, now) = (&self.gateway.peers, context.get_time());
        let start_time = peers.get_minority_start_time();
        let is_in_minority = start_time.is_some();
        let has_changed =
            std::mem::replace(&mut self.minority_start_time, start_time) != start_time;
        let is_idle = self.unstarted_sessions.is_empty() && self.moving_sessions.is_empty();
        let should_move = self.gateway.should_move_clients();
        if (should_move && is_idle) || (is_in_minority && has_changed) {
            self.unstarted_sessions = self.gateway.directory.borrow().keys().copied().collect();
            self.batch_length =
                self.unstarted_sessions.len().div_ceil(BATCH_COUNT).min(MAX_BATCH_LENGTH);
        } else if !should_move && !is_in_minority {
            self.unstarted_sessions.clear();
        }
        if self.unstarted_sessions.is_empty() && self.moving_sessions.is_empty() {
            return Ok(());
        }
        if is_in_minority || peers.has_faster_gateway() || self.gateway.is_redirecting() {
            self.next_batch_time = now;
            self.log_out_batch();
        } else if now >= self.next_batch_time {
            self.next_batch_time = now + BATCH_INTERVAL;
            self.move_batch(now);
        }
        context.set_timer(self.next_batch_time);
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }
}

/// The current `GatewayList`.
pub(super) struct GatewayListing {
    address_book: AddressBook,
    layout_version: Option<u64>,
    /// See [`Gateway::set_redirection`].
    redirection: Option<Vec<SocketAddr>>,
    message: ServerMessage,
    /// Counts the changes of `message`.
    revision: u32,
}

impl GatewayListing {
    pub fn new(address_book: AddressBook) -> Self {
        let message = ServerMessage::GatewayList { addresses: Vec::new() };
        Self { address_book, layout_version: None, redirection: None, message, revision: 0 }
    }

    fn refresh_message(&mut self, gateway: &Gateway) {
        let layout = gateway.reference.control.get_layout();
        if self.layout_version.replace(layout.version) == Some(layout.version) {
            return;
        }
        let addresses = (layout.placement.iterate_nodes())
            .filter(|&node| layout.placement.get_node_state(node) == NodeState::Active)
            .filter_map(|node| self.address_book.get_addresses(&layout, node).order_address);
        let other_addresses = self.redirection.clone().filter(|addresses| !addresses.is_empty());
        let addresses = other_addresses.unwrap_or_else(|| addresses.collect());
        let message = ServerMessage::GatewayList { addresses };
        self.revision += u32::from(message != self.message);
        self.message = message;
    }
}

impl Gateway {
    /// With `Some`, logs out every session and accepts no login, because this site must not trade.
    /// The sessions get those addresses as their `GatewayList`, if there are any.
    pub fn set_redirection(&self, redirection: Option<Vec<SocketAddr>>) {
        let mut listing = self.listing.borrow_mut();
        if listing.redirection != redirection {
            (listing.redirection, listing.layout_version) = (redirection, None);
            self.mover.wake();
        }
    }

    /// Returns whether the last [`set_redirection`](Self::set_redirection) has closed the gateway.
    pub fn is_redirecting(&self) -> bool {
        self.listing.borrow().redirection.is_some()
    }

    pub(super) fn should_move_clients(&self) -> bool {
        self.peers.should_move_clients() || self.is_redirecting()
    }

    /// Returns whether a session that moves here could trade in every partition at once.
    pub(super) fn is_ready_for_sessions(&self) -> bool {
        !self.should_move_clients()
            && self.reference.logins.has_caught_up()
            && self.get_open_route_count() == usize::from(self.get_partition_count())
    }
}

impl Member {
    /// Sends the `GatewayList`, unless the client has the current one or cannot decode it.
    pub fn update_gateway_list(&mut self) {
        let Some(sent_revision) = self.listing_revision else { return };
        let gateway = self.gateway.clone();
        let mut listing = gateway.listing.borrow_mut();
        listing.refresh_message(&gateway);
        if sent_revision != listing.revision {
            self.listing_revision = Some(listing.revision);
            self.send(&listing.message);
        }
    }

    fn start_move(&mut self) -> Result<(), Logout> {
        self.move_phase = MovePhase::Requested;
        if self.listing_revision.is_some() {
            self.update_gateway_list();
            self.send(&ServerMessage::MoveRequest);
        }
        self.continue_move(self.get_time())
    }

    fn continue_move(&mut self, start_time: Time) -> Result<(), Logout> {
        let now = self.get_time();
        // The session has logged in again, so the gateway is no longer draining.
        if self.move_phase == MovePhase::Staying {
            return Ok(());
        } else if now >= start_time + CLOSING_DELAY {
            self.move_phase = MovePhase::Closing;
        }
        let may_move_itself =
            self.listing_revision.is_some() && self.move_phase == MovePhase::Requested;
        let is_settled =
            !self.has_requests_in_flight() && self.connection.socket.get_input_length() == 0;
        match (is_settled && !may_move_itself) || now >= start_time + LOGOUT_DELAY {
            true => Err(LogoutReason::Move.into()),
            false => Ok(()),
        }
    }

    fn has_requests_in_flight(&self) -> bool {
        self.attachments.iter().any(|attachment| !attachment.queue.in_flight.is_empty())
    }
}

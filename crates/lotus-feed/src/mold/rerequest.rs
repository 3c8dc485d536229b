//! Answers each permitted re-request with one packet.
//!
//! A request that cannot be answered is dropped. The receiver repeats it, here or at another replica.

use super::line::{build_packet, encode_session_end};
use super::rate_limit::RateLimit;
use super::{Endpoint, MoldOptions};
use crate::FeedServer;
use crate::cursor::{Cursor, Wait};
use ipnet::IpNet;
use lotus_itch::mold::{Header, encode_truncation};
use lotus_itch::{Content, SessionName};
use lotus_runtime::Time;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

const MAX_RECOVERY_COUNT: usize = 64;
/// Recomputed messages are dropped this long after they were last used.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(2);

/// One receiver's requests for one session. It is kept only if they needed a task.
struct Recovery {
    cursor: Cursor,
    /// The latest request, until it is answered.
    request: Option<Header>,
    expiry_time: Time,
}

impl Recovery {
    fn answer_request(
        &mut self,
        source: SocketAddr,
        may_request_history: bool,
        endpoint: &mut Endpoint,
        now: Time,
    ) {
        let Some(request) = self.request else { return };
        if self.cursor.is_discarded(request.session.day, request.sequence)
            && self.cursor.channel.is_current()
        {
            endpoint.socket.send_to(&encode_truncation(request.session), source);
            self.request = None;
            return;
        }
        let Some(session) = self.cursor.find_session(request.session.day) else { return };
        self.expiry_time = now + RECOVERY_TIMEOUT;
        let position = session.convert_to_position(request.sequence);
        self.cursor.position = position;
        let end_position = position.saturating_add(request.count.into());
        let wait = build_packet(&mut endpoint.buffer, &mut self.cursor, &session, end_position);
        if self.cursor.position > position {
            endpoint.socket.send_to(&endpoint.buffer, source);
        } else if position >= session.positions.end {
            endpoint.socket.send_to(&encode_session_end(&session), source);
        } else {
            if wait == Wait::History && may_request_history {
                self.cursor.request_history(None);
            }
            if self.cursor.has_task() {
                return;
            }
        }
        self.request = None;
    }
}

pub(super) struct RerequestServer {
    permitted_sources: Vec<IpNet>,
    rate_limit: RateLimit,
    recoveries: BTreeMap<(SocketAddr, SessionName), Recovery>,
}

impl RerequestServer {
    pub fn new(options: &MoldOptions) -> Self {
        Self {
            permitted_sources: options.rerequest_sources.clone(),
            rate_limit: RateLimit::new(options.rerequest_rate),
            recoveries: BTreeMap::new(),
        }
    }

    /// Decodes a request from a permitted source that is within its rate.
    pub fn admit_request(
        &mut self,
        source: SocketAddr,
        datagram: &[u8],
        now: Time,
    ) -> Option<Header> {
        self.permitted_sources.iter().find(|network| network.contains(&source.ip()))?;
        let request = Header::decode_request(datagram).ok()?;
        // Only a downstream packet has no count, and snapshots have no datagrams.
        let is_valid = request.count > 0 && request.session.content != Content::Glimpse;
        (is_valid && self.rate_limit.admit_request(source.ip(), now)).then_some(request)
    }

    pub fn handle_request(
        &mut self,
        source: SocketAddr,
        request: Header,
        server: &Rc<FeedServer>,
        endpoint: &mut Endpoint,
        now: Time,
    ) {
        let key = (source, request.session);
        let Some(channel) = server.find_channel(request.session.partition) else { return };
        let previous = self.recoveries.remove(&key).map(|recovery| recovery.cursor);
        let content = request.session.content;
        let create_cursor = || Cursor::new(server, channel, content.into(), endpoint.waker.clone());
        let cursor = previous.unwrap_or_else(create_cursor);
        let mut recovery = Recovery { cursor, request: Some(request), expiry_time: now };
        let may_request_history = self.recoveries.len() < MAX_RECOVERY_COUNT;
        recovery.answer_request(source, may_request_history, endpoint, now);
        if recovery.cursor.has_task() {
            self.recoveries.insert(key, recovery);
        }
    }

    /// Answers the requests whose tasks have finished.
    pub fn poll_tasks(&mut self, endpoint: &mut Endpoint, now: Time) {
        for (&(source, _), recovery) in &mut self.recoveries {
            recovery.answer_request(source, false, endpoint, now);
        }
        self.recoveries
            .retain(|_, recovery| recovery.cursor.is_awaiting_task() || now < recovery.expiry_time);
    }
}

//! Answers each permitted re-request with one packet.
//!
//! A request that cannot be answered now is dropped. The receiver repeats it, here or at another replica.

use super::line::{build_packet, encode_session_end};
use super::rate_limit::RateLimit;
use super::{Endpoint, MoldOptions};
use crate::FeedServer;
use crate::cursor::{Cursor, Wait};
use crate::history::Account;
use ipnet::IpNet;
use lotus_itch::mold::{Header, encode_expiry, encode_truncation};
use lotus_itch::{Content, SessionName};
use lotus_runtime::Time;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

/// A further request is dropped, unless its messages are in memory or in a finished task.
const MAX_WAITING_COUNT: usize = 1024;
/// After this time a request starts no further task.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// One receiver's latest request for one session.
struct Request {
    cursor: Cursor,
    header: Header,
    expiry_time: Time,
}

impl Request {
    /// Answers the request if that is possible. Returns whether it awaits a task instead.
    fn poll_answer(&mut self, source: SocketAddr, endpoint: &mut Endpoint, now: Time) -> bool {
        let Self { cursor, header, .. } = self;
        if cursor.is_discarded(header.session.day, header.sequence) && cursor.channel.is_current() {
            endpoint.socket.send_to(&encode_truncation(header.session), source);
            return false;
        }
        let Some(session) = cursor.find_session(header.session.day) else { return false };
        let position = session.convert_to_position(header.sequence);
        cursor.position = position;
        let end_position = position.saturating_add(header.count.into());
        let mut wait = build_packet(&mut endpoint.buffer, cursor, &session, end_position);
        if wait == Wait::History && cursor.position == position && now < self.expiry_time {
            cursor.request_history(Account::Rerequests);
            // The task may be a finished one.
            wait = build_packet(&mut endpoint.buffer, cursor, &session, end_position);
        }
        if cursor.position > position {
            endpoint.socket.send_to(&endpoint.buffer, source);
        } else if position >= session.positions.end {
            endpoint.socket.send_to(&encode_session_end(&session), source);
        } else if wait == Wait::Expired {
            endpoint.socket.send_to(&encode_expiry(header.session, header.sequence), source);
        } else {
            return cursor.is_awaiting_task();
        }
        false
    }
}

pub(super) struct RerequestServer {
    permitted_sources: Vec<IpNet>,
    rate_limit: RateLimit,
    waiting_requests: BTreeMap<(SocketAddr, SessionName), Request>,
}

impl RerequestServer {
    pub fn new(options: &MoldOptions) -> Self {
        Self {
            permitted_sources: options.rerequest_sources.clone(),
            rate_limit: RateLimit::new(options.rerequest_rate),
            waiting_requests: BTreeMap::new(),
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
        let previous = self.waiting_requests.remove(&key).map(|waiting| waiting.cursor);
        let content = request.session.content;
        let create_cursor = || Cursor::new(server, channel, content.into(), endpoint.waker.clone());
        let cursor = previous.unwrap_or_else(create_cursor);
        let mut request = Request { cursor, header: request, expiry_time: now + REQUEST_TIMEOUT };
        if request.poll_answer(source, endpoint, now)
            && self.waiting_requests.len() < MAX_WAITING_COUNT
        {
            self.waiting_requests.insert(key, request);
        }
    }

    /// Answers the requests whose tasks have finished.
    pub fn poll_tasks(&mut self, endpoint: &mut Endpoint, now: Time) {
        self.waiting_requests.retain(|&(source, _), request| {
            request.cursor.is_awaiting_task() || request.poll_answer(source, endpoint, now)
        });
    }
}

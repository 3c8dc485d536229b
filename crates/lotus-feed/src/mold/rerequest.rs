//! Answers each permitted re-request with one packet.
//!
//! A request that cannot be answered is dropped. The receiver repeats it, here or at another replica.

use super::line::{build_packet, encode_session_end};
use super::rate_limit::RateLimit;
use super::{Endpoint, MoldOptions};
use crate::cursor::{Cursor, Wait};
use ipnet::IpNet;
use lotus_itch::mold::{Header, encode_truncation};
use lotus_itch::{Content, SessionName};
use lotus_partition::Partition;
use lotus_runtime::{Outcome, Time};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

/// A job recomputes this many messages, because their receiver will ask for the next ones too.
const MESSAGES_PER_JOB: u64 = 16_384;
const MAX_JOB_COUNT: usize = 2;
const MAX_RECOVERY_COUNT: usize = 64;
/// Recomputed messages are dropped this long after they were last used.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(2);

/// One receiver's requests for one session. It is kept only if they needed a job.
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
        may_start_job: bool,
        endpoint: &mut Endpoint,
        now: Time,
    ) -> Outcome {
        let Some(request) = self.request else { return Ok(()) };
        if self.cursor.is_discarded(request.session.day, request.sequence)
            && self.cursor.partition.is_current()
        {
            endpoint.socket.send_to(&encode_truncation(request.session), source);
            self.request = None;
            return Ok(());
        }
        let Some(session) = self.cursor.open_session(request.session.day) else { return Ok(()) };
        self.expiry_time = now + RECOVERY_TIMEOUT;
        let position = session.convert_to_position(request.sequence);
        self.cursor.position = position;
        let end_position = position.saturating_add(request.count.into());
        let wait = build_packet(&mut endpoint.buffer, &mut self.cursor, &session, end_position)?;
        if self.cursor.position > position {
            endpoint.socket.send_to(&endpoint.buffer, source);
        } else if position >= session.positions.end {
            endpoint.socket.send_to(&encode_session_end(&session), source);
        } else {
            if wait == Wait::History && may_start_job {
                self.cursor.start_job(position + MESSAGES_PER_JOB, endpoint.waker.clone());
            }
            if self.cursor.has_job() {
                return Ok(());
            }
        }
        self.request = None;
        Ok(())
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
        partition: &Rc<Partition>,
        endpoint: &mut Endpoint,
        now: Time,
    ) -> Outcome {
        let key = (source, request.session);
        let previous = (self.recoveries.remove(&key).map(|recovery| recovery.cursor))
            .filter(|cursor| Rc::ptr_eq(&cursor.partition, partition));
        let create_cursor = || Cursor::new(partition.clone(), request.session.content.into());
        let cursor = previous.unwrap_or_else(create_cursor);
        let mut recovery = Recovery { cursor, request: Some(request), expiry_time: now };
        let job_count = self.recoveries.values().filter(|other| other.cursor.has_job()).count();
        let may_start_job = job_count < MAX_JOB_COUNT && self.recoveries.len() < MAX_RECOVERY_COUNT;
        recovery.answer_request(source, may_start_job, endpoint, now)?;
        if recovery.cursor.has_job() || recovery.cursor.has_recomputed_messages() {
            self.recoveries.insert(key, recovery);
        }
        Ok(())
    }

    /// Answers the requests whose jobs have finished.
    pub fn poll_jobs(&mut self, endpoint: &mut Endpoint, now: Time) -> Outcome {
        for (&(source, _), recovery) in &mut self.recoveries {
            recovery.cursor.poll_job()?;
            recovery.answer_request(source, false, endpoint, now)?;
        }
        self.recoveries
            .retain(|_, recovery| recovery.cursor.has_job() || now < recovery.expiry_time);
        Ok(())
    }
}

//! What a session keeps between connections, and how it advances. `journal/fix-recovery.md` has the
//! reasons.

use super::request_bounds::{
    MAX_MEMBER_SKEW, RequestBounds, SkippedReports, convert_to_microseconds,
};
use super::{Logon, legacy_checkpoint};
use crate::{Disconnect, MILLISECOND, SECOND};
use lotus_types::{Fork, PartitionId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const DAY: u64 = 24 * 60 * 60 * SECOND;
/// Starts an encoded checkpoint. Earlier formats start with `next_outbound`, which is never 0.
const FORMAT_PREFIX: [u8; 2] = [0, 4];
/// A checkpoint reserves this many outbound numbers, so they jump by at most this after a failure.
pub(super) const RESERVED_NUMBER_COUNT: u32 = 100_000;
/// A confirmation starts this long after the first message that it will cover.
const CONFIRMATION_DELAY: u64 = SECOND;
/// Spaces a gateway's timed confirmations, each of which costs three journaled commands.
const CONFIRMATION_SPACING: u64 = 10 * MILLISECOND;
/// This many requests and reports start a confirmation at once.
const MAX_UNCONFIRMED_COUNT: u32 = 4096;
/// An unanswered `TestRequest` is repeated after this long.
const TEST_REQUEST_INTERVAL: u64 = 5 * SECOND;

/// What a session's last connection has stored. The default precedes its first connection.
#[derive(Clone, Copy, Default)]
pub struct StoredState<'a> {
    /// The encoded checkpoint.
    pub checkpoint: &'a [u8],
    /// [`Logon::epoch`] of that connection.
    pub login_epoch: u64,
}

/// A point from which a session can resume.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Position {
    /// The member has the response to every request below this number.
    pub inbound_number: u32,
    /// The member has processed every message below this number.
    pub outbound_number: u32,
    /// The member has processed the reports up to these, indexed by partition.
    pub report_numbers: Vec<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Checkpoint {
    /// No connection has sent a message with this number or a higher one.
    pub next_outbound: u32,
    /// The UTC day, counted from 1970, on which the numbers started at 1.
    pub start_day: u64,
    /// The report numbers at that time.
    pub start_report_numbers: Vec<u64>,
    pub confirmed: Position,
    /// The `SendingTime`, in microseconds, of the `Logon` that restarted the numbers, or 0.
    pub restart_time: u64,
    /// The highest login epoch that is known to have held the session, in any protocol.
    pub highest_login_epoch: u64,
    /// The `MsgSeqNum` of the previous `Logon`, or 0 if it had `ResetSeqNumFlag` or precedes a restart.
    pub logon_number: u32,
    /// The highest `MsgSeqNum` of a `Logon`. A restart clears it only if its `SendingTime` is above
    /// that of any `Logon` that the previous one can have overtaken.
    pub highest_logon_number: u32,
    /// Covers every request with a report within the confirmed `report_numbers`, and every dropped copy.
    pub omitted_requests: RequestBounds,
    pub skipped_reports: SkippedReports,
    /// The forks with a generation id that the session has passed, oldest first. If the
    /// latest generation is lost, they say where its history leaves the surviving one.
    pub forks: BTreeMap<PartitionId, Vec<Fork>>,
    /// Whether the session may have sent a replace. Only that connection knows what its `ClOrdID` stands for.
    pub has_replaces: bool,
}

impl Logon {
    /// Returns the UTC day, counted from 1970. An engine restarts its numbers by its own clock.
    pub(super) fn get_day(&self) -> u64 {
        self.sending_time.0 / DAY
    }
}

impl Checkpoint {
    /// Returns the state from which `logon` resumes.
    pub fn decode(
        StoredState { checkpoint: bytes, login_epoch }: StoredState,
        logon: &Logon,
        partition_count: u16,
    ) -> Result<Self, Disconnect> {
        let today = logon.get_day();
        let checkpoint = match bytes.strip_prefix(&FORMAT_PREFIX) {
            Some(fields) => postcard::from_bytes(fields),
            None if bytes.is_empty() => Ok(Self::new(today, vec![0; partition_count.into()])),
            None => legacy_checkpoint::decode_checkpoint(bytes, logon.read_time),
        };
        let checkpoint: Self = checkpoint
            .map_err(|error| Disconnect::Violation(format!("unreadable checkpoint: {error}")))?;
        // Engines start each day at 1 without saying so, and failed attempts use the first numbers.
        let is_first_of_day = login_epoch / (DAY / 1000) < today;
        let is_restart = logon.is_reset
            || (logon.number == 1 && checkpoint.start_day < today)
            || (logon.number < checkpoint.confirmed.inbound_number && is_first_of_day);
        if !is_restart {
            return Ok(checkpoint);
        }
        let restart_time = convert_to_microseconds(logon.sending_time);
        let sending_time =
            checkpoint.omitted_requests.sending_time.max(restart_time.saturating_sub(1));
        let mut restarted = Self {
            restart_time,
            highest_login_epoch: checkpoint.highest_login_epoch,
            omitted_requests: RequestBounds { number: 0, sending_time },
            skipped_reports: checkpoint.skipped_reports,
            forks: checkpoint.forks,
            has_replaces: checkpoint.has_replaces,
            ..Self::new(today, checkpoint.confirmed.report_numbers)
        };
        restarted.skipped_reports.drop_ranges_before(restart_time);
        if logon.epoch.saturating_sub(login_epoch) <= (MAX_MEMBER_SKEW + SECOND) / 1000 {
            restarted.highest_logon_number = checkpoint.highest_logon_number;
        }
        Ok(restarted)
    }

    pub fn encode(&self) -> Option<Vec<u8>> {
        postcard::to_stdvec(&(FORMAT_PREFIX, self)).ok()
    }

    /// Withdraws every confirmation of messages and reports. The requests stay answered.
    pub fn rewind_to_start(&mut self) {
        self.confirmed.outbound_number = 1;
        self.confirmed.report_numbers.clone_from(&self.start_report_numbers);
    }

    /// Starts both directions at 1, with the reports after `report_numbers` still to be sent.
    pub fn new(start_day: u64, report_numbers: Vec<u64>) -> Self {
        Self {
            next_outbound: 1,
            restart_time: 0,
            highest_login_epoch: 0,
            logon_number: 0,
            highest_logon_number: 0,
            omitted_requests: RequestBounds::default(),
            skipped_reports: SkippedReports::default(),
            forks: BTreeMap::new(),
            has_replaces: false,
            start_day,
            start_report_numbers: report_numbers.clone(),
            confirmed: Position { inbound_number: 1, outbound_number: 1, report_numbers },
        }
    }
}

/// The progress towards the next confirmed position: note the current one, wait until every earlier
/// request is answered, send a `TestRequest`, and wait for its `Heartbeat`.
#[derive(Debug, Default)]
pub(super) struct Confirmation {
    /// Requests and reports since the position was last noted.
    unconfirmed_count: u32,
    start_time: Option<u64>,
    /// Its `outbound_number` is that of its first `TestRequest`, or 0 before there is one.
    pub candidate: Option<Position>,
    test_request_time: u64,
    /// Covers the request of every report that the connection has sent or skipped.
    pub reported_requests: RequestBounds,
    /// `reported_requests` when `candidate` was noted.
    pub candidate_requests: RequestBounds,
}

impl Confirmation {
    pub fn count_message(&mut self) {
        self.unconfirmed_count = self.unconfirmed_count.saturating_add(1);
    }

    /// Discards the noted position, so that a later one is noted.
    pub fn restart(&mut self) {
        self.candidate = None;
        self.count_message();
    }

    pub fn is_complete(&self) -> bool {
        self.unconfirmed_count == 0 && self.candidate.is_none()
    }

    /// Returns when to note a position. `next_slot` is shared by the sessions of a gateway.
    pub fn get_start_time(&mut self, now: u64, next_slot: &mut u64) -> Option<u64> {
        match self.unconfirmed_count {
            _ if self.candidate.is_some() => None,
            0 => None,
            MAX_UNCONFIRMED_COUNT.. => Some(now),
            _ => Some(*self.start_time.get_or_insert_with(|| {
                *next_slot = (*next_slot + CONFIRMATION_SPACING).max(now + CONFIRMATION_DELAY);
                *next_slot
            })),
        }
    }

    pub fn start(&mut self, now: u64, inbound_number: u32, report_numbers: Vec<u64>) {
        self.candidate = Some(Position { inbound_number, outbound_number: 0, report_numbers });
        self.candidate_requests = self.reported_requests;
        // An unused slot is kept, so that a session never holds two.
        self.start_time.take_if(|start_time| *start_time <= now);
        (self.unconfirmed_count, self.test_request_time) = (0, 0);
    }

    /// Calls `send` if a `TestRequest`, which would be message `next_outbound`, is due. Returns when
    /// the next one is.
    pub fn poll_test_request(
        &mut self,
        now: u64,
        next_outbound: u32,
        send: impl FnOnce(u32),
    ) -> u64 {
        if let Some(candidate) = self.candidate.as_mut().filter(|_| now >= self.test_request_time) {
            if candidate.outbound_number == 0 {
                candidate.outbound_number = next_outbound;
            }
            send(candidate.outbound_number);
            self.test_request_time = now + TEST_REQUEST_INTERVAL;
        }
        self.test_request_time
    }

    /// Makes the `TestRequest` due again, because a gap fill may have covered it.
    pub fn repeat_test_request(&mut self) {
        self.test_request_time = 0;
    }
}

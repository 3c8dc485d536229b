//! What a session keeps between connections, and how it advances. `journal/fix-recovery.md` has the
//! reasons.

use super::Logon;
use crate::{Disconnect, MILLISECOND, SECOND};
use lotus_types::Timestamp;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

const DAY: u64 = 24 * 60 * 60 * SECOND;
/// The most by which two accepted clocks of a member differ.
const MAX_MEMBER_SKEW: u64 = 240 * SECOND;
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
    /// The member has the response to every request below this number. No request from this number
    /// on has a report within `report_numbers`, unless [`Epochs::may_omit_report`].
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
    #[serde(skip)]
    pub epochs: Epochs,
}

/// Follows the other fields of a stored checkpoint since format 3.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Epochs {
    /// That of the `Logon` which started the numbers, or else of the first one in format 3.
    pub start: Option<u64>,
    /// The highest login epoch that is known to have held the session, in any protocol.
    pub highest_login: u64,
    /// A request with an earlier `SendingTime`, in nanoseconds, may precede the last restart of the
    /// numbers. Its report can then be missing from the replay, so it is never refused.
    pub restart_time: u64,
    /// The highest `SendingTime` of a confirmed request.
    pub confirmed_request_time: u64,
    pub foreign_requests: Option<ForeignRequests>,
}

/// Bounds the requests whose reports a connection has replayed although its `Logon` had no higher
/// number, as that of a standby or a restart can. Its confirmation removes those reports from later
/// replays, while the engine that sent the requests can still resend them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ForeignRequests {
    first_number: u32,
    last_number: u32,
    /// None has a later `SendingTime`, in nanoseconds.
    max_sending_time: u64,
}

impl Epochs {
    /// Adds the requests in `numbers`, which had arrived by the venue's `time`.
    pub fn add_foreign_requests(&mut self, numbers: RangeInclusive<u32>, time: Timestamp) {
        let ((first_number, last_number), max_sending_time) =
            (numbers.into_inner(), time.0 + MAX_MEMBER_SKEW);
        let added = ForeignRequests { first_number, last_number, max_sending_time };
        let known = self.foreign_requests.get_or_insert(added);
        known.first_number = known.first_number.min(first_number);
        known.last_number = known.last_number.max(last_number);
        known.max_sending_time = known.max_sending_time.max(max_sending_time);
    }

    /// Returns whether the replay may lack the report of the request `number`, which was first sent
    /// at `sending_time`.
    pub fn may_omit_report(&self, number: u32, Timestamp(sending_time): Timestamp) -> bool {
        sending_time < self.restart_time
            || self.foreign_requests.is_some_and(|requests| {
                (requests.first_number..=requests.last_number).contains(&number)
                    && sending_time <= requests.max_sending_time
            })
    }
}

impl Checkpoint {
    /// Returns the state from which `logon` resumes.
    pub fn decode(
        StoredState { checkpoint: bytes, login_epoch }: StoredState,
        logon: &Logon,
        partition_count: u16,
    ) -> Result<Self, Disconnect> {
        // An engine restarts its numbers by its own clock.
        let today = logon.sending_time.0 / DAY;
        let checkpoint = match bytes {
            [] => Self::new(today, vec![0; partition_count.into()]),
            _ => Self::decode_fields(bytes).map_err(|error| {
                Disconnect::Violation(format!("unreadable checkpoint: {error}"))
            })?,
        };
        // Engines start each day at 1 without saying so, and failed attempts use the first numbers.
        let is_first_of_day = login_epoch / (DAY / 1000) < today;
        let is_restart = logon.is_reset
            || (logon.number == 1 && checkpoint.start_day < today)
            || (logon.number < checkpoint.confirmed.inbound_number && is_first_of_day);
        if !is_restart {
            return Ok(checkpoint);
        }
        let mut restarted = Self::new(today, checkpoint.confirmed.report_numbers);
        // A standby with stale numbers looks the same, and its primary can have another clock.
        let skew = if logon.number == 1 { 0 } else { MAX_MEMBER_SKEW };
        let Epochs { restart_time, confirmed_request_time, .. } = checkpoint.epochs;
        let restart_time =
            (logon.sending_time.0 + skew).max(confirmed_request_time + 1).max(restart_time);
        restarted.epochs = Epochs { start: None, restart_time, ..checkpoint.epochs };
        Ok(restarted)
    }

    fn decode_fields(bytes: &[u8]) -> postcard::Result<Self> {
        Ok(match postcard::take_from_bytes(bytes)? {
            (checkpoint, []) => checkpoint,
            (checkpoint, rest) => Self { epochs: postcard::from_bytes(rest)?, ..checkpoint },
        })
    }

    pub fn encode(&self) -> Option<Vec<u8>> {
        postcard::to_stdvec(&(self, self.epochs)).ok()
    }

    /// Withdraws every confirmation of messages and reports. The requests stay answered.
    pub fn rewind_to_start(&mut self) {
        self.confirmed.outbound_number = 1;
        self.confirmed.report_numbers.clone_from(&self.start_report_numbers);
    }

    /// Starts both directions at 1, with the reports after `report_numbers` still to be sent.
    fn new(start_day: u64, report_numbers: Vec<u64>) -> Self {
        Self {
            next_outbound: 1,
            epochs: Epochs::default(),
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
    /// The highest original `SendingTime` of the connection's requests, in nanoseconds.
    pub highest_request_time: u64,
    /// `highest_request_time` when `candidate` was noted.
    pub candidate_request_time: u64,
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
        self.candidate_request_time = self.highest_request_time;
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

//! The first message of a connection.

use super::checkpoint::{Checkpoint, StoredState};
use crate::{
    CompId, Disconnect, FieldError, FieldProblem, Link, Message, Output, ParseValue, SECOND,
    message_type, tag,
};
use lotus_types::{GRACE_PERIOD_RANGE, Secret, SessionId, Timestamp};
use std::fmt::Display;
use std::time::Duration;

/// The venue's `SenderCompID`.
pub const VENUE_COMP_ID: &str = "LOTUS";
const MAX_HEARTBEAT_SECONDS: u32 = 300;
/// The end of a whole second that is left for the epochs of its later logons.
const EPOCH_RESERVE: u64 = SECOND / 100;

/// A well-formed `Logon`, whose credentials have not been checked.
#[derive(Clone, Copy, Debug)]
pub struct Logon {
    /// `SenderCompID`.
    pub session: SessionId,
    /// `Password`.
    pub secret: Secret,
    /// The login epoch: `SendingTime` in microseconds.
    pub epoch: u64,
    /// `HeartBtInt`.
    pub heartbeat_seconds: u32,
    /// `CancelOnDisconnect`, which is true by default.
    pub cancel_on_disconnect: bool,
    /// `DisconnectGracePeriod`.
    pub grace_period: Option<Duration>,
    pub(super) comp_id: CompId,
    pub(super) number: u32,
    pub(super) arrival_time: u64,
    pub(super) sending_time: Timestamp,
    /// The Unix time at which the gateway read it.
    pub(super) read_time: Timestamp,
    pub(super) is_reset: bool,
    has_whole_seconds: bool,
    pub(super) next_expected: Option<u32>,
}

pub(super) fn get_comp_ids(member_id: CompId) -> [CompId; 2] {
    [CompId::from(VENUE_COMP_ID).expect("the name is short"), member_id]
}

impl Logon {
    /// Reads the first message of a connection.
    pub fn decode(
        message: &Message,
        arrival_time: u64,
        wall_time: Timestamp,
    ) -> Result<Self, Disconnect> {
        let fail = |text: &str| Disconnect::Violation(text.to_owned());
        if message.get_type() != message_type::LOGON {
            return Err(fail("the first message must be Logon"));
        }
        let number = message.get_number()?;
        let comp_id: CompId = message.get_field(tag::SENDER_COMP_ID)?;
        Link::new(get_comp_ids(comp_id), 1, 1, 0, 0).check_header(message, wall_time)?;
        let session = u64::parse_value(comp_id.as_bytes()).ok().and_then(|id| id.try_into().ok());
        let session = session.ok_or_else(|| fail("SenderCompID must be the session's number"))?;
        let secret = (message
            .get_field::<&str>(tag::PASSWORD)
            .ok()
            .and_then(|text| text.parse().ok()))
        .ok_or_else(|| fail("Password (554) must be the session's 64 hexadecimal digits"))?;
        let heartbeat_seconds = message.get_field(tag::HEART_BT_INT)?;
        let is_reset = message.get_flag(tag::RESET_SEQ_NUM_FLAG)?;
        let grace_seconds = message.find_field::<u32>(tag::DISCONNECT_GRACE_PERIOD)?;
        let grace_period = grace_seconds.map(|seconds| Duration::from_secs(seconds.into()));
        for (tag, is_valid) in [
            (
                tag::DISCONNECT_GRACE_PERIOD,
                grace_period.is_none_or(|period| GRACE_PERIOD_RANGE.contains(&period)),
            ),
            (tag::ENCRYPT_METHOD, message.get_field::<u32>(tag::ENCRYPT_METHOD)? == 0),
            (tag::HEART_BT_INT, (1..=MAX_HEARTBEAT_SECONDS).contains(&heartbeat_seconds)),
            (tag::MSG_SEQ_NUM, number == 1 || !is_reset),
        ] {
            if !is_valid {
                return Err(FieldError { tag, problem: FieldProblem::OutOfRange }.into());
            }
        }
        let Timestamp(mut sending_time) = message.get_field(tag::SENDING_TIME)?;
        let has_whole_seconds = !message.get_field::<&str>(tag::SENDING_TIME)?.contains('.');
        if has_whole_seconds {
            // The arrival orders it among the other logins of its second.
            sending_time = wall_time.0.clamp(sending_time, sending_time + SECOND - EPOCH_RESERVE);
        }
        Ok(Self {
            session: SessionId(session),
            secret,
            epoch: sending_time / 1000,
            comp_id,
            number,
            arrival_time,
            sending_time: message.get_field(tag::SENDING_TIME)?,
            read_time: wall_time,
            heartbeat_seconds,
            cancel_on_disconnect: message.find_field(tag::CANCEL_ON_DISCONNECT)?.unwrap_or(true),
            grace_period,
            is_reset,
            has_whole_seconds,
            next_expected: message.find_field(tag::NEXT_EXPECTED_MSG_SEQ_NUM)?,
        })
    }

    /// Checks the sequence numbers against the session's latest `stored` state. Call it before
    /// anything displaces the session's connection: [`Acceptor`](crate::Acceptor) refuses no `Logon`.
    ///
    /// If `SendingTime` is the whole second of the previous `Logon`, `MsgSeqNum` must order the two,
    /// and `epoch` is raised to match.
    pub fn check(&mut self, stored: StoredState) -> Result<(), Disconnect> {
        let Checkpoint { confirmed, next_outbound, logon_number, .. } =
            Checkpoint::decode(stored, self, 0)?;
        let second = self.sending_time.0 / 1000..(self.sending_time.0 + SECOND) / 1000;
        if self.has_whole_seconds && second.contains(&stored.login_epoch) {
            if !(1..self.number).contains(&logon_number) {
                let text = "a Logon in the same second as the previous one needs a higher MsgSeqNum, and neither may reset the numbers";
                return Err(Disconnect::Violation(text.to_owned()));
            }
            // This step keeps the request ids above those of the previous connection.
            let epoch = stored.login_epoch + u64::from(self.number - logon_number);
            self.epoch = epoch.clamp(self.epoch, second.end - 1);
        }
        if let Some(expected) = self.next_expected.filter(|&expected| expected > next_outbound) {
            let text =
                format!("NextExpectedMsgSeqNum {expected} is above the next one, {next_outbound}");
            return Err(Disconnect::Violation(text));
        }
        Link::new(get_comp_ids(self.comp_id), confirmed.inbound_number, 1, 0, 0)
            .handle_logon(self.number, self.arrival_time)
    }

    /// Returns whether only its arrival, and not its `SendingTime`, orders it after `login_epoch`.
    pub(super) fn may_precede(&self, login_epoch: u64) -> bool {
        self.has_whole_seconds && (self.sending_time.0 / 1000..self.epoch).contains(&login_epoch)
    }

    /// Returns whether a message whose `SendingTime` was `time` can have been sent before it.
    pub(super) fn may_follow(&self, time: Timestamp) -> bool {
        time < self.sending_time
            || (time == self.sending_time && self.is_reset && time.0.is_multiple_of(SECOND))
    }

    /// Returns whether `message` is a `Logon` that restarts the sequence numbers.
    pub fn is_reset_request(message: &Message) -> bool {
        message.get_type() == message_type::LOGON
            && message.get_flag(tag::RESET_SEQ_NUM_FLAG) == Ok(true)
            && message.get_flag(tag::POSS_DUP_FLAG) == Ok(false)
    }

    /// Answers with a `Logout` numbered 1, which uses none of the session's numbers.
    pub fn write_refusal(&self, output: &mut Output, explanation: impl Display) {
        write_refusal(output, self.comp_id, explanation);
    }

    /// Like [`write_refusal`](Self::write_refusal), for a `Logon` that may be malformed. Any other
    /// `message` gets no answer.
    pub fn refuse(output: &mut Output, message: &Message, explanation: impl Display) {
        if let (message_type::LOGON, Ok(id)) =
            (message.get_type(), message.get_field(tag::SENDER_COMP_ID))
        {
            write_refusal(output, id, explanation);
        }
    }
}

fn write_refusal(output: &mut Output, member_id: CompId, explanation: impl Display) {
    Link::new(get_comp_ids(member_id), 1, 1, 0, 0).send_logout(output, explanation);
}

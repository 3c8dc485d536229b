//! Version 1 has no message for a broken trade, so its clients and the operator are told in text.
//!
//! A client resumes after what it has received, so the placeholder of an unnamed trade is sent only
//! directly before its logout. Until then, replays send nothing and only collect further names.

use crate::{Connection, Logout};
use lotus_protocol::{BrokenTrade, LogoutReason, MAX_TEXT_LENGTH};
use lotus_runtime::Time;
use lotus_types::{FirmId, SessionId};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// For this long after a logout in a replay, the next one is delayed by [`NOTICE_DELAY`].
const REPETITION_INTERVAL: Duration = Duration::from_secs(10);
/// Lets a replay collect further breaks. It also resets the backoff of release 0.1.0.
const NOTICE_DELAY: Duration = Duration::from_millis(1100);
/// The most that one trade adds to the text of a logout.
const MAX_TRADE_TEXT_LENGTH: usize = " SYMBOL78#18446744073709551615".len();

/// What this node has told about breaks. Only an operator's break adds to it, however often that is replayed.
#[derive(Default)]
pub struct BreakLog {
    warnings: RefCell<BTreeSet<(BrokenTrade, FirmId, Option<SessionId>)>>,
    logouts: RefCell<BTreeMap<Recipient, ReplayLogouts>>,
}

/// A login. The flag distinguishes its drop copy.
type Recipient = (SessionId, bool);

#[derive(Default)]
struct ReplayLogouts {
    named_trades: BTreeSet<BrokenTrade>,
    /// By the trade and number of the placeholder before each logout: the highest `start_number` with
    /// which it was sent, and the trades that it names.
    sent_notices: BTreeMap<(BrokenTrade, u64), (u64, Vec<BrokenTrade>)>,
    last_time: Time,
}

impl ReplayLogouts {
    /// Returns the trades of the logout after `placeholder`, if the client has resumed between the
    /// start of that replay and the placeholder.
    fn find_lost_trades(&self, placeholder: Placeholder) -> Option<Vec<BrokenTrade>> {
        let (start_number, trades) =
            self.sent_notices.get(&(placeholder.trade, placeholder.number))?;
        (placeholder.start_number > *start_number).then(|| trades.clone())
    }
}

/// The message that a version 1 stream has instead of a break.
#[derive(Clone, Copy)]
pub struct Placeholder {
    /// The broken trade.
    pub trade: BrokenTrade,
    /// Its number in the stream.
    pub number: u64,
    /// The first number that the client has requested.
    pub start_number: u64,
}

/// The replayed breaks that the next logout of a connection names.
pub(crate) struct BreakNotice {
    recipient: Recipient,
    /// That of the first trade.
    placeholder: Placeholder,
    trades: Vec<BrokenTrade>,
    /// Unsent output that ends with `placeholder`.
    frames: Vec<u8>,
    deadline: Time,
}

impl Connection {
    /// Returns whether a placeholder waits for its logout. No replay may send anything then.
    pub fn has_break_notice(&self) -> bool {
        self.break_notice.borrow().is_some()
    }

    /// Makes any notice due before its deadline.
    pub fn expire_break_notice(&self) {
        self.break_notice.borrow_mut().iter_mut().for_each(|notice| notice.deadline = Time::ZERO);
    }

    /// Sends the placeholder of any notice. Its logout must be the next message.
    fn release_break_notice(&self) -> Option<Box<BreakNotice>> {
        self.break_notice.take().inspect(|notice| self.send_frames(&notice.frames))
    }

    /// Adds any notice to the `text` of a logout that has another cause.
    pub(crate) fn prepend_break_notice(&self, text: String) -> String {
        match self.release_break_notice().map(|notice| format_notice(&notice.trades)) {
            None => text,
            Some(notice) if text.is_empty() => notice,
            Some(notice) => format!("{notice}; {text}"),
        }
    }

    /// Returns when [`BreakLog::check_notice`] fails, or `Time::MAX`.
    pub fn get_notice_deadline(&self) -> Time {
        self.break_notice.borrow().as_ref().map_or(Time::MAX, |notice| notice.deadline)
    }
}

impl BreakLog {
    /// Sends `frames`, which end with `placeholder`, or keeps them for its logout. They are
    /// empty if the replay only collects names. Fails if the logout cannot wait.
    /// Only a replay from a higher number repeats one, so that a client which always starts at one can stay.
    /// A live logout does not count, because a failed connection can lose it.
    #[cold]
    pub fn record_placeholder(
        &self,
        connection: &Connection,
        placeholder @ Placeholder { trade, .. }: Placeholder,
        frames: Vec<u8>,
        (session, is_drop_copy): Recipient,
        is_live: bool,
        now: Time,
    ) -> Result<(), Logout> {
        if is_live {
            connection.send_frames(&frames);
            return Err(self.create_logout(connection, Some(trade), now));
        }
        let recipient = (session, is_drop_copy);
        let lost_trades = (self.logouts.borrow().get(&recipient))
            .filter(|_| !connection.has_break_notice())
            .and_then(|logouts| logouts.find_lost_trades(placeholder));
        if let Some(trades) = lost_trades {
            let notice = BreakNotice { recipient, placeholder, trades, frames, deadline: now };
            connection.break_notice.replace(Some(Box::new(notice)));
            return Err(self.create_logout(connection, None, now));
        }
        let deadline = match self.logouts.borrow().get(&recipient) {
            Some(logouts) if logouts.named_trades.contains(&trade) => {
                connection.send_frames(&frames);
                return Ok(());
            }
            Some(logouts) if now < logouts.last_time + REPETITION_INTERVAL => now + NOTICE_DELAY,
            _ => now,
        };
        let create_notice = || {
            Box::new(BreakNotice { recipient, placeholder, trades: Vec::new(), frames, deadline })
        };
        let mut notice = connection.break_notice.take().unwrap_or_else(create_notice);
        notice.trades.push(trade);
        let is_full = is_text_full(&notice.trades);
        connection.break_notice.replace(Some(notice));
        if is_full { Err(self.create_logout(connection, None, now)) } else { Ok(()) }
    }

    /// Fails if the logout that names the replayed breaks of `connection` is due at `now`.
    pub fn check_notice(&self, connection: &Connection, now: Time) -> Result<(), Logout> {
        match now >= connection.get_notice_deadline() {
            true => Err(self.create_logout(connection, None, now)),
            false => Ok(()),
        }
    }

    /// After `Move` a client logs in again, and no cancel on disconnect starts.
    #[cold]
    fn create_logout(
        &self,
        connection: &Connection,
        live_trade: Option<BrokenTrade>,
        now: Time,
    ) -> Logout {
        let mut trades = Vec::new();
        if let Some(notice) = connection.release_break_notice() {
            let mut logouts = self.logouts.borrow_mut();
            let logouts = logouts.entry(notice.recipient).or_default();
            logouts.named_trades.extend(&notice.trades);
            let Placeholder { trade, number, start_number } = notice.placeholder;
            logouts.sent_notices.insert((trade, number), (start_number, notice.trades.clone()));
            (logouts.last_time, trades) = (now, notice.trades);
        }
        trades.extend(live_trade);
        Logout::with_text(LogoutReason::Move, format_notice(&trades))
    }

    /// Warns the operator, once, that `session` gets a placeholder instead of the break of `trade`.
    /// Without a `session`, `connection` is a drop copy.
    #[cold]
    pub fn log_unreported_break(
        &self,
        connection: &Connection,
        trade: BrokenTrade,
        firm: FirmId,
        session: Option<SessionId>,
    ) {
        if self.warnings.borrow_mut().insert((trade, firm, session)) {
            tracing::warn!(
                %trade,
                firm = firm.0,
                session = session.map(|id| id.0),
                is_drop_copy = session.is_none(),
                address = %connection.socket.get_remote_address(),
                "version 1 cannot report a broken trade; contact the member"
            );
        }
    }
}

fn format_notice(trades: &[BrokenTrade]) -> String {
    if let [trade] = trades {
        return trade.format_notice();
    }
    let names = Vec::from_iter(trades.iter().map(BrokenTrade::to_string)).join(" ");
    format!("trades {names} were broken, which protocol version 1 cannot report")
}

/// Returns whether a logout might truncate the name of one more trade.
fn is_text_full(trades: &[BrokenTrade]) -> bool {
    format_notice(trades).len() + MAX_TRADE_TEXT_LENGTH > MAX_TEXT_LENGTH
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_protocol::ServerMessage;
    use lotus_types::{FeedEvent, FeedMessage, Sequence, Timestamp};

    #[test]
    fn keeps_the_longest_trade_names_within_the_text_of_a_logout() {
        let (symbol, sequence) = ("ABCDEFGH".parse().unwrap(), Sequence(u64::MAX));
        let event = FeedEvent::TradeBroken { trade_sequence: sequence };
        let message = FeedMessage { number: 1, timestamp: Timestamp(0), symbol, sequence, event };
        let mut trades = Vec::new();
        while !is_text_full(&trades) {
            trades.push(ServerMessage::Feed(message).get_broken_trade().unwrap());
        }
        assert!(format_notice(&trades).len() <= MAX_TEXT_LENGTH);
    }
}

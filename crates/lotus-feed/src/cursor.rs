//! One reader's position in one encoding of a channel. Every transport reads through it.
//!
//! Recent messages come from memory. Older ones are recomputed from the log by a job, which the
//! reader starts, so that it can limit how many it runs.

use lotus_itch::{Content, SessionName};
use lotus_ledger::{ItchLease, NumberedStream};
use lotus_partition::{HistoryError, Partition, ReadResult};
use lotus_protocol::ServerMessage;
use lotus_runtime::{ExitReason, Job, JobQueue, Waker};
use lotus_types::{DropCopy, FeedMessage, FirmId, Fork};
use std::ops::Range;
use std::rc::Rc;

/// The most messages in one read, which bounds an activation.
const MAX_READ_COUNT: u64 = 2048;

/// The forms of a channel's events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Encoding {
    Native,
    Itch,
    /// The reports to this firm.
    DropCopy(FirmId),
}

impl From<Content> for Encoding {
    fn from(content: Content) -> Self {
        if content == Content::Native { Self::Native } else { Self::Itch }
    }
}

#[derive(Clone, Copy)]
pub(super) enum ChannelMessage {
    Native(FeedMessage),
    Itch(lotus_itch::Message),
    DropCopy(DropCopy),
}

impl ChannelMessage {
    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Native(message) => ServerMessage::Feed(*message).encode(output),
            Self::Itch(message) => message.encode(output),
            &Self::DropCopy(DropCopy { number, session, report }) => {
                ServerMessage::DropCopy { number, session }.encode(output);
                ServerMessage::Report(report).encode(output);
            }
        }
    }
}

/// A run of positions that MoldUDP64 and SoupBinTCP number from 1.
pub(super) struct Session {
    pub name: SessionName,
    /// They end at `u64::MAX` until the session has ended.
    pub positions: Range<u64>,
    /// The position after the session's last message so far.
    pub live_position: u64,
    /// Whether it ends at a fork, and not with its day.
    pub is_truncated: bool,
}

impl Session {
    pub fn convert_to_position(&self, sequence: u64) -> u64 {
        sequence.saturating_add(self.positions.start - 1)
    }

    pub fn convert_to_sequence(&self, position: u64) -> u64 {
        position - (self.positions.start - 1)
    }
}

/// What a reader waits for after [`Cursor::read_messages`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Wait {
    /// The reader stopped, and more messages may be ready.
    Nothing,
    /// The next message is not published yet, or a job is running.
    Wakeup,
    /// The next message is not in memory, and no job is running.
    History,
    /// The job found that this replica lacks the log for the next message.
    Unavailable,
    /// The position follows this fork's `last_number`, so it has no message.
    Forked(Fork),
}

#[derive(Default)]
struct Recomputed {
    first_position: u64,
    messages: Vec<ChannelMessage>,
}

impl Recomputed {
    fn get_message(&self, position: u64) -> Option<ChannelMessage> {
        self.messages
            .get(usize::try_from(position.checked_sub(self.first_position)?).ok()?)
            .copied()
    }
}

pub(super) struct Cursor {
    pub partition: Rc<Partition>,
    /// The next message to read, from 1. In the native encoding it is the message's number.
    pub position: u64,
    /// Whether the last [`Wait::Unavailable`] was because no replica retains the message.
    pub is_expired: bool,
    encoding: Encoding,
    job: Option<Job<Result<Recomputed, HistoryError>>>,
    recomputed: Recomputed,
    lease: Option<ItchLease>,
    /// What the firm's next report wakes, in a drop copy.
    copy_waker: Option<Rc<Waker>>,
}

impl Cursor {
    pub fn new(partition: Rc<Partition>, encoding: Encoding) -> Self {
        let recomputed = Recomputed::default();
        Self {
            partition,
            position: 1,
            is_expired: false,
            encoding,
            job: None,
            recomputed,
            lease: None,
            copy_waker: None,
        }
    }

    /// Returns a cursor in the drop copy of `firm`, whose new reports fire `waker`.
    pub fn for_drop_copy(partition: Rc<Partition>, firm: FirmId, waker: Waker) -> Self {
        Self { copy_waker: Some(Rc::new(waker)), ..Self::new(partition, Encoding::DropCopy(firm)) }
    }

    pub fn has_job(&self) -> bool {
        self.job.is_some()
    }

    /// Returns whether the next message has been recomputed.
    pub fn has_recomputed_messages(&self) -> bool {
        self.recomputed.get_message(self.position).is_some()
    }

    /// Takes the result of a finished job. Returns the wait for a message that is not in memory.
    pub fn poll_job(&mut self) -> Result<Wait, ExitReason> {
        let Some(job) = &self.job else { return Ok(Wait::History) };
        let Some(result) = job.try_take() else { return Ok(Wait::Wakeup) };
        self.job = None;
        self.is_expired = matches!(result, Ok(Err(HistoryError::Expired(_))));
        if self.is_expired {
            return Ok(Wait::Unavailable);
        }
        let Some(recomputed) = self.partition.unwrap_history_result(result)? else {
            return Ok(Wait::Unavailable);
        };
        self.recomputed = recomputed;
        Ok(Wait::History)
    }

    /// Returns the session of `day`, or for 0 the current one, unless the replica is rebuilding,
    /// has not reached it or has no ITCH feed. From now on it keeps this encoding's new messages.
    pub fn open_session(&mut self, day: u32) -> Option<Session> {
        let Self { partition, encoding, lease, .. } = self;
        let (content, day, positions, next_position, is_truncated) =
            partition.access_ledger(|ledger| {
                if *encoding == Encoding::Native {
                    return (day <= 1).then_some((
                        Content::Native,
                        1,
                        1..u64::MAX,
                        ledger.feed_number + 1,
                        false,
                    ));
                } else if ledger.trading_day.rules.has_extended_range {
                    return None;
                }
                let (itch, capacity) = (&mut ledger.itch, partition.options.ring_capacity);
                let (channel, next_position) =
                    (partition.get_itch_channel(), itch.get_next_position());
                *lease = Some(itch.record_messages(channel, next_position..u64::MAX, capacity));
                let day = if day == 0 { itch.sessions.get_day() } else { day };
                Some((
                    Content::Itch,
                    day,
                    itch.sessions.find_positions(day)?,
                    next_position,
                    itch.sessions.is_truncated(day),
                ))
            })??;
        let name = SessionName { content, partition: partition.id, day };
        Some(Session {
            name,
            live_position: next_position.min(positions.end),
            positions,
            is_truncated,
        })
    }

    /// Returns the fork that ends the generation of the message before `position`. ITCH has none,
    /// because each generation has its own sessions.
    fn find_fork(&self, position: u64) -> Option<Fork> {
        let stream = match self.encoding {
            Encoding::Native => NumberedStream::Feed,
            Encoding::DropCopy(firm) => NumberedStream::DropCopy(firm),
            Encoding::Itch => return None,
        };
        self.partition.access_ledger(|ledger| ledger.generations.find_fork(stream, position - 1))?
    }

    /// Returns whether a fork has discarded the message `sequence`, from 1, of the session of `day`.
    pub fn is_discarded(&self, day: u32, sequence: u64) -> bool {
        if self.encoding != Encoding::Itch {
            return self.find_fork(sequence).is_some_and(|fork| sequence > fork.last_number);
        }
        let is_discarded = self.partition.access_ledger(|ledger| {
            let sessions = &ledger.itch.sessions;
            let positions = sessions.find_positions(day).unwrap_or_default();
            day > 0 && sessions.is_truncated(day) && sequence > positions.end - positions.start
        });
        is_discarded == Some(true)
    }

    /// Passes the next messages before `end_position` to `consume`, until it declines one.
    pub fn read_messages(
        &mut self,
        end_position: u64,
        mut consume: impl FnMut(ChannelMessage) -> bool,
    ) -> Result<Wait, ExitReason> {
        let history_wait = self.poll_job()?;
        let end_position = match self.find_fork(self.position) {
            Some(fork) if self.position > fork.last_number => return Ok(Wait::Forked(fork)),
            fork => limit_to_fork(end_position, fork),
        };
        let Self { partition, position, encoding, recomputed, .. } = self;
        let end_position = end_position.min(position.saturating_add(MAX_READ_COUNT));
        let mut reader = Reader { position, end_position, consume: &mut consume };
        if reader.read_source(|position| recomputed.get_message(position)) {
            return Ok(Wait::Nothing);
        }
        if *reader.position == recomputed.first_position + recomputed.messages.len() as u64 {
            *recomputed = Recomputed::default();
        }
        let result = match encoding {
            Encoding::Native => (partition.publisher)
                .call(|publisher, _| {
                    let ring = publisher.get_ring()?;
                    let get = |position| ring.get(position).copied().map(ChannelMessage::Native);
                    Some((reader.read_source(get), ring.get_next_number()))
                })
                .unwrap_or_default(),
            Encoding::Itch => partition.access_ledger(|ledger| {
                let itch = &ledger.itch;
                let get = |position| itch.get_message(position).copied().map(ChannelMessage::Itch);
                (reader.read_source(get), itch.get_next_position())
            }),
            &mut Encoding::DropCopy(firm) => {
                let numbers = *position..end_position;
                let result = self.copy_waker.as_ref().and_then(|waker| {
                    partition.read_drop_copies(firm, waker, numbers, |copy| {
                        if copy.number == *position && consume(ChannelMessage::DropCopy(copy)) {
                            *position += 1;
                        }
                    })
                });
                return Ok(match result {
                    Some(ReadResult::Incomplete) => Wait::Nothing,
                    Some(ReadResult::Evicted) => history_wait,
                    Some(ReadResult::CaughtUp) | None => Wait::Wakeup,
                });
            }
        };
        Ok(match result {
            Some((true, _)) => Wait::Nothing,
            Some((false, live_position)) if *position < live_position => history_wait,
            // While the partition restarts, the reader's timer polls it.
            _ => Wait::Wakeup,
        })
    }

    /// Fires `waker` once when the channel changes. `serial` identifies the reader's process.
    pub fn wake_on_change(&self, serial: u64, waker: &Waker) {
        if self.copy_waker.is_some() {
            return;
        }
        let publisher = &self.partition.publisher;
        let _ = publisher.call(|publisher, _| publisher.wake_on_change(serial, waker.clone()));
    }

    /// Starts recomputing a prefix of the messages before `end_position` from the log.
    pub fn start_job(&mut self, end_position: u64, waker: Waker) {
        let Some(history) = self.partition.capture_history() else { return };
        let end_position = limit_to_fork(end_position, self.find_fork(self.position));
        let (first_position, encoding) = (self.position, self.encoding);
        let (positions, channel) =
            (first_position..end_position, self.partition.get_itch_channel());
        let find = move || {
            let messages = match encoding {
                Encoding::Native => {
                    let messages = history.find_feed_messages(positions)?;
                    messages.into_iter().map(ChannelMessage::Native).collect()
                }
                Encoding::Itch => {
                    let messages = history.find_itch_messages(channel, positions)?;
                    messages.map(ChannelMessage::Itch).collect()
                }
                Encoding::DropCopy(firm) => {
                    let copies = history.find_drop_copies(firm, positions)?;
                    copies.into_iter().map(ChannelMessage::DropCopy).collect()
                }
            };
            Ok(Recomputed { first_position, messages })
        };
        self.job = Some(self.partition.system.spawn_job(JobQueue::Feed, waker, find));
    }
}

fn limit_to_fork(end_position: u64, fork: Option<Fork>) -> u64 {
    fork.map_or(end_position, |fork| end_position.min(fork.last_number + 1))
}

struct Reader<'a, F> {
    position: &'a mut u64,
    end_position: u64,
    consume: F,
}

impl<F: FnMut(ChannelMessage) -> bool> Reader<'_, F> {
    /// Returns true if the reader stopped, and false if the source lacks the next message.
    #[inline]
    fn read_source(&mut self, get_message: impl Fn(u64) -> Option<ChannelMessage>) -> bool {
        while *self.position < self.end_position {
            let Some(message) = get_message(*self.position) else { return false };
            if !(self.consume)(message) {
                break;
            }
            *self.position += 1;
        }
        true
    }
}

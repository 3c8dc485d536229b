//! One reader's position in one encoding of a channel. Every transport reads through it.
//!
//! Recent messages come from memory. Older ones are recomputed from the log by a task, which the
//! reader requests, so that it can limit how many it awaits.

use crate::FeedServer;
use crate::channel::{Channel, Stream};
use crate::history::{Account, Failure, MessageQuery, Output, Query, Ticket};
use crate::message_log::MessageLog;
use crate::receiver::{Lease, Topic};
use lotus_itch::{Content, SessionName, select_first_day};
use lotus_runtime::Waker;
use lotus_types::{FirmId, Fork, GenerationId, GenerationList};
use std::ops::Range;
use std::rc::Rc;

/// The most messages in one read, which bounds an activation.
const MAX_READ_COUNT: u64 = 512;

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
    /// The result stays below the end of a session that has not ended.
    pub fn convert_to_position(&self, sequence: u64) -> u64 {
        sequence.saturating_add(self.positions.start - 1).min(u64::MAX - 1)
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
    /// The next message is not published yet, or a task is recomputing it.
    Wakeup,
    /// The next message is not in memory, and no task was requested.
    History,
    /// This replica lacks the log for the next message.
    Unavailable,
    /// No replica retains the next message.
    Expired,
    /// The position follows this fork's `last_number`, so it has no message.
    Forked(Fork),
}

pub(super) struct Cursor {
    pub channel: Rc<Channel>,
    pub stream: Rc<Stream>,
    /// The next message to read, from 1. In the native encoding it is the message's number.
    pub position: u64,
    server: Rc<FeedServer>,
    pub encoding: Encoding,
    waker: Rc<Waker>,
    ticket: Option<Ticket>,
    /// Whether the last task ended without the next message, so that the next must start there.
    needs_exact_task: bool,
    _lease: Option<Lease>,
}

impl Cursor {
    /// `waker` fires whenever the channel changes in `encoding`, and when a task has finished.
    pub fn new(
        server: &Rc<FeedServer>,
        channel: &Rc<Channel>,
        encoding: Encoding,
        waker: Waker,
    ) -> Self {
        let (stream, waker) = (channel.get_stream(encoding), Rc::new(waker));
        stream.add_reader(&waker);
        server.watch_channel(channel.id);
        let topic = match encoding {
            Encoding::Native => None,
            Encoding::Itch => Some(Topic::Itch(channel.id)),
            Encoding::DropCopy(firm) => Some(Topic::DropCopy(firm)),
        };
        Self {
            channel: channel.clone(),
            stream,
            position: 1,
            server: server.clone(),
            encoding,
            waker,
            ticket: None,
            needs_exact_task: false,
            _lease: topic.map(|topic| server.acquire_lease(topic)),
        }
    }

    /// Makes each change wake this cursor at once, however many connections read its stream.
    pub fn bypass_pacing(self) -> Self {
        self.stream.set_line_reader(&self.waker);
        self
    }

    /// Returns whether a current replica has yet to start publishing this encoding. With
    /// `needs_current_day`, an outdated report must be renewed too, because the day may have ended.
    pub fn is_starting(&self, needs_current_day: bool) -> bool {
        self.channel.accepts_requests()
            && (self.stream.get_live().is_none() || needs_current_day && !self.channel.is_current())
    }

    /// Gives up the task, whose result counts against the reader's account until the next read.
    pub fn release_task(&mut self) {
        self.ticket = None;
    }

    pub fn is_awaiting_task(&self) -> bool {
        self.ticket.as_ref().is_some_and(|ticket| matches!(ticket.get_output(), Ok(None)))
    }

    /// Returns the session of `day`, or for 0 the current one, unless the replica has not reached
    /// it or does not publish this encoding.
    pub fn find_session(&self, day: u32) -> Option<Session> {
        let live = self.stream.get_live()?;
        let (content, day, positions, is_truncated) = if self.encoding == Encoding::Native {
            let current_day =
                select_first_day(self.list_generations().find_id(u64::MAX)).unwrap_or(1);
            let day = if day == 0 { current_day } else { day };
            self.find_native_generation(day).is_some().then_some((
                Content::Native,
                day,
                1..u64::MAX,
                day != current_day,
            ))?
        } else {
            let sessions = live.sessions.as_ref()?;
            let day = if day == 0 { sessions.get_day() } else { day };
            (Content::Itch, day, sessions.find_positions(day)?, sessions.is_truncated(day))
        };
        Some(Session {
            name: SessionName { content, partition: self.channel.id, day },
            live_position: live.log.get_positions().end.min(positions.end),
            positions,
            is_truncated,
        })
    }

    /// Returns the generations of the native stream.
    pub fn list_generations(&self) -> GenerationList {
        let live = self.stream.get_live();
        let forks = live.iter().flat_map(|live| live.forks.iter());
        GenerationList(forks.map(|fork| (fork.generation, fork.generation_id)).collect())
    }

    /// Returns the id of the generation that `day` names in the native stream, unless it is lost.
    fn find_native_generation(&self, day: u32) -> Option<GenerationId> {
        let ids = self.list_generations().0.into_iter().map(|(_, id)| id);
        ids.chain([GenerationId::NONE]).find(|&id| select_first_day(id).unwrap_or(1) == day)
    }

    /// Returns the fork that ends the generation of the message before `position`. ITCH has none,
    /// because each generation has its own sessions.
    fn find_fork(&self, position: u64) -> Option<Fork> {
        self.stream.get_live()?.forks.iter().copied().find(|fork| fork.generation >= position)
    }

    /// Returns whether a fork has discarded the message `sequence`, from 1, of the session of `day`.
    pub fn is_discarded(&self, day: u32, sequence: u64) -> bool {
        if self.encoding != Encoding::Itch {
            let covers_position =
                |id| self.list_generations().covers_position(sequence.saturating_sub(1), id);
            let needs_check = day > 0 && self.stream.get_live().is_some();
            return needs_check && !self.find_native_generation(day).is_some_and(covers_position)
                || self.find_fork(sequence).is_some_and(|fork| sequence > fork.last_number);
        }
        self.stream.get_live().iter().flat_map(|live| &live.sessions).any(|sessions| {
            let positions = sessions.find_positions(day).unwrap_or_default();
            day > 0 && sessions.is_truncated(day) && sequence > positions.end - positions.start
        })
    }

    /// Passes the next messages before `end_position` to `consume`, until it declines one.
    pub fn read_messages(&mut self, end_position: u64, consume: impl FnMut(&[u8]) -> bool) -> Wait {
        self.read_batches(end_position, 1, consume)
    }

    /// Like [`read_messages`](Self::read_messages), with up to `batch_length` messages in each call.
    #[inline]
    pub fn read_batches(
        &mut self,
        end_position: u64,
        batch_length: u64,
        mut consume: impl FnMut(&[u8]) -> bool,
    ) -> Wait {
        let end_position = match self.find_fork(self.position) {
            Some(fork) if self.position > fork.last_number => return Wait::Forked(fork),
            fork => limit_to_fork(end_position, fork),
        };
        let (first_position, position) = (self.position, &mut self.position);
        let end_position = end_position.min(first_position.saturating_add(MAX_READ_COUNT));
        let Some(live) = self.stream.get_live() else { return Wait::Wakeup };
        // A task can be ahead of the publication, and so beyond a session's end that is not known yet.
        let live_position = live.log.get_positions().end;
        // Returns true if the reader stopped, and false if `log` lacks the next message.
        let mut read_log = |log: &MessageLog| {
            while *position < end_position {
                let max_count = end_position.min(live_position).saturating_sub(*position);
                let batch = log.get_messages(*position, max_count.min(batch_length));
                let Some((bytes, count)) = batch else { return false };
                if !consume(bytes) {
                    break;
                }
                *position += count;
            }
            true
        };
        let task_result = self.ticket.as_ref().map(|ticket| {
            let output = ticket.get_output()?;
            Ok(output.map(|output| matches!(&*output, Output::Messages(log) if read_log(log))))
        });
        if task_result == Some(Ok(Some(true))) {
            return Wait::Nothing;
        }
        let has_stopped = read_log(&live.log);
        if has_stopped || self.position >= live.log.get_positions().end {
            self.ticket = None;
            return if has_stopped { Wait::Nothing } else { Wait::Wakeup };
        } else if task_result == Some(Ok(None)) {
            return Wait::Wakeup;
        }
        let Some(ticket) = self.ticket.take() else { return Wait::History };
        self.needs_exact_task = self.position == first_position;
        // The failure of a task that started earlier says nothing about this position.
        let is_own_task =
            matches!(ticket.get_query(), Query::Messages(query) if query.position == self.position);
        match task_result {
            Some(Err(Failure::Unavailable)) if is_own_task => Wait::Unavailable,
            Some(Err(Failure::Expired)) if is_own_task => Wait::Expired,
            _ => Wait::History,
        }
    }

    /// Requests the recomputation of the next messages, on behalf of `account`.
    pub fn request_history(&mut self, account: Account) {
        let Some(live) = self.stream.get_live() else { return };
        let positions = self.position..limit_to_fork(u64::MAX, self.find_fork(self.position));
        let memory_position = live.log.get_positions().start;
        let query =
            MessageQuery::new(self.encoding, positions, memory_position, self.needs_exact_task);
        let (query, waker) = (Query::Messages(query), (*self.waker).clone());
        self.ticket = Some(self.server.history.request_result(
            self.channel.id,
            query,
            account,
            waker,
            self.server.system.get_time(),
        ));
    }
}

fn limit_to_fork(end_position: u64, fork: Option<Fork>) -> u64 {
    fork.map_or(end_position, |fork| end_position.min(fork.last_number + 1))
}

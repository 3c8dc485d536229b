//! One subscriber's position in one channel.

use crate::connection::Connection;
use crate::history::HistoryError;
use crate::partition::Partition;
use lotus_protocol::{ServerMessage, SubscribeRejectReason};
use lotus_runtime::{ExitReason, Job, JobQueue, Waker};
use lotus_types::FeedMessage;
use std::collections::VecDeque;
use std::rc::Rc;

/// Messages sent from one channel in one activation.
const MESSAGES_PER_ACTIVATION: u64 = 2048;

/// What a channel waits for after [`Channel::send_messages`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Wait {
    /// More messages are ready.
    Nothing,
    /// The publisher or a job will wake the subscriber.
    Wakeup,
    /// The messages are older than the ring, and no job is running for them.
    History,
}

pub(super) struct Channel {
    pub partition: Rc<Partition>,
    pub next_number: u64,
    /// The number after the last one requested.
    pub end_number: u64,
    /// Whether a message was sent since the last heartbeat tick.
    pub has_sent: bool,
    job: Option<Job<Result<Vec<FeedMessage>, HistoryError>>>,
    recomputed: VecDeque<FeedMessage>,
}

impl Channel {
    pub fn new(partition: Rc<Partition>, next_number: u64, end_number: u64) -> Self {
        Self {
            partition,
            next_number,
            end_number,
            has_sent: false,
            job: None,
            recomputed: VecDeque::new(),
        }
    }

    /// Continues at another position. A running job is kept, so that its subscriber cannot start more.
    pub fn move_to(&mut self, next_number: u64, end_number: u64) {
        (self.next_number, self.end_number) = (next_number, end_number);
    }

    pub fn has_job(&self) -> bool {
        self.job.is_some()
    }

    /// Sends the next messages. `serial` and `waker` belong to the subscriber's process.
    pub fn send_messages(
        &mut self,
        connection: &Connection,
        serial: u64,
        waker: &Waker,
    ) -> Result<Wait, ExitReason> {
        if let Some(job) = &self.job {
            let Some(result) = job.try_take() else { return Ok(Wait::Wakeup) };
            self.job = None;
            match self.partition.unwrap_history_result(result)? {
                Some(messages) => self.recomputed = messages.into(),
                None => return Ok(self.reject(connection, SubscribeRejectReason::Unavailable)),
            }
        }
        let first_number = self.next_number;
        if self.recomputed.front().is_some_and(|message| message.number != first_number) {
            self.recomputed = VecDeque::new();
        }
        let end_number = self.end_number.min(first_number.saturating_add(MESSAGES_PER_ACTIVATION));
        let Self { next_number, recomputed, partition, .. } = self;
        while let Some(message) = recomputed.pop_front_if(|_| *next_number < end_number) {
            connection.send(&ServerMessage::Feed(message));
            *next_number += 1;
        }
        let wait = partition.publisher.call(|publisher, _| {
            if let Some(ring) = publisher.get_ring() {
                while let Some(message) =
                    ring.get(*next_number).filter(|_| *next_number < end_number)
                {
                    connection.send(&ServerMessage::Feed(*message));
                    *next_number += 1;
                }
                if *next_number < ring.get_next_number() {
                    return if *next_number == end_number { Wait::Nothing } else { Wait::History };
                }
            }
            publisher.wake_on_change(serial, waker.clone());
            Wait::Wakeup
        });
        self.has_sent |= self.next_number > first_number;
        // While the publisher restarts, the heartbeat timer polls it.
        Ok(wait.unwrap_or(Wait::Wakeup))
    }

    /// Ends the subscription, because this replica lacks its next message.
    fn reject(&mut self, connection: &Connection, reason: SubscribeRejectReason) -> Wait {
        connection.send(&ServerMessage::SubscribeRejected { partition: self.partition.id, reason });
        self.end_number = self.next_number;
        Wait::Wakeup
    }

    /// Starts recomputing the next messages from the log.
    pub fn start_job(&mut self, waker: Waker) {
        if let Some(history) = self.partition.capture_history() {
            let numbers = self.next_number..self.end_number;
            let find = move || history.find_feed_messages(numbers);
            self.job = Some(self.partition.system.spawn_job(JobQueue::Query, waker, find));
        }
    }
}

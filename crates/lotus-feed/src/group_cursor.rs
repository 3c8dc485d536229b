//! Reads a risk group's drop copy from its firm's stream, and gives it the group's own numbers.
//!
//! A *position* is a number of the firm's stream. The [ledger](lotus_ledger::GroupNumbering) has the
//! group's number at a few positions. A subscriber that starts between two of those first counts the
//! group's copies backwards from the later one, in windows that double. So a start costs a constant factor
//! more than reading the firm's copies since, and the firm's stream needs no second index.

use crate::channel::{Channel, LiveMessages};
use crate::cursor::{Cursor, Wait};
use lotus_protocol::ServerMessage;
use lotus_types::{Fork, RiskGroupId};

/// A position, and the group's last number up to it.
#[derive(Clone, Copy)]
struct Anchor {
    position: u64,
    number: u64,
}

impl Anchor {
    /// `count` is the group's count at `position`.
    fn new(live: &LiveMessages, position: u64, count: u64) -> Self {
        let generations = live.forks.iter().map(|fork| fork.generation);
        let generation = generations.filter(|&it| it <= position).max().unwrap_or(0);
        let base = live.groups.last_shared_number.max(generation);
        Self { position, number: if position <= base { position } else { base + count } }
    }

    fn from_fork(live: &LiveMessages, fork: &Fork, risk_group: RiskGroupId) -> Self {
        let counts = live.groups.fork_counts.get(&fork.generation);
        Self::new(live, fork.last_number, counts.map_or(0, |it| it.get_count(risk_group)))
    }

    /// Returns the anchors at the start of the day and at the live position, unless the stream of
    /// `cursor` is not published.
    fn find_starts(cursor: &Cursor, risk_group: RiskGroupId) -> Option<[Self; 2]> {
        let live = cursor.stream.get_live()?;
        let day_start_count = live.groups.day_start_counts.get_count(risk_group);
        let live_count = cursor.stream.group_counts.borrow().get_count(risk_group);
        Some([
            Self::new(&live, live.day_start_number.saturating_sub(1), day_start_count),
            Self::new(&live, live.log.get_positions().end - 1, live_count),
        ])
    }
}

/// Returns the group's first number of the trading day, and its next one.
pub(super) fn find_start_numbers(cursor: &Cursor, risk_group: RiskGroupId) -> Option<[u64; 2]> {
    Some(Anchor::find_starts(cursor, risk_group)?.map(|anchor| anchor.number + 1))
}

/// The search for an anchor before the subscriber's first number.
struct Search {
    /// The first number is at or before it.
    end: Anchor,
    /// No window starts earlier.
    min_position: u64,
    /// Why the copy at `min_position` cannot be read, if an attempt has failed.
    failure: Option<Wait>,
    /// The position before the window that is being counted, and the group's copies in it so far.
    window: Option<(u64, u64)>,
    window_length: u64,
}

impl Search {
    /// Moves `cursor` to the next window, or returns why none is left.
    fn start_window(&mut self, cursor: &mut Cursor, next_number: u64) -> Wait {
        let distance = self.end.position.saturating_sub(self.min_position);
        if distance == 0 {
            return self.failure.unwrap_or(Wait::Unavailable);
        }
        // The first readable copy is found by bisection.
        let max_length = if self.failure.is_some() { distance.div_ceil(2) } else { distance };
        let missing_count = self.end.number + 1 - next_number;
        self.window_length = (2 * self.window_length).max(missing_count).min(max_length);
        let start = self.end.position - self.window_length;
        (self.window, cursor.position) = (Some((start, 0)), start + 1);
        Wait::Nothing
    }
}

/// The state of a subscription beside its cursor in the firm's stream.
pub(super) struct GroupCursor {
    risk_group: RiskGroupId,
    /// The group's next number for the subscriber.
    pub next_number: u64,
    /// The group's last number before the cursor, unless a window is being counted.
    last_number: u64,
    /// It lasts until a copy has been sent, because the history before that may have expired.
    search: Option<Search>,
}

fn is_group_copy(channel: &Channel, risk_group: RiskGroupId, message: &ServerMessage) -> bool {
    let ServerMessage::DropCopy { session, .. } = *message else {
        unreachable!("each message of a drop copy starts with DropCopy");
    };
    channel.permissions.borrow().get_permissions(session).risk_group == risk_group
}

/// Returns the `DropCopy` that starts `bytes`, and the report's frame.
fn split_copy(bytes: &[u8]) -> (ServerMessage, &[u8]) {
    let (header, length) = ServerMessage::decode(bytes).ok().flatten().expect("a copy is valid");
    (header, &bytes[length..])
}

impl GroupCursor {
    /// Moves `cursor`, whose stream must be published, towards the group's `next_number`.
    pub fn new(cursor: &mut Cursor, risk_group: RiskGroupId, next_number: u64) -> Self {
        let starts = Anchor::find_starts(cursor, risk_group).expect("the stream is published");
        let stream = cursor.stream.clone();
        let live = stream.get_live().expect("the stream is published");
        let position = live.groups.last_shared_number.min(starts[1].position).min(next_number - 1);
        let mut anchors = vec![Anchor::new(&live, position, 0), starts[0], starts[1]];
        for fork in &live.forks {
            anchors.push(Anchor::from_fork(&live, fork, risk_group));
            anchors.push(Anchor::new(&live, fork.generation, 0));
        }
        anchors.sort_by_key(|anchor| anchor.position);
        let (earlier, later) =
            anchors.split_at(anchors.partition_point(|it| it.number < next_number));
        let start = *earlier.last().expect("the first anchor precedes next_number");
        let is_searchable = |end: &&Anchor| {
            next_number > live.groups.last_shared_number
                && live.forks.iter().all(|fork| fork.generation != end.position)
        };
        let mut search = later.first().filter(is_searchable).map(|&end| Search {
            end,
            min_position: start.position,
            failure: None,
            window: None,
            window_length: 0,
        });
        cursor.position = start.position + 1;
        if let Some(search) = search.as_mut().filter(|_| start.number + 1 < next_number) {
            search.start_window(cursor, next_number);
        }
        Self { risk_group, next_number, last_number: start.number, search }
    }

    /// Passes the frames of the group's next copies before `end_number` to `write`, until it declines.
    /// A fork in the result has the group's last number.
    pub fn read_copies(
        &mut self,
        cursor: &mut Cursor,
        end_number: u64,
        write: impl FnMut(&[u8]) -> bool,
    ) -> Wait {
        let wait = match self.search.as_ref().and_then(|search| search.window) {
            Some(window) => self.count_window(cursor, window),
            None => self.write_copies(cursor, end_number, write),
        };
        match (wait, &mut self.search) {
            (Wait::Expired | Wait::Unavailable, Some(search)) => {
                (search.min_position, search.failure) = (cursor.position, Some(wait));
                search.start_window(cursor, self.next_number)
            }
            (Wait::Forked(fork), _) => {
                Wait::Forked(Fork { last_number: self.last_number.min(fork.last_number), ..fork })
            }
            _ => wait,
        }
    }

    /// Continues with the first number of `generation`.
    pub fn enter_generation(&mut self, generation: u64) {
        (self.last_number, self.next_number, self.search) = (generation, generation + 1, None);
    }

    fn count_window(&mut self, cursor: &mut Cursor, (start, mut count): (u64, u64)) -> Wait {
        let search = self.search.as_mut().expect("a window belongs to a search");
        let channel = cursor.channel.clone();
        let wait = cursor.read_messages(search.end.position + 1, |bytes| {
            count += u64::from(is_group_copy(&channel, self.risk_group, &split_copy(bytes).0));
            true
        });
        search.window = Some((start, count));
        if cursor.position <= search.end.position {
            return wait;
        }
        let number = search.end.number.saturating_sub(count);
        if number >= self.next_number {
            search.end = Anchor { position: start, number };
            return search.start_window(cursor, self.next_number);
        }
        (search.window, self.last_number, cursor.position) = (None, number, start + 1);
        Wait::Nothing
    }

    /// Among the numbers that the group shares with its firm, `DropCopySkipped` replaces the other copies.
    fn write_copies(
        &mut self,
        cursor: &mut Cursor,
        end_number: u64,
        mut write: impl FnMut(&[u8]) -> bool,
    ) -> Wait {
        let last_shared_number =
            cursor.stream.get_live().map_or(0, |it| it.groups.last_shared_number);
        let (channel, mut position, mut output) =
            (cursor.channel.clone(), cursor.position, Vec::new());
        // The subscriber has been told of the numbers before it.
        let mut told_number = self.next_number;
        let encode_skip = |number, end_number, output: &mut Vec<u8>| {
            output.clear();
            if end_number > number {
                let (partition, count) = (channel.id, end_number - number);
                ServerMessage::DropCopySkipped { partition, number, count }.encode(output);
            }
        };
        let wait = cursor.read_messages(u64::MAX, |bytes| {
            let (mut header, report) = split_copy(bytes);
            let is_own = is_group_copy(&channel, self.risk_group, &header);
            let own_number = self.last_number + u64::from(is_own || position <= last_shared_number);
            if self.next_number >= end_number {
                return false;
            } else if is_own && own_number == self.next_number {
                encode_skip(told_number, own_number, &mut output);
                if let ServerMessage::DropCopy { number, .. } = &mut header {
                    *number = own_number;
                }
                header.encode(&mut output);
                output.extend_from_slice(report);
                if !write(&output) {
                    return false;
                }
                (told_number, self.search) = (own_number + 1, None);
            }
            (self.last_number, position) = (own_number, position + 1);
            self.next_number = self.next_number.max(own_number + 1);
            true
        });
        encode_skip(told_number, self.next_number, &mut output);
        if !output.is_empty() {
            write(&output);
        }
        wait
    }
}

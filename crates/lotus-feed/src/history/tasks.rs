//! Decides which computations are shared, which runs next, and which results stay in memory.

use super::{Failure, Output, Query};
use lotus_runtime::{Time, Waker};
use lotus_types::{FirmId, PartitionId};
use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

/// The most messages that one task recomputes.
pub(super) const MESSAGES_PER_TASK: u64 = 1 << 16;
/// Beyond this size of all results, some are dropped even if they have readers.
const MAX_RESULT_BYTES: usize = 256 << 20;
/// A firm whose readers hold results of this size starts no task. It can still share others.
const MAX_FIRM_BYTES: usize = MAX_RESULT_BYTES / 4;
/// The oldest result with readers is not dropped before they could have read it at this rate.
const MIN_BYTES_PER_SECOND: usize = 1 << 20;
/// A result is kept for this long after its last reader.
const RESULT_TIMEOUT: Duration = Duration::from_secs(1);

/// The readers that share one limit and one turn.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Account {
    Firm(FirmId),
    /// MoldUDP64 receivers do not log in.
    Rerequests,
    Lines,
}

enum State {
    Queued,
    Running,
    Finished(Result<Output, Failure>),
}

struct Reader {
    account: Account,
    waker: Waker,
}

/// One computation, and then its result.
pub(super) struct Task {
    pub partition: PartitionId,
    pub query: Query,
    /// Whether it needs the archive directory.
    pub is_archived: Cell<bool>,
    state: RefCell<State>,
    /// A time before its source was captured, or `Time::MAX` while it is queued.
    pub start_time: Cell<Time>,
    expiry_time: Cell<Time>,
    byte_count: Cell<usize>,
    readers: RefCell<Vec<Weak<Reader>>>,
}

impl Task {
    fn can_answer(&self, query: Query) -> bool {
        match (self.query, query, &*self.state.borrow()) {
            (.., State::Finished(Err(_))) => false,
            (Query::Snapshot { format: own_format, .. }, Query::Snapshot { format, time }, _) => {
                own_format == format && self.start_time.get() >= time
            }
            (Query::Messages(own), Query::Messages(other), state) => {
                let positions = match state {
                    State::Finished(Ok(Output::Messages(log))) => log.get_positions(),
                    _ if other.is_exact => own.position..own.position + 1,
                    _ => own.position..own.end_position,
                };
                own.encoding == other.encoding && positions.contains(&other.position)
            }
            _ => false,
        }
    }

    /// Repeats a running task with the archive directory.
    pub fn queue_for_archive(&self) {
        if matches!(*self.state.borrow(), State::Running) {
            self.is_archived.set(true);
            self.state.replace(State::Queued);
        }
    }

    fn list_accounts(&self) -> Vec<Account> {
        let mut accounts = Vec::new();
        self.readers.borrow_mut().retain(|reader| {
            reader.upgrade().map(|reader| accounts.push(reader.account)).is_some()
        });
        accounts.sort_unstable();
        accounts.dedup();
        accounts
    }

    fn has_readers(&self) -> bool {
        self.readers.borrow().iter().any(|reader| reader.strong_count() > 0)
    }

    fn set_result(&self, result: Result<Output, Failure>, byte_count: usize) {
        self.byte_count.set(byte_count);
        self.state.replace(State::Finished(result));
        let readers = self.readers.borrow();
        readers.iter().filter_map(Weak::upgrade).for_each(|reader| reader.waker.wake());
    }
}

/// A reader's claim on the result of a task.
pub(crate) struct Ticket {
    task: Rc<Task>,
    _reader: Rc<Reader>,
}

impl Ticket {
    /// Returns the query that started the task, which may be that of another reader.
    pub fn get_query(&self) -> Query {
        self.task.query
    }

    /// Returns `None` until the task has finished.
    pub fn get_output(&self) -> Result<Option<Ref<'_, Output>>, Failure> {
        let state = self.task.state.borrow();
        if let State::Finished(Err(failure)) = *state {
            return Err(failure);
        }
        let output = Ref::filter_map(state, |state| match state {
            State::Finished(Ok(output)) => Some(output),
            _ => None,
        });
        Ok(output.ok())
    }
}

#[derive(Default)]
pub(super) struct Tasks {
    tasks: Vec<Rc<Task>>,
    /// When a task was last started for each account.
    service_times: BTreeMap<Account, Time>,
}

impl Tasks {
    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    /// Joins a task that answers `query`, or queues one. `waker` fires when it has finished.
    pub fn request_result(
        &mut self,
        partition: PartitionId,
        query: Query,
        account: Account,
        waker: Waker,
        now: Time,
    ) -> Ticket {
        let mut tasks = self.tasks.iter();
        let shared = tasks.find(|task| task.partition == partition && task.can_answer(query));
        let task = shared.cloned().unwrap_or_else(|| {
            let (state, start_time) = (State::Queued.into(), Time::MAX.into());
            let (is_archived, expiry_time, byte_count, readers) = Default::default();
            let task = Task {
                partition,
                query,
                is_archived,
                state,
                start_time,
                expiry_time,
                byte_count,
                readers,
            };
            self.tasks.push_mut(Rc::new(task)).clone()
        });
        // A reader may drop its ticket at once, and ask again for its next messages.
        task.expiry_time.set(now + RESULT_TIMEOUT);
        let reader = Rc::new(Reader { account, waker });
        let mut readers = task.readers.borrow_mut();
        readers.retain(|reader| reader.strong_count() > 0);
        readers.push(Rc::downgrade(&reader));
        drop(readers);
        Ticket { task, _reader: reader }
    }

    /// Removes the tasks that nobody has read or awaited for a while.
    pub fn remove_unused(&mut self, now: Time) {
        self.tasks.retain(|task| match (&*task.state.borrow(), task.has_readers()) {
            (State::Queued, has_readers) => has_readers,
            (State::Running, _) => true,
            (State::Finished(Err(_)), _) => false,
            (State::Finished(Ok(_)), false) => now < task.expiry_time.get(),
            (State::Finished(Ok(_)), true) => {
                task.expiry_time.set(now + RESULT_TIMEOUT);
                true
            }
        });
    }

    /// Starts the queued task, among those that `is_eligible`, of the account that was served least
    /// recently and is within its limit.
    pub fn start_task(
        &mut self,
        now: Time,
        is_eligible: impl Fn(&Task) -> bool,
    ) -> Option<Rc<Task>> {
        let mut queued = (self.tasks.iter())
            .filter(|task| matches!(*task.state.borrow(), State::Queued) && is_eligible(task))
            .peekable();
        queued.peek()?;
        let mut byte_counts = BTreeMap::<Account, usize>::new();
        for task in self.tasks.iter().filter(|task| task.byte_count.get() > 0) {
            for account in task.list_accounts() {
                *byte_counts.entry(account).or_default() += task.byte_count.get();
            }
        }
        let (task, account) = queued
            .flat_map(|task| task.list_accounts().into_iter().map(move |account| (task, account)))
            .filter(|(_, account)| byte_counts.get(account).is_none_or(|&sum| sum < MAX_FIRM_BYTES))
            .min_by_key(|(_, account)| self.service_times.get(account))?;
        self.service_times.insert(account, now);
        task.state.replace(State::Running);
        task.start_time.set(now);
        Some(task.clone())
    }

    /// Stores the result of `task`, and drops results until all fit: first those without readers,
    /// and then the newest. If the oldest were dropped, the retries of their readers would drop the
    /// next, and none would finish.
    pub fn finish_task(
        &mut self,
        task: &Rc<Task>,
        result: Result<Output, Failure>,
        byte_count: usize,
        now: Time,
    ) {
        if matches!(*task.state.borrow(), State::Finished(_)) {
            return;
        }
        let mut others = Vec::from_iter(self.tasks.iter().filter(|task| task.byte_count.get() > 0));
        let mut total_count: usize = others.iter().map(|task| task.byte_count.get()).sum();
        others.sort_by_key(|task| task.start_time.get());
        let (used, unused): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|task| task.has_readers());
        if let Some(oldest) = used.first()
            && oldest.byte_count.get() + byte_count > MAX_RESULT_BYTES
            && (now - oldest.start_time.get()).as_secs() as usize
                <= oldest.byte_count.get() / MIN_BYTES_PER_SECOND
        {
            return task.set_result(Err(Failure::Unavailable), 0);
        }
        for other in unused.into_iter().chain(used.into_iter().rev()) {
            if total_count + byte_count > MAX_RESULT_BYTES {
                total_count -= other.byte_count.get();
                other.set_result(Err(Failure::Evicted), 0);
            }
        }
        task.expiry_time.set(now + RESULT_TIMEOUT);
        task.set_result(result, byte_count);
        // The result can be longer than its query. These readers ask again, and then share it.
        for other in self.tasks.iter().filter(|other| other.partition == task.partition) {
            let is_queued = matches!(*other.state.borrow(), State::Queued);
            if is_queued
                && matches!(other.query, Query::Messages(_))
                && task.can_answer(other.query)
            {
                other.set_result(Err(Failure::Evicted), 0);
            }
        }
    }

    /// Fails the queued and the running tasks.
    pub fn fail_unfinished(&self) {
        for task in &self.tasks {
            if !matches!(*task.state.borrow(), State::Finished(_)) {
                task.set_result(Err(Failure::Unavailable), 0);
            }
        }
    }

    /// Queues the running tasks again, after the process that ran them has exited.
    pub fn requeue_running(&mut self) {
        for task in &self.tasks {
            if matches!(*task.state.borrow(), State::Running) {
                task.state.replace(State::Queued);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::SnapshotFormat;

    fn request_snapshot(tasks: &mut Tasks, partition: u16, firm: u32, time: u64) -> Ticket {
        let query = Query::Snapshot { format: SnapshotFormat::Native, time: Time(time) };
        tasks.request_result(
            PartitionId(partition),
            query,
            Account::Firm(FirmId(firm)),
            Waker::noop(),
            Time(time),
        )
    }

    /// Runs the next task, and returns its partition.
    fn run_task(tasks: &mut Tasks, time: u64, byte_count: usize) -> Option<u16> {
        let task = tasks.start_task(Time(time), |_| true)?;
        tasks.finish_task(&task, Ok(Output::Snapshot(Default::default())), byte_count, Time(time));
        Some(task.partition.0)
    }

    #[test]
    fn shares_a_snapshot_among_the_requests_that_precede_its_start() {
        let mut tasks = Tasks::default();
        let mut tickets =
            Vec::from_iter((0..350).map(|firm| request_snapshot(&mut tasks, 0, firm, 1)));
        assert_eq!([2, 3].map(|time| run_task(&mut tasks, time, 1)), [Some(0), None]);
        tickets.push(request_snapshot(&mut tasks, 0, 0, 2));

        assert!(tickets.iter().all(|ticket| matches!(ticket.get_output(), Ok(Some(_)))));
        assert!(matches!(request_snapshot(&mut tasks, 0, 0, 3).get_output(), Ok(None)));
    }

    #[test]
    fn alternates_between_firms() {
        let mut tasks = Tasks::default();
        let _tickets = [(0, 1), (1, 1), (2, 1), (3, 2), (4, 2)]
            .map(|(partition, firm)| request_snapshot(&mut tasks, partition, firm, 0));

        assert_eq!(
            [1, 2, 3, 4, 5].map(|time| run_task(&mut tasks, time, 1).unwrap()),
            [0, 3, 1, 4, 2]
        );
    }

    #[test]
    fn delays_only_the_firm_whose_readers_hold_its_limit() {
        let mut tasks = Tasks::default();
        let slow_ticket = request_snapshot(&mut tasks, 0, 1, 0);
        run_task(&mut tasks, 1, MAX_FIRM_BYTES);
        let _tickets = [1, 2].map(|firm| request_snapshot(&mut tasks, firm, firm.into(), 2));

        assert_eq!([3, 4].map(|time| run_task(&mut tasks, time, 1)), [Some(2), None]);
        drop(slow_ticket);
        assert_eq!(run_task(&mut tasks, 5, 1), Some(1));
    }

    #[test]
    fn evicts_unread_results_and_then_the_newest_above_the_memory_limit() {
        let (mut tasks, mut tickets) = (Tasks::default(), Vec::new());
        for firm in 0..6 {
            let ticket = request_snapshot(&mut tasks, 0, firm, firm.into());
            run_task(&mut tasks, firm.into(), MAX_RESULT_BYTES / 4);
            tickets.extend((firm != 3).then_some(ticket));
        }

        let failures = Vec::from_iter(tickets.iter().map(|ticket| ticket.get_output().err()));
        assert_eq!(failures, [None, None, None, Some(Failure::Evicted), None]);
    }

    #[test]
    fn lets_every_retrying_reader_finish_when_their_results_exceed_the_memory_limit() {
        const READ_STEP_COUNT: u64 = 30;
        for byte_count in [MAX_RESULT_BYTES / 5, MAX_RESULT_BYTES * 2 / 3] {
            let (mut tasks, mut readers) = (Tasks::default(), Vec::new());
            let mut waiting_firms = std::collections::VecDeque::from_iter(0..12);
            for time in 0..13 * (READ_STEP_COUNT + 2) {
                if let Some(firm) = waiting_firms.pop_front() {
                    readers.push((firm, time, request_snapshot(&mut tasks, 0, firm, time)));
                    run_task(&mut tasks, time, byte_count);
                }
                readers.retain(|(firm, start_time, ticket)| {
                    let has_failed = ticket.get_output().is_err();
                    waiting_firms.extend(has_failed.then_some(*firm));
                    !has_failed && time < start_time + READ_STEP_COUNT
                });
            }

            assert_eq!(waiting_firms.len() + readers.len(), 0, "results of {byte_count} bytes");
        }
    }
}

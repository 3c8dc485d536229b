//! Attaches every connection to every partition, many in one command.
//!
//! Connections have serial numbers in order of login, and each partition has a cursor into them. So
//! a login costs no work per partition until its batch is sent, an unavailable partition only keeps
//! its cursor, and a reply names its connections by a range.
//!
//! A session's last login attaches even after its connection has ended, because only an attach
//! stores its epoch and its choice for cancel on disconnect.

use crate::Gateway;
use crate::route::Stream;
use lotus_frames::{Lease, Upstream};
use lotus_ledger::{Attach, AttachBatch, AttachError, AttachReply};
use lotus_runtime::{Context, Outcome, Process, Time};
use lotus_types::{DisconnectPolicy, LoginVersion, PartitionId, SessionId, charge_reductions};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

const MAX_BATCH_LENGTH: usize = 64;
/// How long a partition gathers logins after a batch that was not full.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// Paces a gateway's attaches over all partitions, so that a burst of logins leaves most of the
/// time of the gateway and of the replicas to trading.
const TIME_PER_ATTACH: Duration = Duration::from_micros(2);
/// The backstop for a batch that is lost without the end of its stream.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);

struct Registration {
    attach: Attach,
    version: LoginVersion,
    /// The report numbers that the member has claimed, in order of partition.
    claims: Box<[lotus_protocol::PartitionPosition]>,
    /// The close to announce at the first attach, if the connection ended before it.
    unannounced_close: Option<Lease>,
}

impl Registration {
    /// An auxiliary login makes no choice for cancel on disconnect, so it replaces no other.
    fn get_session_key(&self) -> (SessionId, bool) {
        (self.attach.session, self.attach.policy == DisconnectPolicy::Auxiliary)
    }

    fn create_attach(&self, gateway: &Gateway, partition: PartitionId) -> Attach {
        let index = self.claims.binary_search_by_key(&partition, |claim| claim.partition);
        let last_report_number =
            index.map_or(0, |index| gateway.convert_claim(&self.claims[index]));
        Attach { last_report_number, ..self.attach }
    }
}

/// A partition has at most one unanswered background batch.
#[derive(Clone, Default)]
struct Progress {
    /// Every connection below this serial number has had its reply.
    next_serial: u64,
    /// The serial numbers of the unanswered batch, and when it is repeated.
    unanswered: Option<(Range<u64>, Time)>,
    next_send_time: Time,
}

pub(super) struct Attacher {
    gateway: Rc<Gateway>,
    /// The open connections and those in `closed_serials`, by serial number.
    registrations: BTreeMap<u64, Registration>,
    /// The ended connections that some partition has yet to attach.
    closed_serials: BTreeSet<u64>,
    /// The same, by [`Registration::get_session_key`].
    closed_sessions: BTreeMap<(SessionId, bool), u64>,
    /// Indexed by partition.
    progress: Box<[Progress]>,
    /// The partition at which the next activation starts.
    next_index: usize,
}

impl Attacher {
    pub fn new(gateway: Rc<Gateway>) -> Self {
        let progress = vec![Progress::default(); gateway.routes.len()].into();
        let (registrations, closed_serials, closed_sessions) = Default::default();
        Self { gateway, registrations, closed_serials, closed_sessions, progress, next_index: 0 }
    }

    /// Returns the connection's serial number. `claims` must be in order of partition.
    pub fn insert_connection(
        &mut self,
        attach: Attach,
        version: LoginVersion,
        claims: Box<[lotus_protocol::PartitionPosition]>,
        context: &Context<Self>,
    ) -> u64 {
        let serial = self.gateway.next_attach_serial.get();
        self.gateway.next_attach_serial.set(serial + 1);
        self.registrations
            .insert(serial, Registration { attach, version, claims, unannounced_close: None });
        context.wake();
        serial
    }

    pub fn remove_connection(&mut self, serial: u64) {
        if let Some(registration) = self.registrations.remove(&serial)
            && self.closed_serials.remove(&serial)
        {
            self.closed_sessions.remove(&registration.get_session_key());
        }
    }

    /// Keeps an ended connection until it has attached everywhere, unless a higher epoch does.
    pub fn close_connection(&mut self, serial: u64, unannounced_close: Option<Lease>) {
        let Some(registration) = self.registrations.get_mut(&serial) else { return };
        registration.unannounced_close = unannounced_close;
        let (key, epoch) = (registration.get_session_key(), registration.attach.login.epoch);
        let other = self.closed_sessions.get(&key).copied();
        if serial < self.find_first_unanswered()
            || other.is_some_and(|other| self.registrations[&other].attach.login.epoch >= epoch)
        {
            return self.remove_connection(serial);
        }
        other.inspect(|&other| self.remove_connection(other));
        self.closed_serials.insert(serial);
        self.closed_sessions.insert(key, serial);
    }

    fn find_first_unanswered(&self) -> u64 {
        self.progress.iter().map(|progress| progress.next_serial).min().unwrap_or(0)
    }

    /// Continues on a new stream. Unless that `is_complete`, every connection attaches again.
    pub fn handle_open(
        &mut self,
        partition: PartitionId,
        is_complete: bool,
        context: &Context<Self>,
    ) {
        let progress = &mut self.progress[usize::from(partition.0)];
        progress.unanswered = None;
        if !is_complete {
            progress.next_serial = 0;
        }
        context.wake();
    }

    /// Records a reply, and returns the session and token of each of its open connections.
    pub fn handle_reply(
        &mut self,
        partition: PartitionId,
        reply: &AttachReply,
        context: &Context<Self>,
    ) -> Vec<(SessionId, u64)> {
        let serials = reply.serials.clone();
        let progress = &mut self.progress[usize::from(partition.0)];
        if progress.unanswered.take_if(|(expected, _)| *expected == serials).is_some() {
            progress.next_serial = serials.end;
            if serials.end < self.gateway.next_attach_serial.get() {
                context.wake();
            }
        }
        let mut connections = Vec::new();
        for serial in Vec::from_iter(self.iterate_batch(serials).map(|(&serial, _)| serial)) {
            let registration = self.registrations.get_mut(&serial).expect("it is in the batch");
            let Attach { session, login, .. } = registration.attach;
            if !self.closed_serials.contains(&serial) {
                connections.push((session, login.token));
            } else if reply
                .get_outcome(login.token)
                .is_err_and(|it| it != AttachError::PendingOutcome)
            {
                self.remove_connection(serial);
            } else if let Some(lease) = registration.unannounced_close.take() {
                self.gateway.announcements.record_change(session, lease);
            }
        }
        if !self.closed_serials.is_empty() {
            let answered = self.closed_serials.range(..self.find_first_unanswered());
            for serial in Vec::from_iter(answered.take(2 * MAX_BATCH_LENGTH).copied()) {
                self.remove_connection(serial);
            }
        }
        connections
    }

    fn iterate_batch(&self, serials: Range<u64>) -> impl Iterator<Item = (&u64, &Registration)> {
        let registrations = self.registrations.range(serials.start..);
        registrations.take_while(move |&(&serial, _)| serial < serials.end).take(MAX_BATCH_LENGTH)
    }

    /// Sends the first connections in `serials`, if there is one. Returns the serial numbers
    /// and the length of the batch.
    pub fn send_batch(
        &self,
        partition: PartitionId,
        stream: Stream,
        mut serials: Range<u64>,
    ) -> Option<(Range<u64>, usize)> {
        let (mut attaches, mut versions) = (Vec::new(), Vec::new());
        for (serial, registration) in self.iterate_batch(serials.clone()) {
            serials.end = serial + 1;
            attaches.push(registration.create_attach(&self.gateway, partition));
            versions.push(registration.version);
        }
        let length = Some(attaches.len()).filter(|&length| length > 0)?;
        charge_reductions(length);
        let batch = AttachBatch { serials: serials.clone(), attaches };
        self.gateway.send_upstream(partition, stream, &Upstream::Attach(batch, versions));
        Some((serials, length))
    }

    /// Sends the partition's next batch if it is due, and returns when to poll again.
    fn poll_partition(&mut self, index: usize, now: Time) -> Option<Time> {
        let Progress { next_serial, ref unanswered, next_send_time } = self.progress[index];
        let serials = Some(next_serial..self.gateway.next_attach_serial.get())
            .filter(|serials| !serials.is_empty())?;
        let stream = self.gateway.routes[index].get().get_stream()?;
        let due_time = unanswered.as_ref().map_or(next_send_time, |&(_, time)| time);
        if now < due_time {
            return Some(due_time);
        }
        let (serials, length) = self.send_batch(PartitionId(index as u16), stream, serials)?;
        let min_interval = if length < MAX_BATCH_LENGTH { BATCH_INTERVAL } else { Duration::ZERO };
        let interval = min_interval.max(TIME_PER_ATTACH * (length * self.progress.len()) as u32);
        let unanswered = Some((serials, now + REPLY_TIMEOUT));
        self.progress[index] = Progress { next_serial, unanswered, next_send_time: now + interval };
        Some(now + REPLY_TIMEOUT)
    }
}

impl Process for Attacher {
    type Message = Infallible;

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let (now, mut poll_time) = (context.get_time(), Time::MAX);
        for _ in 0..self.progress.len() {
            if context.get_system().should_yield() {
                poll_time = now;
                break;
            }
            poll_time =
                poll_time.min(self.poll_partition(self.next_index, now).unwrap_or(Time::MAX));
            self.next_index = (self.next_index + 1) % self.progress.len();
        }
        context.set_timer(poll_time);
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }
}

//! Links and monitors.
//!
//! Both are built from two halves: an [`ExitSubscription`] on the observed process and an
//! [`ExitNotifier`] on the watching one. For a local target this module joins the halves. For a
//! remote target a transport holds one half on each node and carries the exit between them.
//!
//! A watch fires at most once, so the number of watches bounds the signal queue.

use std::cell::RefMut;
use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};

use crate::task::{Header, Task};
use crate::{Address, Class, Context, ExitReason, Process, ProcessHandle, ProcessId};

/// Identifies a monitor or a link within its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MonitorId(u64);

/// The exit of another process. Signals are handled in [`Class::Control`], ahead of messages.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Signal {
    /// A monitored process exited.
    Down {
        /// The monitor, which has now ended.
        monitor: MonitorId,
        /// The incarnation that exited.
        process: ProcessId,
        /// Why it exited.
        reason: ExitReason,
    },
    /// A linked process exited while this one was trapping exits.
    Exit {
        /// The link, which has now ended.
        link: MonitorId,
        /// The incarnation that exited.
        process: ProcessId,
        /// Why it exited.
        reason: ExitReason,
    },
}

type Observer = Box<dyn FnOnce(ProcessId, &ExitReason)>;

#[derive(Clone, Copy, PartialEq)]
enum WatchKind {
    Monitor,
    Link,
}

struct Watch {
    kind: WatchKind,
    /// `None` if the target is remote.
    subscription: Option<ExitSubscription>,
}

/// The links and monitors of one incarnation, allocated at first use.
#[derive(Default)]
pub(crate) struct Relations {
    is_trapping_exits: bool,
    observers: BTreeMap<u64, Observer>,
    watches: BTreeMap<MonitorId, Watch>,
    exits: VecDeque<(MonitorId, ProcessId, ExitReason)>,
}

impl Header {
    fn get_relations(&self) -> RefMut<'_, Relations> {
        RefMut::map(self.relations.borrow_mut(), |relations| {
            &mut **relations.get_or_insert_default()
        })
    }

    fn add_watch(&self, id: MonitorId, kind: WatchKind) -> ExitNotifier {
        self.get_relations().watches.insert(id, Watch { kind, subscription: None });
        ExitNotifier { watcher: Rc::downgrade(&self.get_task()), id }
    }

    fn watch_local(&self, id: MonitorId, kind: WatchKind, target: &ProcessHandle) {
        let notifier = self.add_watch(id, kind);
        let subscription =
            target.subscribe_exit(move |process, reason| notifier.notify(process, reason.clone()));
        self.get_relations().watches.insert(id, Watch { kind, subscription: Some(subscription) });
    }

    fn remove_watch(&self, id: MonitorId) -> Option<Watch> {
        self.relations.borrow_mut().as_mut()?.watches.remove(&id)
    }

    /// Returns the next signal, or the reason with which a link exits this process.
    pub(crate) fn pop_signal(&self) -> Result<Option<Signal>, ExitReason> {
        let pop_exit = || self.relations.borrow_mut().as_mut()?.exits.pop_front();
        while let Some((id, process, reason)) = pop_exit() {
            let Some(watch) = self.remove_watch(id) else { continue };
            if watch.kind == WatchKind::Monitor {
                return Ok(Some(Signal::Down { monitor: id, process, reason }));
            } else if self.get_relations().is_trapping_exits {
                return Ok(Some(Signal::Exit { link: id, process, reason }));
            } else if reason != ExitReason::Normal {
                return Err(reason);
            }
        }
        Ok(None)
    }

    /// Reports the exit to every observer and ends this incarnation's own watches.
    pub(crate) fn notify_observers(&self, reason: &ExitReason) {
        let Some(relations) = self.relations.take() else { return };
        for observer in relations.observers.into_values() {
            observer(self.get_id(), reason);
        }
    }
}

/// The observed half of a link or monitor. Dropping it cancels the callback.
#[must_use = "dropping the subscription cancels it"]
pub struct ExitSubscription {
    target: Weak<dyn Task>,
    key: u64,
}

impl Drop for ExitSubscription {
    fn drop(&mut self) {
        let Some(target) = self.target.upgrade() else { return };
        let mut relations = target.get_header().relations.borrow_mut();
        let observer = relations.as_mut().and_then(|inner| inner.observers.remove(&self.key));
        // The observer's destructor may use the same relations.
        drop(relations);
        drop(observer);
    }
}

impl ProcessHandle {
    /// Calls `observer` when the current incarnation exits or, with [`ExitReason::NoProcess`], at
    /// once if none is running. It can run inside any callback, so it should only enqueue or wake.
    pub fn subscribe_exit(
        &self,
        observer: impl FnOnce(ProcessId, &ExitReason) + 'static,
    ) -> ExitSubscription {
        let header = self.0.get_header();
        let key = header.system.generate_serial();
        if header.is_running.get() {
            header.get_relations().observers.insert(key, Box::new(observer));
        } else {
            observer(header.get_id(), &ExitReason::NoProcess);
        }
        ExitSubscription { target: Rc::downgrade(&self.0), key }
    }
}

/// The watching half of a link or monitor.
pub struct ExitNotifier {
    watcher: Weak<dyn Task>,
    id: MonitorId,
}

impl ExitNotifier {
    /// Returns the id that the signal will carry.
    pub fn get_id(&self) -> MonitorId {
        self.id
    }

    /// Returns `false` once the watching process has exited or removed the link or monitor.
    pub fn is_active(&self) -> bool {
        self.watcher.upgrade().is_some_and(|watcher| {
            let relations = watcher.get_header().relations.borrow();
            relations.as_ref().is_some_and(|relations| relations.watches.contains_key(&self.id))
        })
    }

    /// Signals that `process` exited with `reason`. Does nothing unless the notifier is active.
    pub fn notify(self, process: ProcessId, reason: ExitReason) {
        if self.is_active()
            && let Some(watcher) = self.watcher.upgrade()
        {
            let header = watcher.get_header();
            header.get_relations().exits.push_back((self.id, process, reason));
            header.schedule(Class::Control);
        }
    }
}

impl<P: Process> Context<P> {
    fn get_header(&self) -> &Header {
        &self.address.cell.header
    }

    fn generate_monitor_id(&self) -> MonitorId {
        MonitorId(self.get_system().generate_serial())
    }

    /// Requests one [`Signal::Down`] when the current incarnation of `target` exits.
    /// If none is running, the signal has the reason [`ExitReason::NoProcess`].
    pub fn monitor<Q: Process>(&mut self, target: &Address<Q>) -> MonitorId {
        let id = self.generate_monitor_id();
        self.get_header().watch_local(id, WatchKind::Monitor, &target.get_handle());
        id
    }

    /// Removes `monitor`, including a signal that it has already queued.
    pub fn demonitor(&mut self, monitor: MonitorId) {
        self.get_header().remove_watch(monitor);
    }

    /// Links this process and `target`: when either exits with a reason other than
    /// [`ExitReason::Normal`], the other exits with the same reason, unless it traps exits.
    pub fn link<Q: Process>(&mut self, target: &Address<Q>) -> MonitorId {
        let id = self.generate_monitor_id();
        self.get_header().watch_local(id, WatchKind::Link, &target.get_handle());
        if target.is_running() {
            target.cell.header.watch_local(id, WatchKind::Link, &self.address.get_handle());
        }
        id
    }

    /// Removes both directions of `link`, including a signal that it has already queued.
    pub fn unlink(&mut self, link: MonitorId) {
        let subscription =
            self.get_header().remove_watch(link).and_then(|watch| watch.subscription);
        if let Some(target) = subscription.and_then(|subscription| subscription.target.upgrade()) {
            target.get_header().remove_watch(link);
        }
    }

    /// Chooses whether the exit of a linked process arrives as [`Signal::Exit`].
    pub fn set_trap_exits(&mut self, is_trapping_exits: bool) {
        self.get_header().get_relations().is_trapping_exits = is_trapping_exits;
    }

    /// Creates a monitor of a remote process. The transport completes the returned notifier.
    pub fn create_remote_monitor(&mut self) -> ExitNotifier {
        self.get_header().add_watch(self.generate_monitor_id(), WatchKind::Monitor)
    }

    /// Creates the inbound direction of a link to a remote process. The transport completes the
    /// returned notifier, and carries the outbound direction with
    /// [`ProcessHandle::subscribe_exit`] and [`ProcessHandle::create_remote_link`].
    pub fn create_remote_link(&mut self) -> ExitNotifier {
        self.address.get_handle().create_remote_link()
    }
}

impl ProcessHandle {
    /// Like [`Context::create_remote_link`], for a link that the remote process requested.
    /// The notifier is inactive if no process is running.
    pub fn create_remote_link(&self) -> ExitNotifier {
        let header = self.0.get_header();
        let id = MonitorId(header.system.generate_serial());
        if header.is_running.get() {
            header.add_watch(id, WatchKind::Link)
        } else {
            ExitNotifier { watcher: Rc::downgrade(&self.0), id }
        }
    }
}

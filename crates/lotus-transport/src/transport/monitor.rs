//! Links and monitors between processes on different nodes.
//!
//! A watch has a half on each node. Each half observes its local process and reports the exit to
//! the other, which ends the watch. A watch belongs to one node link: when that ends, each half
//! signals [`ExitReason::NoConnection`] by itself, so the two nodes never disagree for long.

use super::wire::{self, FrameKind};
use crate::{LinkId, NodeId, PeerHandler, Peers, Service};
use lotus_runtime::{
    Context, ExitNotifier, ExitReason, ExitSubscription, MonitorId, Outcome, Process,
    ProcessHandle, ProcessId,
};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;

/// Stands in a signal for a remote process whose id is not known.
const UNKNOWN_PROCESS: ProcessId = ProcessId { serial: 0, incarnation: 0 };

/// Identifies a half of a watch within its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct HalfKey {
    /// The node of the other half.
    node: NodeId,
    is_initiator: bool,
    /// Chosen by the initiator's node.
    serial: u64,
}

struct Half {
    link: LinkId,
    /// Absent for the target of a monitor.
    notifier: Option<ExitNotifier>,
    _subscription: ExitSubscription,
}

#[derive(Serialize, Deserialize)]
pub(super) enum WatchEvent {
    Start { name: String, is_link: bool },
    Exit(ProcessId, ExitReason),
    Cancel,
}

#[derive(Serialize, Deserialize)]
pub(super) struct WatchMessage {
    pub serial: u64,
    pub is_from_initiator: bool,
    pub event: WatchEvent,
}

/// The halves on the local node. Their number is bounded by the watches that live processes hold.
#[derive(Default)]
pub(crate) struct Watches {
    halves: RefCell<BTreeMap<HalfKey, Half>>,
    /// Local exits that await [`MonitorProcess`], at most one per half.
    exits: Rc<RefCell<Vec<(HalfKey, WatchEvent)>>>,
}

/// A link to, or monitor of, a process on another node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RemoteWatch {
    /// The id that the watch's signal will carry.
    pub id: MonitorId,
    key: HalfKey,
}

impl Peers {
    /// Like [`Context::monitor`], for the process that is registered as `name` on `node`. If there
    /// is no link to `node` or it ends, the signal has the reason [`ExitReason::NoConnection`].
    pub fn monitor_process<P: Process>(
        &self,
        context: &mut Context<P>,
        node: NodeId,
        name: &str,
    ) -> RemoteWatch {
        let notifier = context.create_remote_monitor();
        let event = WatchEvent::Start { name: name.to_owned(), is_link: false };
        self.start_watch(&context.get_address().get_handle(), notifier, node, event)
    }

    /// Like [`Context::link`], for the process that is registered as `name` on `node`. If the link
    /// to `node` ends, both processes get the exit reason [`ExitReason::NoConnection`].
    pub fn link_process<P: Process>(
        &self,
        context: &mut Context<P>,
        node: NodeId,
        name: &str,
    ) -> RemoteWatch {
        let notifier = context.create_remote_link();
        let event = WatchEvent::Start { name: name.to_owned(), is_link: true };
        self.start_watch(&context.get_address().get_handle(), notifier, node, event)
    }

    /// Removes `watch` on both nodes, including a signal that it has already queued here.
    pub fn cancel_watch<P: Process>(&self, context: &mut Context<P>, watch: RemoteWatch) {
        context.demonitor(watch.id);
        self.end_half(watch.key, WatchEvent::Cancel);
    }

    fn start_watch(
        &self,
        watcher: &ProcessHandle,
        notifier: ExitNotifier,
        node: NodeId,
        event: WatchEvent,
    ) -> RemoteWatch {
        let key = HalfKey { node, is_initiator: true, serial: self.generate_serial() };
        let id = notifier.get_id();
        self.send_watch_event(key, event);
        self.add_half(key, watcher, Some(notifier));
        RemoteWatch { id, key }
    }

    fn add_half(&self, key: HalfKey, process: &ProcessHandle, notifier: Option<ExitNotifier>) {
        let Some(link) = self.get_link(key.node) else {
            return notify(notifier, UNKNOWN_PROCESS, ExitReason::NoConnection);
        };
        let (exits, waker) = (self.state.watches.exits.clone(), self.state.wakers.monitor.clone());
        let _subscription = process.subscribe_exit(move |process, reason| {
            exits.borrow_mut().push((key, WatchEvent::Exit(process, reason.clone())));
            waker.wake();
        });
        self.state.watches.halves.borrow_mut().insert(key, Half { link, notifier, _subscription });
    }

    /// Removes a half and tells the other, unless their link has ended.
    fn end_half(&self, key: HalfKey, event: WatchEvent) {
        let half = self.state.watches.halves.borrow_mut().remove(&key);
        if half.is_some_and(|half| self.get_link(key.node) == Some(half.link)) {
            self.send_watch_event(key, event);
        }
    }

    /// A failure to send ends the link, and with it both halves.
    fn send_watch_event(&self, key: HalfKey, event: WatchEvent) {
        let message =
            WatchMessage { serial: key.serial, is_from_initiator: key.is_initiator, event };
        let _ =
            self.send(key.node, Service::Monitor, |output| wire::encode_value(&message, output));
    }
}

fn notify(notifier: Option<ExitNotifier>, process: ProcessId, reason: ExitReason) {
    if let Some(notifier) = notifier {
        notifier.notify(process, reason);
    }
}

pub(super) struct MonitorHandler(pub Peers);

impl PeerHandler for MonitorHandler {
    fn handle_frame(&self, from: NodeId, frame: &[u8]) {
        let peers = &self.0;
        let message: WatchMessage =
            match wire::decode_value(FrameKind::Data(Service::Monitor), frame) {
                Ok(message) => message,
                Err(error) => return peers.reset_link(from, error.into()),
            };
        let key = HalfKey {
            node: from,
            is_initiator: !message.is_from_initiator,
            serial: message.serial,
        };
        let remove_half = || peers.state.watches.halves.borrow_mut().remove(&key);
        match message.event {
            WatchEvent::Start { name, is_link } => match peers.state.system.find_process(&name) {
                Some(target) => {
                    peers.add_half(key, &target, is_link.then(|| target.create_remote_link()));
                }
                None => {
                    let event = WatchEvent::Exit(UNKNOWN_PROCESS, ExitReason::NoProcess);
                    peers.send_watch_event(key, event);
                }
            },
            WatchEvent::Exit(process, reason) => {
                notify(remove_half().and_then(|half| half.notifier), process, reason);
            }
            WatchEvent::Cancel => drop(remove_half()),
        }
    }

    fn handle_link_change(&self, node: NodeId) {
        let link = self.0.get_link(node);
        let mut halves = self.0.state.watches.halves.borrow_mut();
        let has_ended =
            |key: &HalfKey, half: &mut Half| key.node == node && Some(half.link) != link;
        for (_, half) in halves.extract_if(.., has_ended) {
            notify(half.notifier, UNKNOWN_PROCESS, ExitReason::NoConnection);
        }
    }
}

/// Sends the exits of watched processes, which can happen where sending is not possible.
pub(crate) struct MonitorProcess {
    peers: Peers,
}

impl MonitorProcess {
    pub fn new(peers: Peers) -> Self {
        Self { peers }
    }
}

impl Process for MonitorProcess {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }

    fn handle_wakeup(&mut self, _: &mut Context<Self>) -> Outcome {
        for (key, event) in self.peers.state.watches.exits.take() {
            self.peers.end_half(key, event);
        }
        Ok(())
    }
}

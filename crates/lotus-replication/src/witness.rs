//! Gossips the highest committed position of every group among all nodes, in memory.
//!
//! A node thereby has evidence of lost entries even if it holds no replica of the
//! group. It sends its table on every new link, so a restarted node has it within a round trip,
//! and to one peer in turn at each election timeout.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;

use lotus_journal::{GroupId, LogPosition};
use lotus_runtime::{Context, Outcome, Process};
use lotus_transport::{LinkId, Service};
use lotus_types::NodeId;

use crate::codec::encode_frame;
use crate::message::Message;
use crate::replicas::{Router, Services};

/// The highest committed position of each group that this node has heard of.
#[derive(Default)]
pub(crate) struct CommittedPositions(RefCell<BTreeMap<GroupId, LogPosition>>);

impl CommittedPositions {
    pub fn get_position(&self, group: GroupId) -> LogPosition {
        self.0.borrow().get(&group).copied().unwrap_or_default()
    }

    pub fn record_position(&self, group: GroupId, position: LogPosition) {
        if position > self.get_position(group) {
            self.0.borrow_mut().insert(group, position);
        }
    }
}

pub(crate) struct WitnessProcess {
    router: Rc<Router>,
    /// The last link on which each node was sent the table.
    links: BTreeMap<NodeId, LinkId>,
    round_count: usize,
}

impl WitnessProcess {
    pub fn new(router: Rc<Router>) -> Self {
        Self { router, links: BTreeMap::new(), round_count: 0 }
    }

    fn send_table(&self, node: NodeId) {
        let Services { peers, committed_positions, .. } = &*self.router.services;
        let mut positions = self.router.list_commit_positions();
        // A local position below the highest is sent too, because it can contradict another log.
        positions.retain(|&(group, position)| {
            committed_positions.record_position(group, position);
            position.index > 0 && position < committed_positions.get_position(group)
        });
        positions.extend(committed_positions.0.borrow().clone());
        for (group, position) in positions {
            let message = Message::Committed(position);
            // A failed send means that the link is down, and the next link gets the table.
            let _ = peers
                .send(node, Service::Replication, |output| encode_frame(group, &message, output));
        }
    }
}

impl Process for WitnessProcess {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        context.wake();
        context.set_timer(context.get_time() + self.router.services.options.election_timeout);
        Ok(())
    }

    /// Serves one new link in each activation.
    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let peers = &self.router.services.peers;
        let has_new_link = |&node: &NodeId| {
            peers.get_link(node).is_some_and(|link| self.links.insert(node, link) != Some(link))
        };
        if let Some(node) = peers.iterate_remote_nodes().find(has_new_link) {
            self.send_table(node);
            context.wake();
        }
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        let Services { peers, options, .. } = &*self.router.services;
        let nodes =
            Vec::from_iter(peers.iterate_remote_nodes().filter(|&node| !peers.is_suspected(node)));
        self.round_count += 1;
        if !nodes.is_empty() {
            let offset = self.round_count + peers.get_local_node().get_index();
            self.send_table(nodes[offset % nodes.len()]);
        }
        context.set_timer(context.get_time() + options.election_timeout);
        Ok(())
    }
}

//! A cluster, its clients and the event loop that runs them.
//!
//! The loop always runs the host with the earliest wakeup, and ties go to the lowest index, so a
//! [`Plan`] and a sequence of calls determine everything.

use crate::administration::Administration;
use crate::client::{
    ClientContext, DropCopyClient, Member, Receivers, Subscriber, TradeReader, Workload,
};
use crate::diagnostics::{self, Position};
use crate::network::{HostIndex, Network};
use crate::node::SimulatedNode;
use crate::plan::Plan;
use crate::random::{MILLISECOND, Random};
use lotus_check::Recording;
use lotus_placement::Layout;
use lotus_types::PartitionId;
use std::collections::BTreeSet;
use std::sync::Arc;

/// How often a condition is evaluated while waiting for it.
pub(crate) const POLL_INTERVAL: u64 = 10 * MILLISECOND;

/// The violations that ended a simulation, if any.
pub(crate) type Verdict = Result<(), Vec<String>>;

pub(crate) struct Simulation {
    pub plan: Plan,
    pub now: u64,
    pub network: Network,
    pub nodes: Vec<SimulatedNode>,
    /// The trading members, then one that sends only probes.
    pub members: Vec<Member>,
    pub subscribers: Vec<Subscriber>,
    pub receivers: Option<Receivers>,
    pub recording: Recording,
    pub administration: Administration,
    /// See [`refresh_layout`](Self::refresh_layout).
    pub layout: Arc<Layout>,
    /// The furthest that any wall clock has been ahead.
    pub max_wall_offset: u64,
    pub has_poisoned_commands: bool,
    pub has_damaged_disk: bool,
    /// Whether two zones have been without their unsynced data at the same time.
    pub has_majority_power_loss: bool,
    /// The labels of the faults that have taken effect.
    pub applied_faults: BTreeSet<String>,
    /// The number of requests in the journal, once it has been checked.
    pub request_count: u64,
    /// The longest time without trading after a tolerated fault.
    pub longest_outage: u64,
    violations: Vec<String>,
}

impl Simulation {
    /// Creates the cluster's disks. The nodes start when time first advances.
    pub fn new(plan: Plan, random: &mut Random) -> Self {
        let create_member = |index| {
            let workload = Workload::new(&plan, random.fork());
            let session = plan.create_session(plan.create_session_options(index, random));
            let id = lotus_types::SessionId(index as u32);
            Member::new(
                plan.get_member_host(index),
                id,
                session,
                plan.traffic,
                workload,
                random.fork(),
            )
        };
        let mut members = Vec::from_iter((0..=plan.member_count).map(create_member));
        // The trading members are the sessions of one process.
        let mut directory = None;
        members[..plan.member_count]
            .iter_mut()
            .for_each(|member| member.share_directory(&mut directory));
        let create_subscriber = |index| {
            let symbols = plan.instruments.iter().map(|instrument| instrument.symbol).collect();
            let options = plan.create_subscriber_options(random);
            let host = plan.get_subscriber_host(index);
            let mut subscriber = Subscriber::new(host, options.clone(), symbols, random.fork());
            subscriber.trade_reader = (index == 0 && plan.has_trade_reader)
                .then(|| TradeReader::new(host, options.clone()));
            subscriber.drop_copy = (index == 0 && plan.protection_percent > 0)
                .then(|| DropCopyClient::new(host, options, plan.get_scope(0)));
            subscriber
        };
        let subscribers = (0..plan.subscriber_count).map(create_subscriber).collect();
        let create_node = |host| SimulatedNode::new(host, &plan, random.fork());
        let nodes = (0..plan.nodes.len()).map(create_node).collect();
        let mut network = Network::new(plan.get_host_count(), plan.network, random.fork());
        Self {
            now: 0,
            nodes,
            receivers: plan.market_data.map(|options| Receivers::new(&plan, options, &mut network)),
            network,
            members,
            subscribers,
            recording: Recording::new(plan.partition_count),
            administration: Administration::default(),
            layout: Arc::new(Layout::new(plan.compute_placement())),
            max_wall_offset: 0,
            has_poisoned_commands: false,
            has_damaged_disk: false,
            has_majority_power_loss: false,
            applied_faults: BTreeSet::new(),
            request_count: 0,
            longest_outage: 0,
            violations: Vec::new(),
            plan,
        }
    }

    /// Advances time by `duration`, or to the first violation.
    pub fn run_for(&mut self, duration: u64) -> Verdict {
        let end = self.now + duration;
        while let Some((host, time)) = self.network.pop_wakeup(end) {
            self.now = self.now.max(time);
            diagnostics::set_position(self.now, Some(host));
            self.run_host(host);
            if !self.violations.is_empty() || diagnostics::has_panicked() {
                let add_position = |violation| format!("{Position}: {violation}");
                return Err(self.violations.drain(..).map(add_position).collect());
            }
        }
        self.now = end;
        diagnostics::set_position(end, None);
        Ok(())
    }

    /// Advances time until `condition` returns `Ok`. After `timeout`, its error is a violation.
    pub fn wait_until(
        &mut self,
        timeout: u64,
        condition: impl FnMut(&mut Self) -> Result<(), String>,
    ) -> Verdict {
        self.poll_until(timeout, POLL_INTERVAL, condition)
    }

    /// Like [`wait_until`](Self::wait_until), and evaluates `condition` after each `interval`.
    pub fn poll_until(
        &mut self,
        timeout: u64,
        interval: u64,
        mut condition: impl FnMut(&mut Self) -> Result<(), String>,
    ) -> Verdict {
        let deadline = self.now + timeout;
        while let Err(cause) = condition(self) {
            if self.now >= deadline {
                let timeout_ms = timeout / MILLISECOND;
                return Err(vec![format!("{Position}: after waiting {timeout_ms} ms, {cause}")]);
            }
            self.run_for(interval.min(deadline - self.now))?;
        }
        Ok(())
    }

    fn run_host(&mut self, host: HostIndex) {
        if host >= self.nodes.len() && self.members.is_empty() {
            // The clients are at the venue's other site.
        } else if let Some(receivers) = &mut self.receivers
            && host == self.plan.get_receiver_host()
        {
            receivers.run(&mut self.network, self.now);
        } else if let Some(index) = host.checked_sub(self.plan.get_subscriber_host(0)) {
            if !self.subscribers.is_empty() {
                self.access_subscriber(index, Subscriber::run);
            }
        } else if let Some(index) = host.checked_sub(self.plan.get_member_host(0)) {
            self.access_member(index, Member::run);
        } else {
            let node = &mut self.nodes[host];
            #[cfg(test)]
            lotus_types::replace_hidden_key(node.hidden_key);
            self.violations.extend(node.run(&self.plan, &mut self.network, self.now).err());
            #[cfg(test)]
            {
                node.hidden_key = lotus_types::replace_hidden_key(None);
            }
        }
    }

    pub fn access_member(
        &mut self,
        index: usize,
        operation: impl FnOnce(&mut Member, &mut ClientContext<'_>),
    ) {
        let Self { now, network, recording, violations, members, .. } = self;
        operation(
            &mut members[index],
            &mut ClientContext { now: *now, network, recording, violations },
        );
    }

    /// Replaces a member that has sent nothing by one that starts at another gateway.
    pub fn restart_member(&mut self, index: usize, first_gateway_index: usize) {
        let options = self.plan.create_session_options(index, &mut Random::new(index as u64));
        let order_lifetime = lotus_client::OrderLifetime::TwoDeadlines;
        let options =
            lotus_client::SessionOptions { first_gateway_index, order_lifetime, ..options };
        let (session, _) = self.plan.create_session(options);
        self.access_member(index, |member, context| member.replace_session(session, context));
    }

    pub fn access_subscriber(
        &mut self,
        index: usize,
        operation: impl FnOnce(&mut Subscriber, &mut ClientContext<'_>),
    ) {
        let Self { now, network, recording, violations, subscribers, .. } = self;
        let context = &mut ClientContext { now: *now, network, recording, violations };
        operation(&mut subscribers[index], context);
    }

    /// Starts or stops the members' random requests.
    pub fn set_trading(&mut self, is_trading: bool) {
        for index in 0..self.plan.member_count {
            self.access_member(index, |member, context| member.set_trading(is_trading, context));
        }
    }

    /// Returns the node that serves `partition` in the highest term.
    pub fn find_leader(&self, partition: PartitionId) -> Option<HostIndex> {
        let terms = self.nodes.iter().enumerate().filter_map(|(host, node)| {
            let status = node.get_group_status(partition)?;
            status.is_serving.then_some((status.term, host))
        });
        terms.max().map(|(_, host)| host)
    }
}

//! The faults, and what starting and ending each does. Any faults can overlap.

use crate::administration::AdminAction;
use crate::market::get_reopening_request;
use crate::network::HostIndex;
use crate::node::Damage;
use crate::random::MILLISECOND;
use crate::simulation::Simulation;
use lotus_partition::MarketRequest;
use lotus_types::{PartitionId, Symbol};

/// A direction of traffic: the sender, then the receiver.
pub(crate) type Link = (HostIndex, HostIndex);

#[derive(Clone, Debug)]
pub(crate) enum Fault {
    /// Kills the nodes, or cuts their power, and optionally damages their disks. They restart at
    /// the end of the fault.
    Stop {
        nodes: Vec<HostIndex>,
        is_power_loss: bool,
        damage: Option<Damage>,
    },
    /// Stops the nodes between two turns of their schedulers.
    Pause {
        nodes: Vec<HostIndex>,
    },
    /// Stops a node inside a turn, after `reading_count` readings of its clock.
    PauseInTurn {
        node: HostIndex,
        reading_count: u64,
        duration: u64,
    },
    Cut {
        links: Vec<Link>,
    },
    Delay {
        links: Vec<Link>,
        delay: u64,
    },
    /// Resets `percent` percent of a host's connections.
    Reset {
        host: HostIndex,
        percent: u32,
    },
    SlowDisk {
        node: HostIndex,
        delay: u64,
    },
    /// No write or background job completes, while the scheduler keeps running.
    HangDisk {
        node: HostIndex,
    },
    FillDisk {
        node: HostIndex,
    },
    /// Every file operation after the next `operation_count` fails, which stops the node inside a
    /// job. Its power is then cut.
    FailDisk {
        node: HostIndex,
        operation_count: u64,
    },
    /// Copies the disk for a later [`Damage::Rollback`].
    BackUpDisk {
        node: HostIndex,
    },
    /// Adds `delay` to each background job.
    SlowJobs {
        node: HostIndex,
        delay: u64,
    },
    /// Makes each activation of a process take `cost`.
    SlowProcessor {
        node: HostIndex,
        cost: u64,
    },
    /// Offsets the wall clock.
    StepClock {
        node: HostIndex,
        offset: i64,
    },
    /// Panics the process with this registered name.
    CrashProcess {
        node: HostIndex,
        name: String,
    },
    /// Panics one of the temporary processes named `name`, each of which serves one client.
    CrashConnection {
        node: HostIndex,
        name: &'static str,
    },
    /// Commits a command that panics on every replica.
    Poison {
        symbol: Symbol,
    },
    /// An operator sends a command twice, without waiting for its result.
    Operator {
        command: lotus_node::OperatorCommand,
    },
    /// An operator interrupts trading, and reopens at the end of the fault.
    Market {
        request: MarketRequest,
    },
    /// An operator submits a change at one node, without waiting for its result.
    ChangeReference {
        node: HostIndex,
        change: lotus_access::ReferenceChange,
    },
    /// An operator submits a change at the node `through`.
    Admin {
        through: HostIndex,
        action: AdminAction,
    },
    /// A member sends `request_count` requests at once.
    Overload {
        member: usize,
        request_count: u64,
    },
    Reconnect {
        member: usize,
        is_graceful: bool,
    },
    /// A member neither reads nor writes for `duration`.
    PauseMember {
        member: usize,
        duration: u64,
    },
    Resubscribe {
        subscriber: usize,
        partition: PartitionId,
    },
}

/// Returns the links from each of `senders` to each other host in `receivers`.
pub(crate) fn list_links(senders: &[HostIndex], receivers: &[HostIndex]) -> Vec<Link> {
    let links = senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to)));
    links.filter(|(from, to)| from != to).collect()
}

/// Returns the links between `first` and `second` in both directions.
pub(crate) fn list_two_way_links(first: &[HostIndex], second: &[HostIndex]) -> Vec<Link> {
    [list_links(first, second), list_links(second, first)].concat()
}

impl Fault {
    /// Returns the kind of the fault, without its hosts, instruments and durations.
    fn get_label(&self) -> String {
        let text = format!("{self:?}");
        let variant = text.split(' ').next().unwrap_or_default();
        let detail = match self {
            Self::Stop { damage: Some(damage), .. } => &format!("{damage:?}"),
            Self::Stop { is_power_loss: true, .. } => "power loss",
            Self::Stop { .. } => "kill",
            Self::Cut { links } => {
                let is_two_way = links.iter().all(|&(from, to)| links.contains(&(to, from)));
                match (is_two_way, links.len()) {
                    (true, 2) | (false, 1) => "single link",
                    (true, _) => "full",
                    (false, _) => "one way",
                }
            }
            Self::StepClock { offset: ..0, .. } => "backward",
            Self::StepClock { .. } => "forward",
            Self::CrashProcess { name, .. } => {
                name.trim_end_matches(|character: char| !character.is_ascii_lowercase())
            }
            Self::CrashConnection { name, .. } => name,
            Self::Admin { action, .. } => {
                &format!("{action:?}").replace(|it: char| !it.is_alphabetic(), "")
            }
            Self::Market { request: MarketRequest::EndDay { .. } } => "end of day",
            Self::Market { request: MarketRequest::Halt { .. } } => "halt",
            Self::Market { .. } => "phase",
            _ => return variant.to_owned(),
        };
        format!("{variant} {detail}")
    }
}

impl Simulation {
    pub fn start_fault(&mut self, fault: &Fault) {
        tracing::info!(?fault, "fault starts");
        self.refresh_layout();
        self.set_fault(fault, true);
        if self.trigger_fault(fault) {
            self.applied_faults.insert(fault.get_label());
        }
    }

    pub fn end_fault(&mut self, fault: &Fault) {
        tracing::info!(?fault, "fault ends");
        self.set_fault(fault, false);
    }

    /// Changes the conditions that last while `fault` is active.
    fn set_fault(&mut self, fault: &Fault, is_active: bool) {
        let count_change = if is_active { 1 } else { -1 };
        let select = |value: u64| if is_active { value } else { 0 };
        let now = self.now;
        match *fault {
            Fault::Stop { ref nodes, .. } => {
                nodes.iter().for_each(|&node| self.nodes[node].faults.stop_count += count_change);
            }
            Fault::Pause { ref nodes } => {
                nodes.iter().for_each(|&node| self.nodes[node].faults.pause_count += count_change);
            }
            Fault::Cut { ref links } if is_active => {
                links.iter().for_each(|&(from, to)| self.network.block_link(from, to));
            }
            Fault::Cut { ref links } => {
                links.iter().for_each(|&(from, to)| self.network.unblock_link(from, to, now));
            }
            Fault::Delay { ref links, delay } => {
                for &(from, to) in links {
                    self.network.set_extra_delay(from, to, select(delay));
                }
            }
            Fault::Operator { command } => _ = self.poll_operator_command(command),
            Fault::Admin { through, action: AdminAction::Drain(node) } if !is_active => {
                self.end_drain(through, node)
            }
            Fault::SlowDisk { node, delay } => self.nodes[node].faults.disk_delay = select(delay),
            Fault::Market { request } if is_active => self.submit_market_request(request),
            Fault::Market { request } => self.submit_market_request(get_reopening_request(request)),
            Fault::HangDisk { node } => self.nodes[node].faults.hang_count += count_change,
            Fault::FillDisk { node } => self.nodes[node].set_disk_full(is_active),
            Fault::FailDisk { node, operation_count } => {
                self.nodes[node].set_disk_failure(is_active.then_some(operation_count));
            }
            Fault::SlowJobs { node, delay } => self.nodes[node].faults.job_delay = select(delay),
            Fault::SlowProcessor { node, cost } => {
                self.nodes[node].faults.activation_cost = select(cost);
            }
            Fault::StepClock { node, offset } => {
                self.nodes[node].faults.wall_offset = if is_active { offset } else { 0 };
                self.max_wall_offset = self.max_wall_offset.max(offset.max(0) as u64);
            }
            _ => {}
        }
        (0..self.nodes.len()).for_each(|node| self.network.wake_host(node, now));
    }

    /// Does what happens once, at the start of `fault`. Returns false if its target is not running.
    fn trigger_fault(&mut self, fault: &Fault) -> bool {
        let now = self.now;
        match *fault {
            Fault::Stop { ref nodes, is_power_loss, damage } => {
                for &node in nodes {
                    // Without syncs a power loss loses data. A second zone may do that only if
                    // every loss is detectable, which that of an old disk is not.
                    let is_synced = self.plan.is_synced();
                    let is_tolerated = is_synced || self.may_lose_data(node);
                    let is_allowed = self.plan.allows_majority_power_loss && !self.has_damaged_disk;
                    let is_power_loss = is_power_loss && (is_tolerated || is_allowed);
                    self.has_majority_power_loss |= is_power_loss && !is_tolerated;
                    if damage.is_some() && self.is_other_zone_incomplete(node) {
                        self.applied_faults.insert("LossDuringBackfill".to_owned());
                    }
                    self.has_damaged_disk |= damage.is_some();
                    self.nodes[node].stop(is_power_loss, &mut self.network, now);
                    if is_power_loss && !is_synced {
                        self.nodes[node].record_data_loss();
                    }
                    damage.inspect(|&damage| self.nodes[node].damage_disk(damage));
                }
            }
            Fault::PauseInTurn { node, reading_count, duration } => {
                self.nodes[node].schedule_pause(reading_count, duration);
            }
            Fault::Reset { host, percent } => {
                self.network.reset_connections(host, percent, 20 * MILLISECOND, now);
            }
            Fault::ChangeReference { node, ref change } => {
                return self.change_reference(node, change.clone());
            }
            Fault::Admin { through, action } => return self.start_admin_action(through, action),
            Fault::BackUpDisk { node } => self.nodes[node].back_up_disk(),
            Fault::CrashProcess { node, ref name } => {
                return self.nodes[node].crash_process(name, now);
            }
            Fault::CrashConnection { node, name } => {
                return self.nodes[node].crash_connection(name, now);
            }
            Fault::Poison { symbol } => {
                self.has_poisoned_commands = true;
                let leader = self.find_leader(self.plan.get_partition(symbol));
                return leader
                    .is_some_and(|leader| self.nodes[leader].poison_instrument(symbol, now));
            }
            Fault::Overload { member, request_count } => {
                self.access_member(member, |member, context| {
                    member.send_burst(request_count, context);
                });
            }
            Fault::Reconnect { member, is_graceful } => {
                self.access_member(member, |member, context| {
                    member.reconnect(is_graceful, context)
                });
            }
            Fault::PauseMember { member, duration } => {
                self.access_member(member, |member, context| {
                    member.pause_until(now + duration, context);
                });
            }
            Fault::Resubscribe { subscriber, partition } => {
                self.access_subscriber(subscriber, |subscriber, context| {
                    subscriber.resubscribe(partition, context);
                });
            }
            _ => {}
        }
        true
    }
}

//! Draws faults at random.
//!
//! [`FaultGenerator`] goes beyond the promises, except that at most one zone has a damaged disk at
//! any time, because nothing protects an order whose two copies are both gone.
//! [`generate_tolerated_fault`] stays within them.

use crate::fault::{Fault, list_links, list_two_way_links};
use crate::market::draw_market_request;
use crate::network::HostIndex;
use crate::node::Damage;
use crate::protection::{generate_operator_command, generate_reference_change};
use crate::random::{MICROSECOND, MILLISECOND, Random, SECOND};
use crate::simulation::Simulation;
use lotus_runtime::ProcessTree;
use lotus_types::PartitionId;

#[derive(Clone, Copy, Debug)]
enum FaultKind {
    Kill,
    PowerLoss,
    DiskDamage,
    Pause,
    PauseInTurn,
    Cut,
    OneWayCut,
    LinkCut,
    Delay,
    Reset,
    SlowDisk,
    HangDisk,
    FillDisk,
    FailDisk,
    SlowJobs,
    SlowProcessor,
    StepClock,
    CrashProcess,
    CrashConnection,
    Poison,
    Overload,
    Reconnect,
    PauseMember,
    Resubscribe,
}

/// The kinds with their relative frequencies.
const WEIGHTED_KINDS: [(FaultKind, usize); 24] = [
    (FaultKind::Kill, 3),
    (FaultKind::PowerLoss, 3),
    (FaultKind::DiskDamage, 4),
    (FaultKind::Pause, 2),
    (FaultKind::PauseInTurn, 2),
    (FaultKind::Cut, 3),
    (FaultKind::OneWayCut, 3),
    (FaultKind::LinkCut, 3),
    (FaultKind::Delay, 2),
    (FaultKind::Reset, 4),
    (FaultKind::SlowDisk, 3),
    (FaultKind::HangDisk, 2),
    (FaultKind::FillDisk, 1),
    (FaultKind::FailDisk, 2),
    (FaultKind::SlowJobs, 2),
    (FaultKind::SlowProcessor, 2),
    (FaultKind::StepClock, 1),
    (FaultKind::CrashProcess, 6),
    (FaultKind::CrashConnection, 3),
    (FaultKind::Poison, 1),
    (FaultKind::Overload, 2),
    (FaultKind::Reconnect, 4),
    (FaultKind::PauseMember, 1),
    (FaultKind::Resubscribe, 3),
];

/// Draws from a subset of the fault kinds. A different subset per seed makes the interactions of a
/// few kinds likelier than a mix of all kinds would.
pub(crate) struct FaultGenerator {
    kinds: Vec<FaultKind>,
    random: Random,
}

impl FaultGenerator {
    pub fn new(mut random: Random) -> Self {
        let percent = random.choose(&[15, 30, 60, 100]);
        let mut kinds = vec![random.choose(&WEIGHTED_KINDS).0];
        for (kind, weight) in WEIGHTED_KINDS {
            if random.draw_chance(percent) {
                kinds.extend(std::iter::repeat_n(kind, weight));
            }
        }
        Self { kinds, random }
    }

    /// Returns a fault that is meant to last for `duration`.
    pub fn generate_fault(&mut self, simulation: &Simulation, duration: u64) -> Fault {
        let (random, plan) = (&mut self.random, &simulation.plan);
        let partition = PartitionId(random.draw_index(plan.partition_count.into()) as u16);
        let node = draw_node(simulation, partition, random);
        let all_nodes = Vec::from_iter(0..plan.nodes.len());
        let nodes = match random.draw_uniform(0..=9) {
            0 => all_nodes.clone(),
            1 | 2 => plan.list_zone_nodes(node),
            _ => vec![node],
        };
        // The other side of a network fault: the remaining nodes, and sometimes the clients.
        let host_count =
            if random.draw_chance(30) { plan.get_host_count() } else { all_nodes.len() };
        let others = Vec::from_iter((0..host_count).filter(|host| !nodes.contains(host)));
        let others = if others.is_empty() { all_nodes } else { others };
        let member = random.draw_index(plan.member_count);
        if plan.protection_percent > 0 && random.draw_chance(15) {
            return match random.draw_chance(50) {
                true => Fault::Operator { command: generate_operator_command(plan, random) },
                false => {
                    Fault::ChangeReference { node, change: generate_reference_change(plan, random) }
                }
            };
        }
        if plan.has_market_features && random.draw_chance(15) {
            return Fault::Market { request: draw_market_request(&plan.instruments, random) };
        }
        match random.choose(&self.kinds) {
            FaultKind::Kill => Fault::Stop { nodes, is_power_loss: false, damage: None },
            FaultKind::PowerLoss => Fault::Stop { nodes, is_power_loss: true, damage: None },
            FaultKind::DiskDamage if random.draw_chance(20) => Fault::BackUpDisk { node },
            FaultKind::DiskDamage => {
                let damage = simulation.may_lose_data(node).then(|| draw_damage(random));
                Fault::Stop { nodes: vec![node], is_power_loss: random.draw_chance(50), damage }
            }
            FaultKind::Pause => Fault::Pause { nodes },
            FaultKind::PauseInTurn => {
                Fault::PauseInTurn { node, reading_count: random.draw_uniform(0..=60), duration }
            }
            FaultKind::Cut => Fault::Cut { links: list_two_way_links(&nodes, &others) },
            FaultKind::OneWayCut => Fault::Cut { links: draw_direction(&nodes, &others, random) },
            FaultKind::LinkCut => {
                let other = [random.choose(&others)];
                let is_two_way = random.draw_chance(50);
                let one_way = draw_direction(&[node], &other, random);
                Fault::Cut {
                    links: if is_two_way { list_two_way_links(&[node], &other) } else { one_way },
                }
            }
            FaultKind::Delay => Fault::Delay {
                links: draw_direction(&nodes, &others, random),
                delay: random.draw_logarithmic(500 * MICROSECOND..=300 * MILLISECOND),
            },
            FaultKind::Reset => Fault::Reset { host: node, percent: random.choose(&[15, 50, 100]) },
            FaultKind::SlowDisk => {
                let delay = random.draw_logarithmic(MILLISECOND..=200 * MILLISECOND);
                Fault::SlowDisk { node, delay }
            }
            FaultKind::HangDisk => Fault::HangDisk { node },
            FaultKind::FillDisk => Fault::FillDisk { node },
            FaultKind::FailDisk => {
                Fault::FailDisk { node, operation_count: random.draw_logarithmic(1..=100) }
            }
            FaultKind::SlowJobs => {
                let delay = random.draw_logarithmic(MILLISECOND..=200 * MILLISECOND);
                Fault::SlowJobs { node, delay }
            }
            FaultKind::SlowProcessor => {
                let cost = random.draw_logarithmic(10 * MICROSECOND..=MILLISECOND);
                Fault::SlowProcessor { node, cost }
            }
            FaultKind::StepClock => {
                let offset = random.draw_logarithmic(MILLISECOND..=10 * SECOND) as i64;
                Fault::StepClock { node, offset: random.choose(&[offset, -offset]) }
            }
            FaultKind::CrashProcess => draw_process_crash(simulation, node, random),
            FaultKind::CrashConnection => {
                let name = random.choose(&["session", "session", "subscriber"]);
                let has_process =
                    |node: &usize| !simulation.nodes[*node].list_processes(name).is_empty();
                let hosts = Vec::from_iter((0..plan.nodes.len()).filter(has_process));
                let node = if hosts.is_empty() { node } else { random.choose(&hosts) };
                Fault::CrashConnection { node, name }
            }
            FaultKind::Poison => Fault::Poison { symbol: random.choose(&plan.instruments).symbol },
            FaultKind::Overload => {
                Fault::Overload { member, request_count: random.draw_logarithmic(20..=1500) }
            }
            FaultKind::Reconnect => {
                Fault::Reconnect { member, is_graceful: random.draw_chance(25) }
            }
            FaultKind::PauseMember => Fault::PauseMember { member, duration },
            FaultKind::Resubscribe => Fault::Resubscribe {
                subscriber: random.draw_index(plan.subscriber_count),
                partition,
            },
        }
    }
}

/// Returns a fault that affects only a minority of each group, so trading must resume in 1 s.
pub(crate) fn generate_tolerated_fault(simulation: &Simulation, random: &mut Random) -> Fault {
    let plan = &simulation.plan;
    let partition = PartitionId(random.draw_index(plan.partition_count.into()) as u16);
    let node = draw_node(simulation, partition, random);
    let mut nodes = if random.draw_chance(25) { plan.list_zone_nodes(node) } else { vec![node] };
    let placement = &simulation.layout.placement;
    if placement.iterate_all_groups().all(|group| placement.get_voters(group).len() == 5)
        && random.draw_chance(60)
    {
        let mut voters = placement.get_voters(lotus_transport::GroupId(partition.0)).to_vec();
        nodes = [2, 4].map(|count| voters.remove(random.draw_index(count)).get_index()).into();
    }
    let others = Vec::from_iter((0..plan.nodes.len()).filter(|other| !nodes.contains(other)));
    match random.draw_uniform(0..=9) {
        0 | 1 => {
            let damage = random.draw_chance(30).then(|| draw_damage(random));
            Fault::Stop { nodes, is_power_loss: random.draw_chance(50), damage }
        }
        2 => Fault::Pause { nodes },
        3 => Fault::Cut { links: list_two_way_links(&nodes, &others) },
        4 => Fault::Cut { links: draw_direction(&nodes, &others, random) },
        5 => Fault::Cut { links: list_two_way_links(&[node], &[random.choose(&others)]) },
        6 => Fault::Cut { links: draw_direction(&[node], &[random.choose(&others)], random) },
        7 => Fault::HangDisk { node },
        8 => Fault::SlowDisk { node, delay: 50 * MILLISECOND },
        _ => draw_process_crash(simulation, node, random),
    }
}

/// Returns the leader of `partition` half the time, and otherwise any node.
fn draw_node(simulation: &Simulation, partition: PartitionId, random: &mut Random) -> HostIndex {
    let leader = random.draw_chance(50).then(|| simulation.find_leader(partition)).flatten();
    leader.unwrap_or_else(|| random.draw_index(simulation.nodes.len()))
}

fn draw_damage(random: &mut Random) -> Damage {
    random.choose(&[Damage::Wipe, Damage::Rollback, Damage::Corrupt])
}

fn draw_direction(
    first: &[HostIndex],
    second: &[HostIndex],
    random: &mut Random,
) -> Vec<(HostIndex, HostIndex)> {
    if random.draw_chance(50) { list_links(first, second) } else { list_links(second, first) }
}

/// Picks a process by a random descent of the supervision tree, so that rare kinds of process are
/// not outnumbered by instruments. Deep subtrees are likelier, because they hold more kinds. The
/// descent sometimes stops at a supervisor below the root.
fn draw_process_crash(simulation: &Simulation, node: HostIndex, random: &mut Random) -> Fault {
    let tree = simulation.nodes[node].get_process_tree();
    let mut process = tree.as_ref();
    while let Some(parent) = process.filter(|process| !process.children.is_empty()) {
        let weighted = parent
            .children
            .iter()
            .flat_map(|child| std::iter::repeat_n(child, count_levels(child)));
        process = Some(random.choose(&Vec::from_iter(weighted)));
        if random.draw_chance(15) {
            break;
        }
    }
    Fault::CrashProcess {
        node,
        name: process.map(|leaf| leaf.name.to_string()).unwrap_or_default(),
    }
}

fn count_levels(tree: &ProcessTree) -> usize {
    1 + tree.children.iter().map(count_levels).max().unwrap_or(0)
}

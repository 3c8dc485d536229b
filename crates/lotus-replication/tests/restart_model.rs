//! An exhaustive check of the rule by which a replica resumes without a full Recovery
//! (`src/consensus/lineage.rs`, `journal/restart-without-everyone.md`).
//!
//! The property is that **a replica which votes again has every promise that its node has made**.
//! What follows is then an ordinary Raft restart. So the model has no elections: the log is one fixed
//! sequence of configurations, a disk is a prefix of it, and any recovered node can lead the next
//! entry. Each probe is a step of its own. The group simulator covers terms, conflicting entries and message delays.

use stateright::{Checker, Model, Property};

const NODE_COUNT: usize = 5;
/// Only the nodes below this restart. Any other can be silent for any time.
const RESTARTING_COUNT: usize = 2;

/// The voters and the nonvoting members, as bit sets. The two nodes that join three voters are in both.
#[derive(Clone, Copy)]
struct Configuration(u8, u8);

impl Configuration {
    fn has_voter(self, node: usize) -> bool {
        self.0 >> node & 1 == 1
    }

    fn get_members(self) -> u8 {
        self.0 | self.1
    }

    fn is_quorum(self, nodes: u8) -> bool {
        let is_majority = |voters: u8| 2 * (nodes & voters).count_ones() > voters.count_ones();
        is_majority(self.0) && is_majority(self.0 & !self.1)
    }

    fn has_holder(self, node: usize) -> bool {
        let is_growing = (self.0.count_ones(), (self.1 & !self.0).count_ones()) == (3, 2);
        self.has_voter(node) || (is_growing && self.1 >> node & 1 == 1)
    }
}

/// A deliberate defect of the rule.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    TrustAnyDisk,
    TrustRecordAlone,
    TrustOneHolder,
    KeepOtherLineage,
    KeepLineageOfFormerVoter,
    LearnUnconfirmedLineage,
    KeepRecordInRecovery,
    SkipSecondRound,
    ExcuseAfterMove,
    KeepLineageInCatchUp,
    LearnLineageFromHolder,
}

/// A data directory, and the memory of its machine.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Machine {
    /// The index of the last stored entry.
    index: u8,
    /// The highest index that it has acknowledged, if the record is valid.
    record: Option<u8>,
    /// For each restarting node, the machine whose current lineage this one holds.
    held: [Option<u8>; RESTARTING_COUNT],
    /// For each of those, the last commit index at which the process of that lineage was running.
    confirmed_commits: [u8; RESTARTING_COUNT],
    /// For each of those, the skipped index up to which another holder must confirm it, or 0.
    skipped_indexes: [u8; RESTARTING_COUNT],
    /// Whether the node has run on its other machine since this record's last round.
    is_outdated: bool,
}

impl Machine {
    /// Returns the lineage of `owner` that it holds, unless that is suspended.
    fn find_lineage(&self, owner: usize) -> Option<u8> {
        self.held[owner].filter(|_| self.skipped_indexes[owner] == 0)
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Round {
    answerers: u8,
    /// The answerers that have reached their floors, and those that hold the prober's lineage.
    trusted_nodes: u8,
    holders: u8,
    /// The highest index among the answerers, and among the holders.
    index: u8,
    holder_index: u8,
    has_restarted_answerer: bool,
    is_second: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Phase {
    Probing(Round),
    BelowFloor(u8),
    Recovered,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Node {
    machines: [Machine; 2],
    active: u8,
    phase: Phase,
    /// The highest committed index that any process of the node has acknowledged.
    promised_index: u8,
    /// The last entry that its process has led, which it need not have stored.
    led_index: u8,
    /// Whether it has yet to reach the commit index since its restart.
    is_awaiting_leader: bool,
    /// Whether it has changed its machine since it last recovered.
    has_moved: bool,
}

impl Node {
    fn get_machine(&self) -> &Machine {
        &self.machines[usize::from(self.active)]
    }

    fn get_machine_mut(&mut self) -> &mut Machine {
        &mut self.machines[usize::from(self.active)]
    }
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct State {
    nodes: [Node; NODE_COUNT],
    commit_index: u8,
    /// The leader of the entry after `commit_index`, and the nodes whose acknowledgements it counts.
    leader: Option<usize>,
    counted_nodes: u8,
    restart_count: u8,
}

impl State {
    fn has_lost_data(&self, id: usize) -> bool {
        let (node, is_counted) = (&self.nodes[id], self.counted_nodes >> id & 1 == 1);
        let index = if is_counted { self.commit_index + 1 } else { node.promised_index };
        node.get_machine().index < index
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Lead(usize),
    Store(usize),
    /// Stores the committed entries up to `index`, and sees only the last of them.
    CatchUp {
        node: usize,
        index: u8,
    },
    /// An operator states, correctly, that the disks of the node and its answerers are current.
    ResumeWithout(usize),
    /// The second node answers the first with its id on a new link.
    ConfirmLineage(usize, usize),
    Probe {
        from: usize,
        to: usize,
    },
    /// Starts a new process on `machine`, with a disk that ends at `index`.
    Restart {
        node: usize,
        machine: u8,
        index: u8,
        is_rebooted: bool,
    },
}

struct Group {
    log: &'static [Configuration],
    restarting_count: usize,
    max_restart_count: u8,
    has_operator: bool,
    defect: Option<Defect>,
}

impl Group {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn get_configuration(&self, index: u8) -> Configuration {
        self.log[usize::from(index)]
    }

    fn count_nodes(&self) -> usize {
        let nodes = self.log.iter().fold(0, |nodes, it| nodes | it.get_members());
        nodes.count_ones() as usize
    }

    fn store_entry(&self, state: &mut State, id: usize) {
        let node = &mut state.nodes[id];
        let machine = node.get_machine_mut();
        let previous = self.get_configuration(machine.index);
        machine.index = (machine.index + 1).min(state.commit_index + 1);
        let (index, configuration) = (machine.index, self.get_configuration(machine.index));
        machine.record = machine.record.map(|_| index);
        for (owner, held) in machine.held.iter_mut().enumerate() {
            let is_kept = [id, owner].into_iter().all(|node| {
                configuration.has_voter(node)
                    || (configuration.has_holder(node) && !previous.has_voter(node))
            });
            held.take_if(|_| !is_kept && !self.has_defect(Defect::KeepLineageOfFormerVoter));
        }
        if index <= state.commit_index {
            node.promised_index = node.promised_index.max(index);
            return;
        }
        // An acknowledgement counts even if its sender has since crashed.
        state.counted_nodes |= u8::from(configuration.has_voter(id)) << id;
        if configuration.is_quorum(state.counted_nodes) {
            for id in (0..NODE_COUNT).filter(|id| state.counted_nodes >> id & 1 == 1) {
                state.nodes[id].promised_index = index;
            }
            (state.commit_index, state.leader, state.counted_nodes) = (index, None, 0);
        }
    }

    fn catch_up(&self, state: &mut State, id: usize, index: u8) {
        let machine = state.nodes[id].get_machine_mut();
        for owner in 0..RESTARTING_COUNT {
            let is_confirmed =
                machine.confirmed_commits[owner] >= index && machine.skipped_indexes[owner] == 0;
            if !is_confirmed && !self.has_defect(Defect::KeepLineageInCatchUp) {
                machine.skipped_indexes[owner] = index;
            }
        }
        machine.index = index - 1;
        self.store_entry(state, id);
    }

    fn can_resume_without(&self, state: &State, id: usize, round: Round) -> bool {
        let (nodes, index) = (round.answerers | 1 << id, state.nodes[id].get_machine().index);
        self.has_operator
            && self.get_configuration(round.index.max(index)).is_quorum(nodes)
            && (0..NODE_COUNT).all(|id| nodes >> id & 1 == 0 || !state.has_lost_data(id))
    }

    fn resume_without(&self, state: &mut State, id: usize, round: Round) {
        let node = &mut state.nodes[id];
        let index = node.get_machine().index;
        *node.get_machine_mut() = Machine { index, ..Machine::default() };
        node.phase = Phase::BelowFloor(round.index.max(index));
        // The command is refused until the operator has erased the other machine.
        if node.has_moved && !self.has_defect(Defect::ExcuseAfterMove) {
            node.machines[usize::from(1 - node.active)] = Machine::default();
        }
    }

    /// Returns whether node `id` may learn the id of `owner`.
    fn may_learn_lineage(&self, state: &State, id: usize, owner: usize) -> bool {
        let index = state.nodes[id].get_machine().index;
        let configuration = self.get_configuration(index);
        let is_holder = |node| {
            configuration.has_voter(node)
                || (configuration.has_holder(node) && index <= state.commit_index)
        };
        let is_confirmed = !matches!(state.nodes[owner].phase, Phase::Probing(_))
            || self.has_defect(Defect::LearnUnconfirmedLineage);
        is_confirmed
            && id != owner
            && is_holder(id)
            && is_holder(owner)
            && state.nodes[id].phase == Phase::Recovered
    }

    fn restart_node(&self, state: &mut State, id: usize, index: u8, is_rebooted: bool) {
        let node = &mut state.nodes[id];
        let active = node.active;
        (node.phase, node.led_index) = (Phase::Probing(Round::default()), 0);
        node.is_awaiting_leader = true;
        let machine = node.get_machine_mut();
        machine.index = index;
        let is_verified = |record| record <= index || self.has_defect(Defect::TrustAnyDisk);
        if is_rebooted || !machine.record.is_some_and(is_verified) {
            *machine = Machine { index, ..Machine::default() };
            // Nobody holds the id that it draws.
            for machine in state.nodes.iter_mut().flat_map(|node| &mut node.machines) {
                machine.held[id].take_if(|held| *held == active);
            }
        }
        if state.leader.take_if(|leader| *leader == id).is_some() {
            state.counted_nodes = 0;
        }
        let other = &mut state.nodes[id].machines[usize::from(1 - active)];
        // Each restart chooses its disk anew.
        (other.is_outdated, other.index) = (other.record.is_some(), 0);
        state.restart_count += 1;
    }

    fn probe_node(&self, state: &mut State, from: usize, to: usize) {
        let Node { phase: Phase::Probing(mut round), active, .. } = state.nodes[from] else {
            return;
        };
        if state.leader == Some(to) {
            state.counted_nodes &= !(1 << from);
        }
        round.trusted_nodes |= u8::from(state.nodes[to].phase == Phase::Recovered) << to;
        let Node { led_index, is_awaiting_leader, .. } = state.nodes[to];
        round.has_restarted_answerer |= is_awaiting_leader;
        let answerer = state.nodes[to].get_machine_mut();
        answerer.held[from]
            .take_if(|held| *held != active && !self.has_defect(Defect::KeepOtherLineage));
        (round.answerers, round.index) =
            (round.answerers | 1 << to, round.index.max(answerer.index).max(led_index));
        if answerer.find_lineage(from) == Some(active) {
            round.holders |= 1 << to;
            round.holder_index = round.holder_index.max(answerer.index);
        }

        let node = &mut state.nodes[from];
        let &Machine { index, record, .. } = node.get_machine();
        let (floor, own_bit) = (round.index.max(index), 1 << from);
        let configuration = self.get_configuration(floor);
        let has_holders = (self.get_configuration(round.holder_index.max(index)))
            .is_quorum(round.holders | own_bit)
            || self.has_defect(Defect::TrustRecordAlone)
            || (self.has_defect(Defect::TrustOneHolder) && round.holders != 0);
        let is_complete = configuration.get_members() & !(round.answerers | own_bit) == 0
            || (configuration.get_members() & own_bit == 0
                && configuration.is_quorum(round.trusted_nodes));
        node.phase = if record.is_some() && has_holders {
            node.get_machine_mut().is_outdated = false;
            Phase::Recovered
        } else if is_complete
            && round.has_restarted_answerer
            && !round.is_second
            && !self.has_defect(Defect::SkipSecondRound)
        {
            Phase::Probing(Round { is_second: true, ..Round::default() })
        } else if is_complete {
            if !self.has_defect(Defect::KeepRecordInRecovery) {
                *node.get_machine_mut() = Machine { index, ..Machine::default() };
            } else {
                node.get_machine_mut().record = Some(index);
            }
            Phase::BelowFloor(floor)
        } else {
            Phase::Probing(round)
        };
    }

    /// Ends Recoveries and hands out lineages as early as possible, which allows the most resumptions.
    fn advance_nodes(&self, state: &mut State) {
        for node in &mut state.nodes {
            let index = node.get_machine().index;
            if matches!(node.phase, Phase::BelowFloor(floor) if floor <= index) {
                (node.phase, node.get_machine_mut().record) = (Phase::Recovered, Some(index));
            }
            node.is_awaiting_leader &= node.phase != Phase::Recovered || index < state.commit_index;
            node.has_moved &= self.has_operator && node.phase != Phase::Recovered;
        }
        for owner in 0..self.restarting_count {
            let (active, commit_index) = (state.nodes[owner].active, state.commit_index);
            for id in 0..NODE_COUNT {
                let may_learn = self.may_learn_lineage(state, id, owner);
                let machine = state.nodes[id].get_machine_mut();
                if may_learn && *machine.held[owner].get_or_insert(active) == active {
                    machine.confirmed_commits[owner] = commit_index;
                    machine.skipped_indexes[owner] = 0;
                }
                self.confirm_through_holders(state, id, owner);
                let machine = state.nodes[id].get_machine_mut();
                // Equivalent states must be equal.
                if machine.held[owner].is_none() {
                    machine.skipped_indexes[owner] = 0;
                }
                if machine.held[owner].is_none()
                    || machine.confirmed_commits[owner] <= machine.index
                {
                    machine.confirmed_commits[owner] = 0;
                }
            }
        }
    }

    /// Lets every other holder confirm the lineage of `owner` that node `id` has.
    fn confirm_through_holders(&self, state: &mut State, id: usize, owner: usize) {
        for other in (0..NODE_COUNT).filter(|&other| other != id && id != owner) {
            let holder = *state.nodes[other].get_machine();
            let are_recovered =
                [id, other].map(|id| state.nodes[id].phase) == [Phase::Recovered; 2];
            let Some(lineage) = holder.find_lineage(owner).filter(|_| are_recovered) else {
                continue;
            };
            let commit = holder.index.min(state.commit_index);
            let machine = state.nodes[id].get_machine_mut();
            if self.has_defect(Defect::LearnLineageFromHolder) {
                machine.held[owner].get_or_insert(lineage);
            }
            if machine.held[owner] == Some(lineage) && commit >= machine.skipped_indexes[owner] {
                machine.skipped_indexes[owner] = 0;
                machine.confirmed_commits[owner] = machine.confirmed_commits[owner].max(commit);
            }
        }
    }

    /// The fault model: the nodes that have lost data, or have returned to an earlier machine and its
    /// disk, are a minority of every configuration.
    fn is_within_promise(&self, state: &State) -> bool {
        let has_lost_data =
            |&id: &usize| state.has_lost_data(id) || state.nodes[id].get_machine().is_outdated;
        let nodes = (0..NODE_COUNT).filter(has_lost_data).fold(0, |nodes, id| nodes | 1 << id);
        !self.log.iter().any(|configuration| configuration.is_quorum(nodes))
    }
}

impl Model for Group {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (machines, phase) = Default::default();
        let node = Node {
            machines,
            active: 0,
            phase: Phase::BelowFloor(phase),
            promised_index: 0,
            led_index: 0,
            is_awaiting_leader: false,
            has_moved: false,
        };
        let nodes = [node; NODE_COUNT];
        let mut state =
            State { nodes, commit_index: 0, leader: None, counted_nodes: 0, restart_count: 0 };
        self.advance_nodes(&mut state);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (id, node) in state.nodes.iter().enumerate().take(self.count_nodes()) {
            let index = node.get_machine().index;
            if let Phase::Probing(round) = node.phase {
                let is_unasked = |to: &usize| *to != id && round.answerers >> to & 1 == 0;
                // Among five, the nodes that never restart are probed in one order only.
                let first_other = (RESTARTING_COUNT..NODE_COUNT).find(is_unasked);
                let is_next = |&to: &usize| {
                    self.count_nodes() < NODE_COUNT
                        || to < RESTARTING_COUNT
                        || Some(to) == first_other
                };
                let nodes = (0..self.count_nodes()).filter(is_unasked).filter(is_next);
                actions.extend(nodes.map(|to| Action::Probe { from: id, to }));
                if self.can_resume_without(state, id, round) {
                    actions.push(Action::ResumeWithout(id));
                }
            } else if index < state.commit_index || state.leader.is_some() {
                actions.push(Action::Store(id));
                let indexes = index + 2..=state.commit_index;
                actions.extend(indexes.map(|index| Action::CatchUp { node: id, index }));
            } else if node.phase == Phase::Recovered
                && self.get_configuration(index).has_voter(id)
                && id <= RESTARTING_COUNT
                && usize::from(state.commit_index) + 1 < self.log.len()
            {
                actions.push(Action::Lead(id));
            }
            let owners = (0..self.restarting_count).filter(|&owner| {
                node.get_machine().held[owner] != Some(state.nodes[owner].active)
                    && self.may_learn_lineage(state, id, owner)
            });
            actions.extend(owners.map(|owner| Action::ConfirmLineage(id, owner)));
            if id < self.restarting_count && state.restart_count < self.max_restart_count {
                for (machine, is_rebooted) in [(0, false), (1, false), (node.active, true)] {
                    let record = node.machines[usize::from(machine)].record;
                    actions.extend([0, record.unwrap_or(0), index].map(|index| Action::Restart {
                        node: id,
                        machine,
                        index,
                        is_rebooted,
                    }));
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Lead(node) => {
                (state.leader, state.nodes[node].led_index) = (Some(node), state.commit_index + 1);
            }
            Action::Store(node) => self.store_entry(&mut state, node),
            Action::CatchUp { node, index } => self.catch_up(&mut state, node, index),
            Action::ResumeWithout(node) => {
                let Phase::Probing(round) = state.nodes[node].phase else { return None };
                self.resume_without(&mut state, node, round);
            }
            Action::ConfirmLineage(node, owner) => {
                let active = state.nodes[owner].active;
                let machine = state.nodes[node].get_machine_mut();
                (machine.held[owner], machine.skipped_indexes[owner]) = (Some(active), 0);
            }
            Action::Probe { from, to } => self.probe_node(&mut state, from, to),
            Action::Restart { node, machine, index, is_rebooted } => {
                // A disk that is newer than the record is a copy from the node's other machine.
                state.nodes[node].has_moved |= state.nodes[node].active != machine;
                state.nodes[node].active = machine;
                self.restart_node(&mut state, node, index, is_rebooted);
            }
        }
        self.advance_nodes(&mut state);
        self.is_within_promise(&state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("keeps promises", |_, state: &State| {
            (0..NODE_COUNT)
                .all(|id| state.nodes[id].phase != Phase::Recovered || !state.has_lost_data(id))
        })]
    }
}

const THREE: Configuration = Configuration(0b111, 0);
const FIVE: Configuration = Configuration(0b11111, 0);
/// Nodes 0 and then 2 leave and join again, and node 3 replaces node 2.
const CHANGES: [&[Configuration]; 3] = [
    &[THREE, Configuration(0b110, 1), Configuration(0b110, 0), Configuration(0b110, 1), THREE],
    &[THREE, Configuration(0b011, 4), Configuration(0b011, 0), Configuration(0b011, 4), THREE],
    &[
        Configuration(0b111, 8),
        Configuration(0b1111, 0),
        Configuration(0b1011, 4),
        Configuration(0b1011, 0),
    ],
];

/// Steps to five voters, in which node 0 is one of the two that join, and then one of the three.
const GROWTHS: [&[Configuration]; 2] = [
    &[Configuration(0b1110, 0b10001), Configuration(0b11111, 0b10001)],
    &[Configuration(0b111, 0b11000), Configuration(0b11111, 0b11000)],
];

/// Returns a path to a broken promise, if there is one. `EXTRA_RESTARTS` deepens the search.
fn find_violation(defect: Option<Defect>) -> Option<Vec<Action>> {
    let extra_count = std::env::var("EXTRA_RESTARTS").map_or(0, |text| text.parse().unwrap());
    let logs = CHANGES
        .map(|log| (log, 1, 2, false))
        .into_iter()
        .chain([(&[THREE; 2][..], 2, 3, true), (&[FIVE; 2], 2, 2, false)])
        .chain(GROWTHS.map(|log| (log, 1, 2, false)));
    logs.into_iter().find_map(|(log, restarting_count, restart_count, has_operator)| {
        let max_restart_count = restart_count + extra_count;
        let group = Group { log, restarting_count, max_restart_count, has_operator, defect };
        let checker = group.checker().spawn_dfs().join();
        println!("{defect:?}: {} states", checker.unique_state_count());
        checker.discovery("keeps promises").map(|path| path.into_actions())
    })
}

#[test]
fn resumes_only_with_every_promise() {
    assert_eq!(find_violation(None), None);
}

#[test]
fn finds_a_broken_promise_with_each_defect() {
    use Defect::*;
    for defect in [
        TrustAnyDisk,
        TrustRecordAlone,
        TrustOneHolder,
        KeepOtherLineage,
        KeepLineageOfFormerVoter,
        LearnUnconfirmedLineage,
        KeepRecordInRecovery,
        SkipSecondRound,
        ExcuseAfterMove,
        KeepLineageInCatchUp,
        LearnLineageFromHolder,
    ] {
        assert!(find_violation(Some(defect)).is_some(), "{defect:?} breaks no promise");
    }
}

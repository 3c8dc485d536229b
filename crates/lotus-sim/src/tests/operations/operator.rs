//! Runs one procedure at a time, trades after it, and compares all journals with the fills so far.

use super::trade_model::{Fills, TradeModel, collect_fills};
use crate::administration::AdminAction;
use crate::fault::{Fault, list_two_way_links};
use crate::node::Damage;
use crate::random::{MILLISECOND, Random, SECOND};
use crate::simulation::{Simulation, Verdict};
use crate::tests::scenarios::*;
use crate::tests::storage::{list_files, restore_backup, write_backup};
use crate::tests::trading_day::execute_request;
use lotus_journal::{GroupId, StoreContents};
use lotus_partition::{MarketRequest, MarketStatus, PartitionPhase};
use lotus_types::{JournalRecord, Side, TradingPhase};

#[derive(Clone, Copy, Debug)]
pub(super) enum Operation {
    EndDay,
    CutJournal,
    /// Cuts the journal directly after a command that fails on every replica.
    CutAfterPoison,
    /// Writes a backup while a trade is in flight.
    BackUp,
    /// Restores the last backup, if there is one.
    Restore,
    /// Drains a node that has a replica, and undrains it afterwards.
    Drain,
    ForceRecovery(Survivor, InFlight),
    /// Corrupts a file with this name in every copy of the last closed day.
    DamageCopies(&'static str),
    SetClocksBack,
}

/// The replicas whose disks a forced recovery keeps.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Survivor {
    /// One standby is down while the other restarts, which loses nothing.
    Majority,
    Leader,
    /// Its standbys have committed another trade in place of the requests in flight.
    DeposedLeader,
    /// The others commit the requests in flight, and archive them if they can.
    LaggingStandby,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum InFlight {
    Nothing,
    Trade,
    TradeAndCut,
}

/// The fills up to an index.
#[derive(Clone, Default)]
struct Prefix(Fills, u64);

struct Backup {
    store: StoreContents,
    required_fills: Fills,
    removed_prefix: Prefix,
}

pub(super) struct Operator<'a> {
    simulation: &'a mut Simulation,
    random: Random,
    model: TradeModel,
    trade_count: u64,
    backup: Option<Backup>,
    /// What precedes the history of a restored cluster.
    inherited_prefix: Prefix,
}

fn describe_error(error: impl ToString) -> Vec<String> {
    vec![error.to_string()]
}

fn select_fills(records: Vec<JournalRecord>) -> Fills {
    collect_fills(records.into_iter().filter_map(|record| match record {
        JournalRecord::Report(_, report) => Some(report),
        _ => None,
    }))
}

impl<'a> Operator<'a> {
    pub fn new(simulation: &'a mut Simulation, seed: u64) -> Self {
        for index in 0..simulation.plan.member_count {
            simulation.access_member(index, |member, context| member.disconnect(context));
        }
        let (model, inherited_prefix) = Default::default();
        Self {
            simulation,
            random: Random::new(seed),
            model,
            trade_count: 0,
            backup: None,
            inherited_prefix,
        }
    }

    pub fn run_operation(&mut self, operation: Operation) -> Verdict {
        self.execute_trade()?;
        match operation {
            Operation::EndDay => {
                self.start_trade()?;
                let day_number = self.get_market().day_number;
                execute_request(self.simulation, MarketRequest::EndDay { day_number })?;
            }
            Operation::CutJournal => {
                self.start_trade()?;
                self.cut_journal()?;
            }
            Operation::CutAfterPoison => {
                let symbol = self.simulation.plan.instruments[0].symbol;
                self.simulation.start_fault(&Fault::Poison { symbol });
                self.cut_journal()?;
                execute_request(
                    self.simulation,
                    MarketRequest::Resume { symbol, auction_ms: Some(0) },
                )?;
            }
            Operation::BackUp => {
                self.start_trade()?;
                self.collect_reports(true)?;
                self.back_up()?;
            }
            Operation::Restore => self.restore_cluster()?,
            Operation::Drain => self.drain_node()?,
            Operation::ForceRecovery(survivor, in_flight) => {
                self.force_recovery(survivor, in_flight)?
            }
            Operation::DamageCopies(name) => self.damage_copies(name),
            Operation::SetClocksBack => {
                for node in 0..self.simulation.nodes.len() {
                    self.simulation
                        .start_fault(&Fault::StepClock { node, offset: -3600 * SECOND as i64 });
                }
                self.simulation.run_for(2 * SECOND)?;
            }
        }
        execute_request(
            self.simulation,
            MarketRequest::SetPhase { phase: TradingPhase::Continuous },
        )?;
        self.simulation.wait_until_healthy()?;
        self.execute_trade()?;
        self.wait_for_retention()?;
        self.check_journals()
    }

    fn get_market(&self) -> MarketStatus {
        self.simulation.get_market_status(PARTITION).expect("a replica is running")
    }

    /// The leader comes first.
    fn list_replicas(&self) -> [usize; 3] {
        let leader = self.simulation.find_leader(PARTITION).expect("the partition has a leader");
        let mut voters = get_status(self.simulation, leader).voters;
        voters.sort_by_key(|node| node.get_index() != leader);
        [0, 1, 2].map(|index| voters[index].get_index())
    }

    /// Each trade has its own quantity.
    fn send_trade(&mut self) {
        self.trade_count += 1;
        let (count, symbol) = (self.trade_count, self.simulation.plan.instruments[0].symbol);
        self.simulation.access_member(self.simulation.plan.member_count, |member, context| {
            member.send_request(symbol, create_order(2 * count, Side::Sell, 10 * count), context);
            member.send_request(
                symbol,
                create_order(2 * count + 1, Side::Buy, 10 * count),
                context,
            );
        });
    }

    /// Leaves a trade at a random stage.
    fn start_trade(&mut self) -> Verdict {
        self.send_trade();
        self.simulation.run_for(self.random.draw_uniform(0..=3 * MILLISECOND))
    }

    fn execute_trade(&mut self) -> Verdict {
        self.simulation.run_for(5 * ROUND_TRIP)?;
        self.collect_reports(true)?;
        let old_count = self.model.required_fills.len();
        self.send_trade();
        self.simulation.run_for(5 * ROUND_TRIP)?;
        self.collect_reports(true)?;
        let has_traded = self.model.required_fills.len() > old_count;
        has_traded.then_some(()).ok_or_else(|| describe_error("two crossing orders did not trade"))
    }

    fn collect_reports(&mut self, is_required: bool) -> Verdict {
        let Simulation { members, plan, .. } = self.simulation;
        let fills = collect_fills(members[plan.member_count].reports.drain(..));
        self.model.add_fills(fills, is_required).map_err(describe_error)
    }

    fn cut_journal(&mut self) -> Verdict {
        let cut_count = self.get_market().cut_count;
        execute_request(self.simulation, MarketRequest::CutJournal { cut_count })
    }

    fn wait_for_retention(&mut self) -> Verdict {
        let market = self.get_market();
        let expected_count = (market.day_number - 1 + market.cut_count) as usize;
        self.simulation.wait_until(60 * SECOND, |simulation| {
            let statuses = simulation.nodes.iter().filter_map(|node| node.get_status());
            let mut replicas = statuses.flat_map(|status| status.partitions);
            let unfinished =
                replicas.find(|status| status.retention.finished_day_count < expected_count);
            unfinished.map_or(Ok(()), |status| Err(format!("retention is unfinished: {status:?}")))
        })
    }

    /// Returns the fills of the days up to `index`, which retention has removed.
    fn read_prefix(&self, index: u64) -> Result<Prefix, Vec<String>> {
        let Prefix(mut fills, start_index) = self.inherited_prefix.clone();
        let records = self.simulation.read_removed_days(PARTITION, start_index..index);
        fills.extend(select_fills(records.map_err(describe_error)?));
        Ok(Prefix(fills, index))
    }

    fn check_journals(&mut self) -> Verdict {
        let (journals, mut records) =
            (self.simulation.open_journals().map_err(describe_error)?, Vec::new());
        journals.verify_partition(PARTITION).map_err(describe_error)?;
        journals
            .replay_partition(PARTITION, |record| records.push(record))
            .map_err(describe_error)?;
        let Prefix(mut fills, _) = self.read_prefix(journals.get_start_index(PARTITION))?;
        fills.extend(select_fills(records));
        self.model.check_journal(fills).map_err(describe_error)
    }

    fn back_up(&mut self) -> Verdict {
        let leader = self.simulation.find_leader(PARTITION);
        if let Some(store) = leader.and_then(|leader| write_backup(self.simulation, leader)) {
            let first_index = store.get_archive(GroupId(PARTITION.0)).get_coverage().first_index;
            let removed_prefix = self.read_prefix(if first_index > 1 { first_index } else { 0 })?;
            let required_fills = self.model.required_fills.clone();
            self.backup = Some(Backup { store, required_fills, removed_prefix });
        }
        Ok(())
    }

    fn restore_cluster(&mut self) -> Verdict {
        if self.backup.is_none() {
            return Ok(());
        }
        self.start_trade()?;
        self.disconnect_member()?;
        let (Some(backup), simulation) = (&self.backup, &mut *self.simulation) else {
            return Ok(());
        };
        restore_backup(simulation, &backup.store);
        simulation.layout =
            lotus_placement::Layout::new(simulation.plan.compute_placement()).into();
        self.model.required_fills = backup.required_fills.clone();
        self.inherited_prefix = backup.removed_prefix.clone();
        self.wait_for_generation()
    }

    fn drain_node(&mut self) -> Verdict {
        let node = self.random.choose(&self.list_replicas());
        self.simulation.start_admin_action(GATEWAY, AdminAction::Drain(node));
        self.start_trade()?;
        self.simulation.complete_administration()?;
        self.simulation.wait_until_healthy()?;
        self.simulation.end_drain(GATEWAY, node);
        self.simulation.complete_administration()
    }

    fn damage_copies(&mut self, name: &str) {
        let day_name = format!("/day-{:06}/", self.get_market().day_number - 1);
        for node in self.list_replicas() {
            let paths = list_files(self.simulation, node, &day_name);
            let path = paths.iter().find(|path| path.to_string_lossy().contains(name));
            self.simulation.nodes[node].corrupt_byte(path.expect("the day is archived"), 10);
        }
    }

    /// The operator accepts the loss of the fills since the last collection.
    fn disconnect_member(&mut self) -> Verdict {
        let index = self.simulation.plan.member_count;
        self.simulation.access_member(index, |member, context| member.disconnect(context));
        self.collect_reports(false)
    }

    fn force_recovery(&mut self, survivor: Survivor, in_flight: InFlight) -> Verdict {
        // Other nodes learn that the last trade has committed, so it must keep its numbers.
        self.simulation.run_for(3 * SECOND)?;
        let replicas @ [leader, successor, third] = self.list_replicas();
        let (mut stopped_nodes, lost_nodes) = match survivor {
            Survivor::Majority => (vec![successor, third], vec![third]),
            Survivor::Leader | Survivor::DeposedLeader => {
                (vec![successor, third], vec![successor, third])
            }
            Survivor::LaggingStandby => (vec![third], vec![leader, successor]),
        };
        // These faults are noticed late, so the leader still sequences the requests.
        let create_cut =
            |nodes: &[usize]| Fault::Cut { links: list_two_way_links(&[leader], nodes) };
        let mut faults = match survivor {
            Survivor::DeposedLeader => vec![create_cut(&stopped_nodes)],
            _ => stopped_nodes.iter().map(|&node| Fault::HangDisk { node }).collect(),
        };
        faults.iter().for_each(|fault| self.simulation.start_fault(fault));
        if in_flight != InFlight::Nothing {
            self.send_trade();
            self.simulation.run_for(ROUND_TRIP / 4)?;
        }
        if in_flight == InFlight::TradeAndCut {
            let cut_count = self.get_market().cut_count;
            self.simulation.submit_market_request(MarketRequest::CutJournal { cut_count });
        }
        self.simulation.run_for(ROUND_TRIP / 2)?;
        if survivor == Survivor::DeposedLeader {
            let other_nodes = (0..self.simulation.nodes.len()).filter(|&node| node != leader);
            faults.push(create_cut(&Vec::from_iter(other_nodes)));
            self.simulation.start_fault(&faults[1]);
            self.simulation.run_for(2 * SECOND)?;
            self.send_trade();
            self.simulation.run_for(5 * ROUND_TRIP)?;
        }
        self.simulation.start_fault(&create_kill(&stopped_nodes));
        self.simulation.run_for(SECOND)?;
        faults.iter().for_each(|fault| self.simulation.end_fault(fault));
        if survivor == Survivor::LaggingStandby {
            self.wait_for_retention()?;
            self.simulation.start_fault(&create_kill(&lost_nodes));
            stopped_nodes.extend(&lost_nodes);
        }
        self.disconnect_member()?;
        lost_nodes.iter().for_each(|&node| self.simulation.nodes[node].damage_disk(Damage::Wipe));
        let absent_node = stopped_nodes.pop_if(|_| survivor == Survivor::Majority);
        if absent_node.is_some() {
            // A replica whose machine has kept running needs no operator.
            let Simulation { nodes, network, now, .. } = &mut *self.simulation;
            stopped_nodes.iter().for_each(|&node| nodes[node].stop(true, network, *now));
        }
        self.simulation.end_fault(&create_kill(&stopped_nodes));
        self.simulation.run_for(SECOND)?;

        // Retention and a backup get their turn before the generation is logged.
        for node in replicas.into_iter().filter(|&node| Some(node) != absent_node) {
            let queue = lotus_runtime::JobQueue::Rebuild(PARTITION.0);
            self.simulation.nodes[node].occupy_job_queue(queue, self.simulation.now, 3 * SECOND);
        }
        self.simulation.poll_until(5 * SECOND, SECOND / 4, |simulation| {
            if simulation.find_leader(PARTITION).is_some() {
                return Ok(());
            }
            for node in replicas {
                force_partition(simulation, node);
            }
            Err("no replica leads".to_owned())
        })?;
        self.simulation.run_for(2 * SECOND)?;
        self.back_up()?;
        self.wait_for_generation()?;
        self.simulation.end_fault(&create_kill(absent_node.as_slice()));
        self.simulation.recover_control_group()
    }

    /// Then starts the member again, without a position.
    fn wait_for_generation(&mut self) -> Verdict {
        self.simulation.wait_until(20 * SECOND, |simulation| {
            let statuses = simulation.nodes.iter().filter_map(|node| node.get_status());
            let replicas = Vec::from_iter(statuses.flat_map(|status| status.partitions));
            let is_trading = replicas.iter().any(|status| status.phase == PartitionPhase::Trading);
            is_trading.then_some(()).ok_or_else(|| format!("no replica trades: {replicas:?}"))
        })?;
        self.simulation.restart_member(self.simulation.plan.member_count, 0);
        let is_closed = self.get_market().phase == TradingPhase::Closed;
        is_closed.then_some(()).ok_or_else(|| describe_error("the market has opened by itself"))
    }
}

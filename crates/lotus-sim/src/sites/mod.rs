//! Two sites: the creation of a standby, switchovers, a promotion and the return of the old site.
//!
//! Each site is a [`Simulation`], and both advance together. The clients are in one of them, and
//! move to the other with their state. Faults hit both sites and the link during every step.

mod link;

use crate::fault::Fault;
use crate::fault_generator::FaultGenerator;
use crate::plan::{DATA_DIRECTORY, Plan};
use crate::random::{MILLISECOND, Random, SECOND};
use crate::simulation::{Simulation, Verdict};
pub(crate) use link::call_node;
use link::{Link, list_nodes};
use lotus_journal::{GroupId, MemoryFileSystem, continue_store, create_store, read_store};
use lotus_node::{Node, PeerSite, SiteChange, SiteRecord, SiteRole};
use lotus_partition::journal_copy::CopyName;
use lotus_partition::{MarketRequest, MirrorStatus, create_first_mirror_entry};
use lotus_types::{BookControl, JournalRecord, PartitionId, TradingPhase};
use std::collections::BTreeMap;
use std::mem::swap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

const STEP: u64 = 5 * MILLISECOND;
const TIMEOUT: u64 = 30 * SECOND;

pub(crate) struct Sites {
    pub sites: [Simulation; 2],
    link: Link,
    random: Random,
    generator: FaultGenerator,
    /// Each with its site and its end.
    active_faults: Vec<(usize, u64, Fault)>,
    /// How many more faults start.
    remaining_fault_count: u64,
    link_repair_time: u64,
    /// The site that has the clients.
    client_site: usize,
}

fn create_violation(text: String) -> Vec<String> {
    vec![format!("{}: {text}", crate::diagnostics::Position)]
}

fn describe_site(site: &Simulation) -> PeerSite {
    PeerSite { id: site.plan.cluster_id.0, layout_version: 0, nodes: list_nodes(site) }
}

/// Returns a site without clients whose disks continue a backup of `primary`.
fn create_standby(
    primary: &mut Simulation,
    random: &mut Random,
) -> Result<Simulation, Vec<String>> {
    let (mut archives, partition_count) = (BTreeMap::new(), primary.plan.partition_count);
    for partition in primary.plan.iterate_partitions() {
        primary.wait_until(TIMEOUT, |site| {
            let host = site.find_leader(partition).ok_or("there is no leader")?;
            let backup = call_node(site, (host, Some(partition)), |node| {
                node.capture_backup(partition, None)
            });
            let backup = backup.flatten().filter(|it| it.is_complete() && it.is_final());
            let directory = PathBuf::from(format!("/backup-{}", site.now));
            backup
                .ok_or("there is no backup")?
                .write(&directory, || {})
                .map_err(|it| it.to_string())?;
            let name = CopyName { partition, partition_count, node: host as u16 };
            let files = Arc::new(site.nodes[host].copy_disk());
            let store =
                read_store(files, &directory.join(name.to_string()), site.plan.get_identity(host));
            let group = GroupId(partition.0);
            archives.insert(group, store.map_err(|it| it.to_string())?.get_archive(group));
            Ok(())
        })?;
    }
    let mut plan = Plan { is_standby: true, ..primary.plan.clone() };
    plan.cluster_id.0[0] += 1;
    let mut site = Simulation::new(plan, random);
    (site.now, site.members, site.subscribers) = (primary.now, Vec::new(), Vec::new());
    for (host, node) in site.nodes.iter_mut().enumerate() {
        let (files, identity) = (Arc::new(MemoryFileSystem::new()), site.plan.get_identity(host));
        let path = Path::new(DATA_DIRECTORY);
        create_store(files.clone(), path, identity, &site.plan.list_hosted_groups(host))
            .and_then(|()| {
                continue_store(files.clone(), path, identity, &archives, create_first_mirror_entry)
            })
            .expect("writing to an empty disk succeeds");
        files.lose_power(host as u64);
        node.install_disk(files.copy_disk());
    }
    Ok(site)
}

/// Returns the history of each partition, without what depends on a site's log indexes.
fn read_history(site: &Simulation) -> Result<Vec<Vec<JournalRecord>>, Vec<String>> {
    let mut journals = site.read_journals().map_err(|error| create_violation(error.to_string()))?;
    journals.iter_mut().flatten().for_each(remove_index);
    Ok(journals)
}

fn remove_index(record: &mut JournalRecord) {
    if let JournalRecord::DayEnded(boundary) = record {
        boundary.index = 0;
    }
}

fn compare_records(subject: &str, actual: &[JournalRecord], expected: &[JournalRecord]) -> Verdict {
    let index = actual.iter().zip(expected).take_while(|(left, right)| left == right).count();
    match (actual.get(index), expected.get(index)) {
        (None, None) => Ok(()),
        (actual, expected) => Err(create_violation(format!(
            "record {index} of {subject} is {actual:?}, expected {expected:?}"
        ))),
    }
}

impl Sites {
    /// Takes the healthy `simulation` as the first site, and gives it a standby site.
    pub fn create(simulation: &mut Simulation, mut random: Random) -> Result<Self, Vec<String>> {
        let standby = create_standby(simulation, &mut random)?;
        let placeholder = Simulation::new(simulation.plan.clone(), &mut random);
        let mut sites = Self {
            sites: [std::mem::replace(simulation, placeholder), standby],
            link: Link::new(random.fork()),
            generator: FaultGenerator::new(random.fork()),
            random,
            active_faults: Vec::new(),
            remaining_fault_count: 0,
            link_repair_time: 0,
            client_site: 0,
        };
        sites.pair_sites(0, 1).map(|()| sites)
    }

    fn pair_sites(&mut self, primary: usize, epoch: u64) -> Verdict {
        let (peer, token_key) = (describe_site(&self.sites[1 - primary]), [7; 32]);
        self.submit_change(primary, SiteChange::Register { epoch, peer, token_key })?;
        let peer = describe_site(&self.sites[primary]);
        let record =
            SiteRecord { epoch, role: SiteRole::Standby, is_promoted: false, peer, token_key };
        self.submit_change(1 - primary, SiteChange::Initialize(record))?;
        // A disk that is lost before the first election needs a forced recovery.
        self.wait_until(|sites| {
            let nodes = &sites.sites[1 - primary].nodes;
            nodes
                .iter()
                .all(|node| !node.has_lost_data())
                .then_some(())
                .ok_or("a new site recovers".into())
        })
    }

    fn start_fault(&mut self) {
        let duration = self.random.draw_logarithmic(10 * MILLISECOND..=SECOND);
        let (index, end_time) = (self.random.draw_index(2), self.sites[0].now + duration);
        let fault = self.generator.generate_fault(&self.sites[index], duration);
        let has_client = matches!(
            fault,
            Fault::Overload { .. }
                | Fault::Reconnect { .. }
                | Fault::PauseMember { .. }
                | Fault::Resubscribe { .. }
        );
        if self.random.draw_chance(15) {
            self.link_repair_time = self.link_repair_time.max(end_time);
        } else if !has_client || index == self.client_site {
            self.sites[index].start_fault(&fault);
            self.active_faults.push((index, end_time, fault));
        }
    }

    /// Advances both sites by `duration`, with the faults that are due.
    pub fn run_for(&mut self, duration: u64) -> Verdict {
        for _ in 0..duration.div_ceil(STEP) {
            let now = self.sites[0].now.max(self.sites[1].now) + STEP;
            self.sites.iter_mut().try_for_each(|site| site.run_for(now - site.now))?;
            for (index, _, fault) in self.active_faults.extract_if(.., |fault| fault.1 <= now) {
                self.sites[index].end_fault(&fault);
            }
            if self.remaining_fault_count > 0 && self.random.draw_chance(10) {
                self.remaining_fault_count -= 1;
                self.start_fault();
            }
            self.link.is_cut = now < self.link_repair_time;
            self.link.advance_exchanges(&mut self.sites);
        }
        Ok(())
    }

    pub fn wait_until(
        &mut self,
        mut check: impl FnMut(&mut Self) -> Result<(), String>,
    ) -> Verdict {
        let deadline = self.sites[0].now + TIMEOUT;
        while let Err(cause) = check(self) {
            if self.sites[0].now > deadline {
                return Err(create_violation(format!("after waiting 30 s, {cause}")));
            }
            self.run_for(STEP)?;
        }
        Ok(())
    }

    /// Loses every message between the sites from now on, or ends that.
    pub fn set_link_cut(&mut self, is_cut: bool) {
        self.link_repair_time = if is_cut { u64::MAX } else { 0 };
    }

    /// Loses every batch of entries from now on, but no record, or ends that.
    #[cfg(test)]
    pub fn set_entries_lost(&mut self, is_lost: bool) {
        self.link.loses_entries = is_lost;
    }

    fn end_faults(&mut self) -> Verdict {
        self.remaining_fault_count = 0;
        self.wait_until(|Self { sites, active_faults, .. }| {
            active_faults.is_empty().then_some(()).ok_or("a fault is active")?;
            sites.iter_mut().try_for_each(|Simulation { nodes, plan, .. }| {
                nodes.iter_mut().try_for_each(|node| node.check_repair(plan))
            })
        })
    }

    /// Submits `change` at a random node. Returns whether that node finds it in effect.
    pub fn try_change(&mut self, index: usize, change: SiteChange) -> Result<(), String> {
        let host = self.random.draw_index(self.sites[index].nodes.len());
        let submit = |node: &Node| match node.prepare_site_change(change)? {
            Some(change) => {
                Err(format!("{:?} is due", (node.get_control().submit(change.clone()), change).1))
            }
            None => Ok(()),
        };
        call_node(&mut self.sites[index], (host, None), submit).ok_or("the node is down")?
    }

    pub fn submit_change(&mut self, index: usize, change: SiteChange) -> Verdict {
        self.wait_until(|sites| sites.try_change(index, change.clone()))
    }

    /// Returns the newest record of site `index`, its leaders' states, and how many of them trade.
    pub fn read_site(
        &mut self,
        index: usize,
    ) -> (Option<SiteRecord>, BTreeMap<PartitionId, MirrorStatus>, usize) {
        let Simulation { nodes, now, .. } = &mut self.sites[index];
        let statuses =
            nodes.iter_mut().flat_map(|node| node.access_shards(*now, Node::get_site_status));
        let (mut newest, mut partitions, mut trading_count) =
            (None::<SiteRecord>, BTreeMap::new(), 0);
        for status in statuses {
            newest = newest.into_iter().chain(status.record).max_by_key(|record| record.epoch);
            partitions.extend(status.partitions);
            trading_count += status.trading_count;
        }
        (newest, partitions, trading_count)
    }

    /// Waits until every partition of site `index` has a leader that `is_expected` accepts.
    pub fn wait_for_partitions(
        &mut self,
        index: usize,
        is_expected: impl Fn(&MirrorStatus) -> bool,
    ) -> Verdict {
        self.wait_until(|sites| {
            let (record, partitions, _) = sites.read_site(index);
            let count = partitions.values().filter(|status| is_expected(status)).count();
            (count == usize::from(sites.sites[index].plan.partition_count))
                .then_some(())
                .ok_or(format!("site {index} has {record:?} and {partitions:?}"))
        })
    }

    /// Waits until site `index` has everything that the other one has now.
    pub fn wait_until_synchronized(&mut self, index: usize) -> Verdict {
        let start_time = self.sites[0].now;
        self.run_for(STEP)?;
        self.wait_until(|sites| {
            let max_lag_ms = (sites.sites[0].now - start_time) / MILLISECOND;
            let (_, partitions, _) = sites.read_site(index);
            let lags =
                partitions.values().filter(|it| it.lag_ms.is_some_and(|lag| lag + 1 < max_lag_ms));
            (lags.count() == usize::from(sites.sites[index].plan.partition_count))
                .then_some(())
                .ok_or(format!("site {index} is behind: {partitions:?}"))
        })
    }

    /// Moves the clients to site `index`. Their connections close.
    pub fn move_clients(&mut self, index: usize) {
        let [first, second] = &mut self.sites;
        let (target, source) = if index == 0 { (first, second) } else { (second, first) };
        if std::mem::replace(&mut self.client_site, index) == index {
            return;
        }
        swap(&mut source.members, &mut target.members);
        swap(&mut source.subscribers, &mut target.subscribers);
        swap(&mut source.recording, &mut target.recording);
        target.members.iter_mut().for_each(|member| member.lose_connections());
        target.subscribers.iter_mut().for_each(|subscriber| subscriber.lose_connections());
        for host in source.nodes.len()..source.plan.get_host_count() {
            source.network.close_host(host, source.now);
            target.network.wake_host(host, target.now);
        }
    }

    /// Makes site `successor` the primary, and repeats the requests of this and earlier switchovers.
    pub fn switch_over(&mut self, successor: usize, epoch: u64) -> Verdict {
        let ids = self.sites.each_ref().map(|site| site.plan.cluster_id.0);
        self.submit_change(
            1 - successor,
            SiteChange::Switchover { epoch, successor: ids[successor] },
        )?;
        let delay = self.random.draw_logarithmic(STEP..=SECOND);
        self.run_for(delay)?;
        self.move_clients(successor);
        for old_epoch in 1..=epoch {
            let index = self.random.draw_index(2);
            let _ = self.try_change(
                index,
                SiteChange::Switchover { epoch: old_epoch, successor: ids[1 - index] },
            );
        }
        self.wait_for_partitions(successor, |it| it.site.epoch > epoch && !it.site.is_following)
    }

    /// Lets each node of site `index` trade without the other site's answer, as an operator does.
    pub fn resume_site(&mut self, index: usize) -> Verdict {
        self.wait_until(|sites| {
            let epoch = sites.read_site(index).0.ok_or("there is no record")?.epoch;
            let resume = |node: &Node| node.prepare_site_change(SiteChange::Resume { epoch });
            (0..sites.sites[index].nodes.len()).try_for_each(|host| {
                call_node(&mut sites.sites[index], (host, None), resume).transpose().map(drop)
            })
        })
    }

    /// Checks the clients' records against their site's journals. The other site's faults count too.
    pub fn check_clients(&mut self) -> Verdict {
        self.end_faults()?;
        if self.link_repair_time == u64::MAX {
            self.resume_site(self.client_site)?;
        }
        // The check runs only this site, whose restarted nodes need the other one's answer.
        self.wait_until(|sites| {
            let site = &mut sites.sites[sites.client_site];
            let is_waiting = (0..site.nodes.len()).any(|host| {
                call_node(site, (host, None), Node::get_site_status)
                    .is_none_or(|status| status.record.is_none() || status.is_waiting)
            });
            (!is_waiting).then_some(()).ok_or("a node waits for the other site".into())
        })?;
        let [first, second] = &mut self.sites;
        let (site, other) = if self.client_site == 0 { (first, second) } else { (second, first) };
        site.has_poisoned_commands |= other.has_poisoned_commands;
        other.has_poisoned_commands = site.has_poisoned_commands;
        site.max_wall_offset = site.max_wall_offset.max(other.max_wall_offset);
        site.applied_faults.extend(other.applied_faults.iter().cloned());
        site.check_history()
    }

    /// Checks that the standby site has the history and the reference data of the idle `primary`.
    pub fn check_copy(&mut self, primary: usize) -> Verdict {
        let list_records = |site: &Simulation| {
            let records =
                site.nodes[0].get_control().map(|control| control.list_changes(0, usize::MAX));
            let records =
                records.into_iter().flatten().filter(|(key, _)| lotus_access::is_mirrored_key(key));
            BTreeMap::from_iter(records.map(|(key, record)| (key, record.value)))
        };
        self.wait_until(|Self { sites, .. }| {
            let [first, second] = sites.each_ref().map(list_records);
            (first == second)
                .then_some(())
                .ok_or(format!("the records differ: {first:?}, {second:?}"))
        })?;
        // A poisoned command is skipped only once a voter that was cut off has returned.
        self.wait_for_partitions(primary, |status| !status.site.is_following)?;
        // A timer of the primary, such as that of an auction, may add an entry at any time.
        let expected = read_history(&self.sites[primary])?;
        self.wait_until_synchronized(1 - primary)?;
        self.wait_for_partitions(1 - primary, |status| status.error.is_none())?;
        self.run_for(100 * MILLISECOND)?;
        let (actual, later) =
            (read_history(&self.sites[1 - primary])?, read_history(&self.sites[primary])?);
        for (partition, actual) in actual.iter().enumerate() {
            let length = actual.len().clamp(expected[partition].len(), later[partition].len());
            compare_records(
                &format!("partition {partition}"),
                actual,
                &later[partition][..length],
            )?;
        }
        Ok(())
    }

    /// Promotes site `index` while the other one is cut off and has traded on, and checks that the
    /// other one then stops, and exports exactly what is lost.
    pub fn promote_site(&mut self, index: usize, epoch: u64) -> Verdict {
        self.submit_change(index, SiteChange::Promote { epoch, time_ms: 0 })?;
        self.wait_for_partitions(index, |it| it.site.epoch == epoch + 2 && !it.site.is_following)?;
        self.set_link_cut(false);
        self.wait_for_partitions(1 - index, |status| status.site.is_following)?;
        self.end_faults()?;
        self.wait_for_partitions(index, |status| !status.site.is_following)?;
        let (_, promoted, _) = self.read_site(index);
        self.run_for(500 * MILLISECOND)?;
        let (old_site, new_history) = (&self.sites[1 - index], read_history(&self.sites[index])?);
        let journals =
            old_site.open_journals().map_err(|error| create_violation(error.to_string()))?;
        for ((id, status), expected) in promoted.into_iter().zip(read_history(old_site)?) {
            let is_before_generation = |record: &&_| {
                !matches!(
                    record,
                    JournalRecord::Control { control: BookControl::StartGeneration(_), .. }
                )
            };
            let history = &new_history[usize::from(id.0)];
            let mut actual =
                Vec::from_iter(history.iter().take_while(is_before_generation).copied());
            if actual.len() == history.len() {
                return Err(create_violation(format!("partition {id} has started no generation")));
            }
            let promotion = status.site.find_promotion(old_site.plan.cluster_id.0);
            let promotion = promotion.expect("a promotion has started the generation");
            (journals.replay_lost_entries(id, promotion, |record| actual.push(record)))
                .map_err(|error| create_violation(error.to_string()))?;
            actual.iter_mut().for_each(remove_index);
            compare_records(
                &format!("the surviving and lost parts of partition {id}"),
                &actual,
                &expected,
            )?;
        }
        Ok(())
    }

    /// Replaces the site other than `primary` by a new standby site, and the clients by new ones.
    pub fn rejoin_site(&mut self, primary: usize, epoch: u64) -> Verdict {
        let mut site = create_standby(&mut self.sites[primary], &mut self.random)?;
        site.has_poisoned_commands = self.sites.iter().any(|site| site.has_poisoned_commands);
        self.sites[1 - primary] = site;
        self.client_site = usize::MAX;
        self.pair_sites(primary, epoch)
    }

    fn run_with_faults(&mut self) -> Verdict {
        self.remaining_fault_count = self.random.draw_uniform(0..=8);
        let duration = self.random.draw_logarithmic(STEP..=500 * MILLISECOND);
        self.run_for(duration)
    }

    fn run_schedule(&mut self) -> Verdict {
        let (mut primary, mut epoch) = (0, 1);
        self.sites[0].set_trading(true);
        for _ in 0..self.random.draw_uniform(1..=3) {
            self.run_with_faults()?;
            self.switch_over(1 - primary, epoch)?;
            (primary, epoch) = (1 - primary, epoch + 1);
        }
        self.run_with_faults()?;
        let is_promoted = self.random.draw_chance(50);
        if is_promoted {
            self.set_link_cut(true);
            self.run_with_faults()?;
        }
        self.check_clients()?;
        if !is_promoted {
            return self.check_copy(primary);
        }
        self.remaining_fault_count = self.random.draw_uniform(0..=8);
        self.promote_site(1 - primary, epoch)?;
        (primary, epoch) = (1 - primary, epoch + 2);
        self.sites[primary].applied_faults.insert("Promotion".to_owned());
        self.rejoin_site(primary, epoch)?;
        self.sites[primary]
            .submit_market_request(MarketRequest::SetPhase { phase: TradingPhase::Continuous });
        self.run_with_faults()?;
        self.end_faults()?;
        self.check_copy(primary)
    }
}

/// The phases of a seed with two sites.
pub(crate) fn run_sites(simulation: &mut Simulation, random: Random) -> Verdict {
    simulation.wait_until_healthy()?;
    simulation.set_trading(true);
    simulation.run_for(50 * MILLISECOND)?;
    let mut sites = Sites::create(simulation, random)?;
    let verdict = sites.run_schedule();
    for site in sites.sites {
        simulation.applied_faults.extend(site.applied_faults);
    }
    simulation.applied_faults.insert("Switchover".to_owned());
    verdict
}

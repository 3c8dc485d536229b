//! Runs seeds, alone or on several threads.

use crate::diagnostics;
use crate::experience::run_impairments;
use crate::heavy_member::HeavyCommand;
use crate::market::generate_market_options;
use crate::market_data::MarketDataPlan;
use crate::plan::Plan;
use crate::random::Random;
use crate::schedule::run_schedule;
use crate::simulation::{Simulation, Verdict};
use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::time::Duration;

/// One seed in this many also runs a steady flow beside an impaired node.
const IMPAIRMENT_SEED_INTERVAL: u64 = 25;
/// One seed in this many has five replicas.
const FIVE_REPLICA_SEED_INTERVAL: u64 = 8;
/// One seed in this many upgrades its nodes during the faults.
const UPGRADE_SEED_INTERVAL: u64 = 7;

/// One seed in this many also runs a venue with two sites.
const TWO_SITE_SEED_INTERVAL: u64 = 50;

const LONG_NAME: &str = "S0    270115C00150000";

/// The result of one seed. Every run of a seed on the same build gives the same result.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SeedResult {
    /// Empty if every check passed.
    pub violations: Vec<String>,
    /// The number of member requests in the journal.
    pub request_count: u64,
    /// The virtual time that the run covered.
    pub virtual_time: Duration,
    /// The longest time without trading after a fault that the venue promises to tolerate.
    pub longest_outage: Duration,
    /// The kinds of fault that took effect, such as `Stop Wipe` or `CrashProcess journal`.
    pub applied_faults: BTreeSet<String>,
    /// A hash of every byte that crossed the network and of its time.
    pub digest: u64,
}

/// Simulates the cluster, workload and faults that `seed` determines. With `is_verbose`, prints
/// the plan, the faults, the clients' events and the nodes' logs to standard error.
pub fn simulate_cluster(seed: u64, is_verbose: bool) -> SeedResult {
    let _logging = is_verbose.then(diagnostics::enable_logging);
    if seed.is_multiple_of(IMPAIRMENT_SEED_INTERVAL) {
        let adjust_plan = |plan: &mut Plan| {
            plan.enable_steady_flow(plan.nodes.len() as u16);
            if seed.is_multiple_of(2) {
                plan.thread_counts = vec![1, 3, 5];
            }
        };
        let impaired = run_plan(seed, adjust_plan, run_impairments);
        let mut result = simulate_overlapping_faults(seed);
        result.violations.extend(impaired.violations);
        result.applied_faults.extend(impaired.applied_faults);
        return result;
    }
    let mut result = simulate_overlapping_faults(seed);
    if seed % TWO_SITE_SEED_INTERVAL == 1 {
        let sites = simulate_sites(seed);
        result.violations.extend(sites.violations);
        result.applied_faults.extend(sites.applied_faults);
    }
    result
}

pub(crate) fn simulate_sites(seed: u64) -> SeedResult {
    let adjust_plan = |plan: &mut Plan| {
        enable_random_features(plan, seed, false);
        // The schedule of two sites has no steps or checks for these.
        (plan.market_data, plan.other_calendar, plan.new_release_percent) = (None, None, None);
        (plan.has_archive_directory, plan.retention) = Default::default();
        plan.store.durability = lotus_journal::Durability::Synced;
    };
    run_plan(seed, adjust_plan, crate::sites::run_sites)
}

fn simulate_overlapping_faults(seed: u64) -> SeedResult {
    run_plan(seed, |plan| enable_random_features(plan, seed, true), run_schedule)
}

/// Without `has_one_site`, it adds neither spare nodes nor a heavy member.
fn enable_random_features(plan: &mut Plan, seed: u64, has_one_site: bool) {
    let mut random = Random::new(!seed);
    if seed.is_multiple_of(FIVE_REPLICA_SEED_INTERVAL) {
        plan.enable_five_replicas(&mut random.fork());
    }
    if seed % UPGRADE_SEED_INTERVAL == 1 {
        plan.new_release_percent = Some(80);
    }
    if random.draw_chance(50) {
        plan.enable_protection(&mut random);
    }
    if random.draw_chance(40) {
        plan.enable_fix(&mut random);
    }
    if random.draw_chance(50) {
        (plan.market, plan.has_market_features) = (generate_market_options(&mut random), true);
        plan.other_calendar = crate::days::generate_other_calendar(
            plan.market.calendar.as_deref(),
            &mut random.clone().fork(),
        );
    }
    plan.market_data = random.draw_chance(50).then(|| MarketDataPlan::generate(&mut random));
    if random.draw_chance(35) && has_one_site {
        crate::administration::enable_administration(plan, random.fork());
    }
    if random.draw_chance(20) {
        plan.enable_sparse_traffic(&mut random);
    }
    if random.draw_chance(2) && has_one_site {
        plan.enable_heavy_member(random.choose(&HeavyCommand::ALL), &mut random);
    }
    plan.reuses_order_ids = random.draw_chance(40) && plan.fix_garble_percent.is_none();
    if plan.has_market_features && random.draw_chance(60) {
        (plan.has_archive_directory, plan.retention.retained_day_count) =
            (true, Some(random.choose(&[0, 0, 1])));
    }
    if random.draw_chance(25) {
        let index = random.draw_uniform(0..=plan.instruments.len() as u64 - 1) as usize;
        plan.instruments[index].symbol = LONG_NAME.parse().expect("the name is valid");
    }
    if random.draw_chance(35) {
        plan.enable_quotes(&mut random);
    }
    let mut random = Random::new(seed.rotate_left(32));
    if random.draw_chance(50) {
        plan.enable_shards(&mut random);
    }
    let mut random = Random::new(seed.rotate_left(16) ^ 0xb0);
    if plan.protection_percent > 0 && plan.heavy_member.is_none() && random.draw_chance(50) {
        plan.enable_risk_groups(&mut random);
    }
    plan.terms_percent = random.choose(&[0, 0, 10, 40]);
    // A copy, so that every seed keeps its other draws.
    plan.lifetime_percent = Random::new(random.clone().generate_seed()).choose(&[0, 0, 0, 15, 50]);
    plan.has_trade_reader = plan.lifetime_percent > 0;
}

/// Runs a directed `script` on the plan of `seed`, after `adjust_plan` has changed it. The nodes of
/// an odd seed are sharded, and `LOTUS_SIM_THREADS` gives those of every seed that many threads.
#[cfg(test)]
pub(crate) fn run_simulation(
    seed: u64,
    adjust_plan: impl FnOnce(&mut Plan),
    script: impl FnOnce(&mut Simulation, Random) -> Verdict,
) -> SeedResult {
    let thread_count = match std::env::var("LOTUS_SIM_THREADS") {
        Ok(text) => text.parse().expect("LOTUS_SIM_THREADS is a number"),
        Err(_) => [1, 4][seed as usize % 2],
    };
    let add_shards = |plan: &mut Plan| {
        plan.thread_counts = vec![thread_count];
        adjust_plan(plan);
    };
    run_plan(seed, add_shards, script)
}

/// Runs `script` on the plan of `seed`, after `adjust_plan` has changed it.
pub(crate) fn run_plan(
    seed: u64,
    adjust_plan: impl FnOnce(&mut Plan),
    script: impl FnOnce(&mut Simulation, Random) -> Verdict,
) -> SeedResult {
    diagnostics::set_position(0, None);
    let (result, panics) = diagnostics::capture_panics(|| {
        let mut random = Random::new(seed);
        let mut plan = Plan::generate(&mut random);
        adjust_plan(&mut plan);
        tracing::info!(?plan);
        let mut simulation = Simulation::new(plan, &mut random);
        SeedResult {
            violations: script(&mut simulation, random).err().unwrap_or_default(),
            request_count: simulation.request_count,
            virtual_time: Duration::from_nanos(simulation.now),
            longest_outage: Duration::from_nanos(simulation.longest_outage),
            applied_faults: std::mem::take(&mut simulation.applied_faults),
            digest: simulation.network.get_digest(),
        }
    });
    let mut result = result.unwrap_or_else(|| SeedResult {
        violations: vec!["a panic escaped the supervisors".to_owned()],
        ..SeedResult::default()
    });
    result.violations.splice(..0, panics);
    result
}

/// Runs `simulate` for each of `seeds` on `thread_count` threads. Passes the results to `handle`
/// in order of completion, until it breaks.
pub fn run_seeds<R: Send>(
    seeds: Range<u64>,
    thread_count: usize,
    simulate: impl Fn(u64) -> R + Sync,
    mut handle: impl FnMut(u64, R) -> ControlFlow<()>,
) {
    let next_offset = AtomicU64::new(0);
    let take_seed = || {
        let seed = seeds.start.checked_add(next_offset.fetch_add(1, Ordering::Relaxed));
        seed.filter(|seed| seeds.contains(seed))
    };
    std::thread::scope(|scope| {
        let (sender, receiver) = mpsc::sync_channel(1024);
        for _ in 0..thread_count {
            let (sender, simulate) = (sender.clone(), &simulate);
            scope.spawn(move || {
                std::iter::from_fn(take_seed)
                    .try_for_each(|seed| sender.send((seed, simulate(seed))).ok())
            });
        }
        drop(sender);
        let _ = receiver.into_iter().try_for_each(|(seed, result)| handle(seed, result));
    });
}

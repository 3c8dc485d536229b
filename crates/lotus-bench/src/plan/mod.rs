//! Turns the options of a run into reference data and one plan per worker process.

mod feed_load;
mod quotes;
mod roster;
mod scenario;
mod script;

pub use feed_load::FeedLoad;
pub(crate) use scenario::get_open_second;
pub use script::SCRIPT_COLUMNS;
#[cfg(feature = "fuzzing")]
pub use script::check_script;

use crate::{
    BenchOptions, Scenario,
    worker::{GeneratorPlan, HeavyMemberPlan, ReaderPlan, SessionPlan, WorkloadPlan},
    workload::{Operation, Step},
};
use anyhow::{Result, ensure};
use lotus_config::{Login, ReferenceData};
use lotus_types::{Action, Price, Quantity, Symbol};
use roster::Roster;
use std::time::Duration;

/// A process may open 20,000 files on common systems.
const MAX_SESSIONS_PER_GENERATOR: usize = 15_000;
const MAX_SESSIONS_PER_NODE: usize = 19_000;
/// At this rate a generator keeps its schedule in a microburst, where
/// each of the many idle sessions costs a system call.
const RATE_PER_GENERATOR: f64 = 15_000.0;
/// Above this rate a generator is over half busy, and its delays show in the latencies.
const MAX_RATE_PER_GENERATOR: f64 = 600_000.0;
/// With at most this many sessions, every system call carries many requests.
const MAX_BATCHING_SESSION_COUNT: usize = 100;
const STORM_SESSION_COUNT: usize = 30_000;
const STORM_DURATION_NS: u64 = 2_000_000_000;

/// The measured traffic.
pub(crate) struct Load {
    pub duration: Duration,
    /// Steps and samples refer to these by index.
    pub symbols: Vec<Symbol>,
    pub generators: Vec<GeneratorPlan>,
    /// Mean requests per second in the busiest second. A flood counts as one generator's rate at most.
    pub peak_rate: f64,
}

impl Load {
    /// Returns whether a scripted order is valid only with the setting `extended_range`.
    pub fn needs_extended_range(&self) -> bool {
        let is_extended = |price: Price, quantity: Quantity| {
            (price > Price::ITCH_MAX || quantity > Quantity::ITCH_MAX)
                && (price <= Price::MAX && quantity <= Quantity::MAX)
        };
        let is_extended_step = |step: &Step| match step.operation {
            Operation::Send { action: Action::New { price, quantity, .. }, .. } => {
                is_extended(price.unwrap_or_default(), quantity)
            }
            Operation::Send { action: Action::Replace { price, quantity, .. }, .. } => {
                is_extended(price, quantity)
            }
            _ => false,
        };
        self.generators.iter().any(|plan| {
            matches!(&plan.workload, WorkloadPlan::Steps(steps) if steps.iter().any(is_extended_step))
        })
    }
}

/// Everything that is decided before the cluster starts.
pub(crate) struct Plan {
    pub load: Load,
    /// One reserved symbol per partition, in partition order. Empty if no worker needs them.
    pub reserved_symbols: Vec<Symbol>,
    /// One per node if there are faults or `--probe` is given.
    pub probe_logins: Vec<Login>,
    pub feed_login: Login,
    /// The connections of each worker.
    pub feed_readers: Vec<Vec<ReaderPlan>>,
    pub replay_login: Option<Login>,
    pub heavy_member: Option<HeavyMemberPlan>,
    /// What the cluster must list.
    pub reference_data: ReferenceData,
}

impl Plan {
    /// Plans a run. With `existing`, it uses only the instruments and logins of that data.
    pub fn new(
        options: &BenchOptions,
        node_count: usize,
        partition_count: u16,
        existing: Option<ReferenceData>,
    ) -> Result<Self> {
        let mut roster = Roster::new(existing);
        let probe_count = if options.probe || !options.faults.is_empty() { node_count } else { 0 };
        let storm_count =
            options.login_storm.map_or(0, |_| options.scale_count(STORM_SESSION_COUNT));
        let mut load = match &options.script {
            Some(path) => script::plan_script(path, options, &mut roster)?,
            None => {
                let scenario = options.scenario.unwrap_or(Scenario::Steady);
                let spare_count = probe_count
                    + storm_count
                    + usize::from(options.replay_loop)
                    + options.feed_load.count_logins();
                scenario::plan_scenario(
                    scenario,
                    options,
                    partition_count,
                    spare_count,
                    &mut roster,
                )?
            }
        };
        let fault_starts = options.faults.iter().map(|fault| fault.start);
        if let Some(start) =
            fault_starts.chain(options.login_storm).chain(options.feed_load.snapshot_storm).max()
        {
            ensure!(
                start < load.duration,
                "a fault or storm starts at {start:?}, but the load ends at {:?}: raise --seconds",
                load.duration
            );
        }
        if let Some(start) = options.login_storm {
            load.generators.extend(plan_login_storm(start, &roster.take_logins(storm_count)?));
        }
        let session_count: usize = load.generators.iter().map(|plan| plan.sessions.len()).sum();
        ensure!(
            session_count <= MAX_SESSIONS_PER_NODE * node_count,
            "{session_count} sessions on {node_count} nodes exceed {MAX_SESSIONS_PER_NODE} per \
             node: raise --nodes, or lower --scale or --sessions"
        );
        let plan_heavy_member = |kind| {
            let logins =
                [roster.take_firm(2)?, roster.take_firm(1)?, roster.take_firm(1)?].concat();
            let partition = load.symbols[0].get_partition(partition_count);
            anyhow::Ok(HeavyMemberPlan {
                kind,
                symbol: roster.list_heavy_symbol(partition, partition_count)?,
                partition,
                logins: logins.iter().map(|login| SessionPlan::new(login, true)).collect(),
                scale: options.scale,
                rate: options.heavy_rate,
            })
        };
        let heavy_member = options.heavy_member.map(plan_heavy_member).transpose()?;
        let needs_reserved_symbols = probe_count > 0 || options.replay_loop;
        Ok(Self {
            load,
            reserved_symbols: match needs_reserved_symbols {
                true => roster.list_reserved_symbols(partition_count)?,
                false => Vec::new(),
            },
            probe_logins: roster.take_logins(probe_count)?,
            replay_login: roster.take_logins(options.replay_loop.into())?.pop(),
            heavy_member,
            feed_readers: options.feed_load.plan_readers(partition_count, &mut roster)?,
            feed_login: roster.get_any_login()?,
            reference_data: roster.into_reference_data(),
        })
    }
}

/// Returns the number of cores that this process may use.
pub(crate) fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Leaves three quarters of the cores to the cluster, unless the sessions need more processes, or
/// the rate does and the nodes have two cores each. With feed readers it takes half as many, because
/// all feed threads share the cores that no scheduler or generator has. So it does with few sessions.
fn count_generators(options: &BenchOptions, session_count: usize, peak_rate: f64) -> usize {
    let needs_few =
        options.feed_load.count_logins() > 0 || session_count <= MAX_BATCHING_SESSION_COUNT;
    let max_count = count_cores() / if needs_few { 8 } else { 4 };
    let for_rate = ((peak_rate / RATE_PER_GENERATOR).ceil() as usize).min(max_count);
    let spare_count = count_cores().saturating_sub(2 * usize::from(options.nodes));
    let for_rate =
        for_rate.max(((peak_rate / MAX_RATE_PER_GENERATOR).ceil() as usize).min(spare_count));
    let for_sessions = session_count.div_ceil(MAX_SESSIONS_PER_GENERATOR);
    options.generators.map_or(for_rate, usize::from).min(session_count).max(for_sessions).max(1)
}

fn plan_login_storm(start: Duration, logins: &[Login]) -> Vec<GeneratorPlan> {
    let create_plan = |logins: &[Login]| {
        let create_step = |(login, index): (&Login, u64)| Step {
            time_ns: start.as_nanos() as u64 + STORM_DURATION_NS * index / logins.len() as u64,
            session: login.session,
            operation: Operation::Connect,
        };
        GeneratorPlan {
            sessions: logins.iter().map(|login| SessionPlan::new(login, false)).collect(),
            workload: WorkloadPlan::Steps(logins.iter().zip(0..).map(create_step).collect()),
            is_flooder: false,
        }
    };
    logins.chunks(MAX_SESSIONS_PER_GENERATOR).map(create_plan).collect()
}

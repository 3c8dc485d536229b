//! The built-in scenarios.

use super::quotes::{PRODUCT_SIZE, plan_quotes};
use super::{Load, count_cores, count_generators, roster::Roster};
use crate::{
    BenchOptions, Scenario,
    worker::{GeneratorPlan, SessionPlan, WorkloadPlan},
    workload::{Peak, RatePlan, SymbolPlan, SyntheticPlan},
};
use anyhow::{Context, Result, ensure};
use lotus_config::Login;
use lotus_types::Instrument;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const DEFAULT_DURATION: Duration = Duration::from_secs(20);
const SYMBOL_COUNT: usize = 4_000;
const SESSION_COUNT: usize = 60_000;
const BUSY_SESSION_COUNT: usize = 48;
const FLOOD_SESSION_COUNT: usize = 16;
const FLOOD_RATE_PER_GENERATOR: f64 = 500_000.0;
const REQUIRED_RATE: f64 = 120_000.0;
const BURST_SIZE: f64 = 2_000.0;
/// The opening second of `open` is this one, or the middle one of a shorter run.
const OPEN_SECOND: u64 = 5;
const OPEN_RATE_FACTOR: f64 = 5.0;
/// With this Zipf exponent the first of 4,000 symbols takes 1/15: 40,000 of 600,000 requests.
const RATE_EXPONENT: f64 = 0.877;
/// Without `--preload`, no book holds more orders.
const MAX_DEPTH: f64 = 37_000.0;
/// With this Zipf exponent the first of 4,000 books holds 37,000 of 2 million orders.
const DEPTH_EXPONENT: f64 = 0.636;
/// Resting orders per request per second: 44% are adds, and they rest for 0.56 s at the median.
const DEPTH_PER_RATE: f64 = 0.25;

/// Traffic that several generators share equally.
struct Traffic<'a> {
    rates: RatePlan,
    instruments: &'a [Instrument],
    /// The indexes in `instruments` that share half of the requests.
    hot_indexes: Vec<usize>,
    /// The busy sessions come first.
    logins: &'a [Login],
    busy_count: usize,
    generator_count: usize,
    is_flood: bool,
}

/// Plans `scenario`, leaving `spare_login_count` of a running cluster's logins free.
pub(super) fn plan_scenario(
    scenario: Scenario,
    options: &BenchOptions,
    partition_count: u16,
    spare_login_count: usize,
    roster: &mut Roster,
) -> Result<Load> {
    let duration = options.seconds.unwrap_or(DEFAULT_DURATION);
    ensure!(!duration.is_zero(), "--seconds must be above 0");
    let (default_rate, default_session_count) = match scenario {
        Scenario::Steady
        | Scenario::Open
        | Scenario::Auction
        | Scenario::Overload
        | Scenario::Quotes => (REQUIRED_RATE, SESSION_COUNT),
        Scenario::Hot => (40_000.0, BUSY_SESSION_COUNT),
        Scenario::Throughput => (1_000_000.0, BUSY_SESSION_COUNT),
    };
    let rate = options.rate.unwrap_or(default_rate) * options.scale;
    let mut rates = RatePlan {
        duration_ns: duration.as_nanos() as u64,
        rate,
        peak: plan_peak(scenario, options, rate, duration)?,
        burst_size: match options.burst_size {
            Some(size) => f64::from(size).min(rate / 2.0),
            None => BURST_SIZE * options.scale.min(rate / REQUIRED_RATE),
        },
        burst_seed: options.seed,
    };
    let symbol_count = options.instruments.map_or(SYMBOL_COUNT, |count| count as usize);
    let product_count = (scenario == Scenario::Quotes).then(|| symbol_count.div_ceil(PRODUCT_SIZE));
    let instruments = roster.list_scenario_instruments(symbol_count, product_count)?;
    let symbols = instruments.iter().map(|instrument| instrument.symbol).collect();
    let mut generators = Vec::new();
    let mut peak_rate = rates.get_peak_rate();

    if scenario == Scenario::Overload {
        let rate = options.flood_rate * options.scale;
        let logins = roster.take_firm(FLOOD_SESSION_COUNT)?;
        let generator_count = ((rate / FLOOD_RATE_PER_GENERATOR).ceil() as usize)
            .clamp(1, (count_cores() / 4).clamp(1, logins.len()));
        let flood = Traffic {
            rates: RatePlan { rate, burst_size: 0.0, ..rates },
            instruments: &instruments[..1],
            hot_indexes: Vec::new(),
            logins: &logins,
            busy_count: logins.len(),
            generator_count,
            is_flood: true,
        };
        generators.extend(flood.split(options));
        // A flood reaches one feed channel, so further subscribers would only take cores.
        peak_rate += rate.min(FLOOD_RATE_PER_GENERATOR);
    }

    let available_count = roster.count_free_logins().saturating_sub(spare_login_count).max(1);
    let mut session_count = match options.sessions {
        Some(count) => count as usize,
        None => options.scale_count(default_session_count).min(available_count),
    };
    if scenario == Scenario::Quotes {
        ensure!(
            options.protocol == crate::Protocol::Native,
            "the scenario quotes needs --protocol native"
        );
        let maker_count = options.scale_count(BUSY_SESSION_COUNT).min(session_count);
        session_count -= maker_count;
        let share = if session_count == 0 { 1.0 } else { options.shape.busy_share };
        let shares = compute_shares(instruments.len(), RATE_EXPONENT);
        let (logins, quote_rates) = (roster.take_logins(maker_count)?, rates.multiply(share));
        if share > 0.0 {
            generators = plan_quotes(
                options,
                quote_rates,
                (&instruments, &shares),
                &logins,
                partition_count,
            );
        }
        // An entry has two feed messages.
        (rates, peak_rate) = (rates.multiply(1.0 - share), peak_rate * (1.0 + share));
        if share == 1.0 {
            return Ok(Load { duration, symbols, generators, peak_rate });
        }
    }
    // The flood's generators need the cores, so the others are as few as their sessions allow.
    let normal_rate = if scenario == Scenario::Overload { 0.0 } else { rates.get_peak_rate() };
    let generator_count = count_generators(options, session_count, normal_rate);
    let busy_count = match session_count <= BUSY_SESSION_COUNT || scenario == Scenario::Quotes {
        true => session_count,
        false => options.scale_count(BUSY_SESSION_COUNT).clamp(generator_count, session_count),
    };
    let traded = if scenario == Scenario::Hot { &instruments[..1] } else { &instruments };
    let traffic = Traffic {
        rates,
        instruments: traded,
        hot_indexes: find_hot_indexes(traded, &options.hot_partitions, partition_count)?,
        logins: &roster.take_logins(session_count)?,
        busy_count,
        generator_count,
        is_flood: false,
    };
    generators.extend(traffic.split(options));
    Ok(Load { duration, symbols, generators, peak_rate })
}

/// Returns the peak second of `scenario`, if it has one. `normal_rate` is already scaled.
fn plan_peak(
    scenario: Scenario,
    options: &BenchOptions,
    normal_rate: f64,
    duration: Duration,
) -> Result<Option<Peak>> {
    if !matches!(scenario, Scenario::Open | Scenario::Auction) {
        ensure!(
            options.peak_rate.or(options.peak_start_rate).is_none(),
            "--peak-rate and --peak-start-rate need the scenario open or auction"
        );
        return Ok(None);
    }
    let rate =
        options.peak_rate.map_or(normal_rate * OPEN_RATE_FACTOR, |rate| rate * options.scale);
    let start_rate = options.peak_start_rate.map_or(rate, |rate| rate * options.scale);
    ensure!(
        rate > normal_rate,
        "--peak-rate gives {rate}/s, which is not above the normal {normal_rate}/s"
    );
    ensure!(
        start_rate >= rate,
        "--peak-start-rate gives {start_rate}/s, which is below the peak's {rate}/s"
    );
    Ok(Some(Peak { second: get_open_second(duration), rate, start_rate }))
}

/// Returns the index of the first instrument of each partition in `--hot-partitions`.
fn find_hot_indexes(
    instruments: &[Instrument],
    hot_partitions: &[u16],
    partition_count: u16,
) -> Result<Vec<usize>> {
    let find_index = |&partition: &u16| {
        let mut partitions =
            instruments.iter().map(|instrument| instrument.symbol.get_partition(partition_count));
        partitions.position(|id| id.0 == partition).with_context(|| {
            format!("--hot-partitions names {partition}, in which the load has no instrument")
        })
    };
    hot_partitions.iter().map(find_index).collect()
}

pub(crate) fn get_open_second(duration: Duration) -> u64 {
    OPEN_SECOND.min(duration.as_secs() / 2)
}

/// Returns Zipf shares that add up to 1.
fn compute_shares(count: usize, exponent: f64) -> Vec<f64> {
    let weights: Vec<f64> = (1..=count).map(|rank| (rank as f64).powf(-exponent)).collect();
    let sum: f64 = weights.iter().sum();
    weights.iter().map(|weight| weight / sum).collect()
}

/// Moves half of every share to `hot_indexes`, if there are any.
fn concentrate_shares(shares: &mut [f64], hot_indexes: &[usize]) {
    if !hot_indexes.is_empty() {
        shares.iter_mut().for_each(|share| *share /= 2.0);
        hot_indexes.iter().for_each(|&index| shares[index] += 0.5 / hot_indexes.len() as f64);
    }
}

impl Traffic<'_> {
    fn plan_symbols(&self, options: &BenchOptions, generator_index: usize) -> Vec<SymbolPlan> {
        let mut rate_shares = compute_shares(self.instruments.len(), RATE_EXPONENT);
        concentrate_shares(&mut rate_shares, &self.hot_indexes);
        let depth_shares = compute_shares(self.instruments.len(), DEPTH_EXPONENT);
        let mut preloaded_depth = 0.0_f64;
        let plan_symbol = |(index, instrument): (usize, &Instrument)| {
            let depth = match options.preload.filter(|_| !self.is_flood) {
                Some(count) => {
                    // Rounding the running sum keeps the total, however small the books are.
                    let start = preloaded_depth;
                    preloaded_depth += f64::from(count) * depth_shares[index] * options.scale;
                    preloaded_depth.round() - start.round()
                }
                None => (self.rates.rate * rate_shares[index] * DEPTH_PER_RATE).min(MAX_DEPTH),
            };
            let own_depth = (depth.round() as usize
                + (generator_index + index) % self.generator_count)
                / self.generator_count;
            let Instrument { tick_size, lot_size, .. } = *instrument;
            SymbolPlan { weight: rate_shares[index], depth: own_depth as u32, tick_size, lot_size }
        };
        self.instruments.iter().enumerate().map(plan_symbol).collect()
    }

    fn split(&self, options: &BenchOptions) -> Vec<GeneratorPlan> {
        // No generator creates more than one order id per microsecond.
        let first_order_serial = options.cluster.as_ref().map_or(0, |_| {
            let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            now.as_micros() as u64 % (1 << 39)
        });
        let open = self.rates.peak.filter(|_| options.scenario == Some(Scenario::Auction));
        let auction_end_ns = open.map_or(0, |peak| peak.second * 1_000_000_000);
        let plan_generator = |index: usize| {
            let logins: Vec<_> =
                self.logins.iter().skip(index).step_by(self.generator_count).collect();
            let mut busy_sessions: Vec<_> = logins.iter().map(|login| login.session).collect();
            let other_sessions =
                busy_sessions.split_off((self.busy_count - index).div_ceil(self.generator_count));
            let mut shape = options.shape;
            shape.change_order_ids |= options.protocol == crate::Protocol::Fix;
            let workload = SyntheticPlan {
                seed: options.seed.rotate_left(32) ^ u64::from(logins[0].session.0),
                rates: self.rates.multiply(1.0 / self.generator_count as f64),
                symbols: self.plan_symbols(options, index),
                busy_sessions,
                other_sessions,
                is_preloaded: options.preload.is_some() && !self.is_flood,
                first_order_serial,
                auction_end_ns,
                shape,
            };
            GeneratorPlan {
                sessions: logins.iter().map(|login| SessionPlan::new(login, true)).collect(),
                workload: WorkloadPlan::Synthetic(workload),
                is_flooder: self.is_flood,
            }
        };
        (0..self.generator_count).map(plan_generator).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gives_hot_instruments_half_of_the_requests() {
        let mut shares = [0.25; 4];
        concentrate_shares(&mut shares, &[1, 3]);
        assert_eq!(shares, [0.125, 0.375, 0.125, 0.375]);
    }

    #[test]
    fn busiest_symbol_has_the_required_rate_and_depth() {
        let rate =
            compute_shares(SYMBOL_COUNT, RATE_EXPONENT)[0] * REQUIRED_RATE * OPEN_RATE_FACTOR;
        let depth = compute_shares(SYMBOL_COUNT, DEPTH_EXPONENT)[0] * 2_000_000.0;
        assert!((rate / 40_000.0 - 1.0).abs() < 0.005, "rate {rate}");
        assert!((depth / MAX_DEPTH - 1.0).abs() < 0.005, "depth {depth}");
    }
}

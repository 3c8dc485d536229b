//! The operator of the `auction` scenario, who opens every instrument as the peak second starts.

use crate::{BenchOptions, Scenario, plan::get_open_second};
use anyhow::{Context, Result};
use lotus_admin::execute_market_request;
use lotus_config::ClusterConfig;
use lotus_partition::MarketRequest;
use lotus_types::TradingPhase;
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(120);

/// Runs `apply_load`. In the `auction` scenario, the market opens during that load.
pub(crate) fn run_with_open<T>(
    config: &ClusterConfig,
    options: &BenchOptions,
    (start, duration): (Instant, Duration),
    apply_load: impl FnOnce() -> Result<T>,
) -> Result<T> {
    if options.scenario != Some(Scenario::Auction) {
        return apply_load();
    }
    let open_time = start + Duration::from_secs(get_open_second(duration));
    std::thread::scope(|scope| {
        let operator = scope.spawn(|| {
            std::thread::sleep(open_time.saturating_duration_since(Instant::now()));
            set_phase(config, TradingPhase::Continuous)?;
            eprintln!("Every instrument was open within {:.0?}", open_time.elapsed());
            anyhow::Ok(())
        });
        let value = apply_load()?;
        operator.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        Ok(value)
    })
}

/// Starts the opening auction, in the `auction` scenario.
pub(crate) fn prepare_market(config: &ClusterConfig, options: &BenchOptions) -> Result<()> {
    match options.scenario {
        Some(Scenario::Auction) => set_phase(config, TradingPhase::OpeningAuction),
        _ => Ok(()),
    }
}

fn set_phase(config: &ClusterConfig, phase: TradingPhase) -> Result<()> {
    let result = execute_market_request(config, MarketRequest::SetPhase { phase }, TIMEOUT);
    result.map(drop).with_context(|| format!("cannot set the market phase to {phase}"))
}

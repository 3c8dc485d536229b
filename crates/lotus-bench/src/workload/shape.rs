//! Options that vary a scenario's traffic.

use crate::fault::parse_seconds;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const BUSY_SESSION_SHARE: f64 = 0.8;

/// Who sends a scenario's requests, and to which instruments.
#[derive(Clone, Copy, Debug, clap::Args, Serialize, Deserialize)]
#[group(conflicts_with = "script")]
pub struct TrafficShape {
    /// Share of the orders that the 48 busy sessions send; 0 spreads them over all the others
    #[arg(long, value_name = "F", default_value_t = BUSY_SESSION_SHARE, value_parser = parse_share)]
    pub busy_share: f64,
    /// Sends a third of the requests to one instrument, and to another one after each S seconds
    #[arg(long, value_name = "S", value_parser = parse_seconds)]
    pub hot_interval: Option<Duration>,
    /// Share of the liquidity-taking orders that are large enough to fill 100 resting ones
    #[arg(long, value_name = "F", default_value_t = 0.0, value_parser = parse_share)]
    pub sweep_share: f64,
    /// Gives an order a new id at each replace, as FIX sessions always do
    #[arg(long)]
    pub change_order_ids: bool,
}

impl Default for TrafficShape {
    fn default() -> Self {
        Self {
            busy_share: BUSY_SESSION_SHARE,
            hot_interval: None,
            sweep_share: 0.0,
            change_order_ids: false,
        }
    }
}

fn parse_share(text: &str) -> Result<f64> {
    let value = text.parse().ok().filter(|value| (0.0..=1.0).contains(value));
    value.context("expected a number from 0 to 1")
}

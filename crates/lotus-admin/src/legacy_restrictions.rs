//! The halts of all instruments and the kill switches that releases before 0.4.0 have left.
//!
//! Those are only in the partitions' logs, where one that is in force equals one whose release the
//! partition has missed. So the operator repeats or releases each, before anything depends on that.

use crate::broadcast::{NODE_TIMEOUT, call_all_nodes};
use crate::{Directory, fetch_firm_risks, fetch_market_status, wait_for_market_status};
use anyhow::{Result, bail, ensure};
use lotus_access::{RecordKey, ReferenceChange};
use lotus_config::ClusterConfig;
use lotus_node::RestrictionStatus;
use lotus_partition::MarketStatus;
use lotus_types::RestrictionScope;
use std::collections::BTreeSet;
use std::time::Duration;

fn check_halts(statuses: &[MarketStatus]) -> Result<()> {
    let has_legacy_halt = |status: &&MarketStatus| {
        status.count_halted_with_all() > 0 && !status.is_venue_halted && !status.is_resuming_venue
    };
    let partitions =
        Vec::from_iter(statuses.iter().filter(has_legacy_halt).map(|it| it.partition.0));
    ensure!(
        partitions.is_empty(),
        "partitions {partitions:?} have a halt of all instruments from an earlier release, which \
         does not cover new listings; run `lotus admin halt --all` if it still applies, and otherwise \
         `lotus admin resume --all`"
    );
    Ok(())
}

/// Fails if `changes` list a new instrument, which would trade during such a halt.
pub(crate) fn check_new_listings(
    config: &ClusterConfig,
    changes: &[ReferenceChange],
) -> Result<()> {
    let keys = changes.iter().map(ReferenceChange::get_key);
    let mut keys = keys.filter(|key| matches!(key, RecordKey::Instrument(_))).peekable();
    if keys.peek().is_some()
        && let Ok(statuses) = fetch_market_status(config)
        && let Err(error) = check_halts(&statuses)
        && let directory = Directory::fetch(config)?
        && keys.any(|key| directory.find_record(key).is_none())
    {
        return Err(error.context("nothing was changed"));
    }
    Ok(())
}

/// Fails while any partition has such a halt or kill switch.
pub fn check_legacy_restrictions(config: &ClusterConfig, timeout: Duration) -> Result<()> {
    check_halts(&wait_for_market_status(config, timeout)?)?;
    let risks = fetch_firm_risks(config, timeout)?.into_values().flatten();
    let mut firms =
        BTreeSet::from_iter(risks.filter(|(_, risk)| risk.is_killed_by_operator).map(|it| it.0));
    let restrictions = call_all_nodes(config, 5 * NODE_TIMEOUT, |client| {
        client.post_json::<Vec<RestrictionStatus>>("/restrictions", &[(); 0])
    })?;
    for status in restrictions.into_values().flatten() {
        firms.retain(|&firm| status.scope != RestrictionScope::Firm(firm));
    }
    // Under release 0.1.0 a firm's row could be deleted. No command names such a firm, and it has no login.
    if !firms.is_empty() {
        let directory = Directory::fetch_summary(config, None)?;
        firms.retain(|&firm| directory.find_firm(firm).is_ok());
    }
    if let Some(firm) = firms.first() {
        bail!(
            "firm {firm} has a kill switch from an earlier release, which some partitions may lack; \
             run `lotus admin kill-switch engage {firm}` if it still applies, and otherwise \
             `lotus admin kill-switch release {firm}`"
        );
    }
    Ok(())
}

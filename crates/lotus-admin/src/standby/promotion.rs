//! Makes a site the primary without the other one.

use super::{SiteView, resume_until_primary, retry_until, wait_until_primary};
use anyhow::{Context, Result, bail, ensure};
use lotus_config::ClusterConfig;
use lotus_node::{SiteChange, SiteRole};
use lotus_types::PartitionId;
use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

const UNFINISHED_CAUSE: &str = "the promotion has started, and completes by itself once every \
                                partition has a quorum; run the command again to wait";

/// The operator's decisions for [`promote_site`].
#[derive(Clone, Copy, Default)]
pub struct PromotionOptions {
    /// Promotes a site over a promotion of the other one, which it does not know.
    pub supersedes: bool,
    /// Promotes a site that has stopped following.
    pub accepts_divergence: bool,
}

/// The result of [`promote_site`].
pub struct PromotionResult {
    /// The site, which trades.
    pub site: SiteView,
    /// Whether the site did not trade in its current epoch before the call.
    pub has_changed: bool,
    /// Whether its last promotion has superseded the site that is still its peer.
    pub is_promoted: bool,
    /// For each partition whose lag was known, a time of this machine before which it has every
    /// acknowledged request.
    pub complete_times: BTreeMap<PartitionId, SystemTime>,
}

/// Makes the site of `config` the primary without the other one.
pub fn promote_site(
    config: &ClusterConfig,
    options: PromotionOptions,
    timeout: Duration,
) -> Result<PromotionResult> {
    let (deadline, start_time) = (Instant::now() + timeout, SystemTime::now());
    let mut site = SiteView::fetch(config)?;
    let is_promoted = site.get_record()?.is_promoted;
    // Only its leader knows whether a partition follows, and whether it has stopped doing so.
    if !options.accepts_divergence && (options.supersedes || !is_promoted) {
        site = retry_until(deadline, || {
            let site = SiteView::fetch(config)?;
            site.check_leaders().map(|()| site)
        })
        .context(
            "nothing was changed, because some partitions may have stopped following; restore \
             their quorums, or add --accept-divergence",
        )?;
    }
    let (record, other) = (site.get_record()?, site.fetch_other_site(config));
    let has_following = site.partitions.values().any(|status| status.site.is_following);
    let is_primary = record.role == SiteRole::Primary
        && (record.is_promoted || !has_following && site.check_leaders().is_ok());
    let is_due = !is_primary || options.supersedes;
    let other_record = other.as_ref().ok().and_then(|other| other.record.as_ref());
    let is_other_primary = match other_record {
        Some(other) => other.role == SiteRole::Primary && (is_due || other.epoch >= record.epoch),
        // A node that refuses the admin secret, or gives an invalid answer, may trade.
        None => is_due && other.is_err() && SiteView::is_running(&other),
    };
    ensure!(
        !is_other_primary,
        "the primary site still runs, and nothing was changed; use `lotus standby switchover`, or \
         stop all its nodes first{}",
        other
            .as_ref()
            .err()
            .map_or(String::new(), |error| format!(". Its answer: {:#}", error.root_cause()))
    );
    if !is_due {
        return confirm_primary_site(config, &site, other.is_ok(), deadline);
    }
    ensure!(
        !is_primary || other.is_err(),
        "this site is already the primary and the other site answers, so nothing was changed"
    );
    if !options.accepts_divergence {
        site.check_errors().and_then(|()| site.check_forgotten_errors()).context(
            "nothing was changed, because this site's history may differ from what members were \
             told; add --accept-divergence to promote it, or restore a backup",
        )?;
    }
    let time_ms = u64::try_from(start_time.duration_since(UNIX_EPOCH)?.as_millis())?;
    let epoch = record.compute_promotion_epoch(time_ms.max(site.time_ms), options.supersedes);
    let change = SiteChange::Promote { epoch: record.epoch, time_ms: epoch };
    retry_until(deadline, || SiteView::fetch(config)?.submit_change(config, &change))?;
    let statuses = site.partitions.iter().filter(|_| record.role == SiteRole::Standby);
    let complete_times = BTreeMap::from_iter(statuses.filter_map(|(&id, status)| {
        Some((id, start_time.checked_sub(Duration::from_millis(status.lag_ms? + 1))?))
    }));
    let (site, _) = resume_until_primary(config, epoch, deadline).context(UNFINISHED_CAUSE)?;
    Ok(PromotionResult { site, has_changed: true, is_promoted: true, complete_times })
}

/// Waits for the `site` whose record is already that of a primary. Fails if the other site may have
/// been promoted since.
fn confirm_primary_site(
    config: &ClusterConfig,
    site: &SiteView,
    has_other_answered: bool,
    deadline: Instant,
) -> Result<PromotionResult> {
    const CAUSE: &str = "this site is already a primary, and nothing was changed; if the other \
                         site, which does not answer, was promoted and is lost, add --supersede";
    if site.is_waiting && !has_other_answered {
        bail!("{CAUSE}. If it was not promoted, run `lotus standby resume`");
    }
    let record = site.get_record()?;
    ensure!(record.is_promoted || has_other_answered, CAUSE);
    let has_changed = record.is_promoted
        && site.partitions.values().any(|status| status.site.activation.epoch < record.epoch);
    let trading_site = wait_until_primary(config, deadline).context(UNFINISHED_CAUSE)?;
    let is_promoted = trading_site.has_superseded_peer();
    ensure!(is_promoted || has_other_answered, CAUSE);
    let complete_times = BTreeMap::new();
    Ok(PromotionResult { site: trading_site, has_changed, is_promoted, complete_times })
}

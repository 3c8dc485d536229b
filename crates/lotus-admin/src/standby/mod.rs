//! Operates a venue's two sites. They share the admin secret and the certificate authority.
//!
//! A switchover or a promotion is one change of one site's record. The nodes do the rest, and the
//! commands only wait for that.

mod files;
mod primary;
mod view;

pub use files::{find_other_directory, list_peer_nodes, read_first_site_record};
pub(crate) use files::{is_standby_directory, write_site_files};
pub(crate) use primary::{PrimaryCheck, check_primary, retry_on_primary};
pub use view::SiteView;

use anyhow::{Context, Result, bail, ensure};
use lotus_config::ClusterConfig;
use lotus_node::{PeerSite, SiteChange, SiteRecord, SiteRole};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The primary site stops trading only while the standby site's lag is below this.
const MAX_SWITCHOVER_LAG_MS: u64 = 1000;

/// Repeats `attempt` until it succeeds or `deadline` has passed.
pub(crate) fn retry_until<T>(
    deadline: Instant,
    mut attempt: impl FnMut() -> Result<T>,
) -> Result<T> {
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => std::thread::sleep(POLL_INTERVAL),
            result => return result,
        }
    }
}

/// Fails unless every node of the venue's other site, if it has one, supports cluster version `version`.
pub fn check_other_site_version(config: &ClusterConfig, version: u16) -> Result<()> {
    let site = SiteView::fetch(config)?;
    if site.get_record().is_ok() {
        let other = site.fetch_other_site(config).ok().and_then(|other| other.max_version);
        ensure!(
            other >= Some(version),
            "a node of the other site does not answer, or does not support version {version}; \
             install this release there first"
        );
    }
    Ok(())
}

fn wait_until_primary(config: &ClusterConfig, deadline: Instant) -> Result<SiteView> {
    retry_until(deadline, || {
        let site = SiteView::fetch(config)?;
        site.check_trading().map(|()| site)
    })
}

/// Makes the site of `config` the primary, without a loss. Returns false if it already was.
pub fn switch_over(config: &ClusterConfig, timeout: Duration) -> Result<bool> {
    let deadline = Instant::now() + timeout;
    let site = SiteView::fetch(config)?;
    let record = site.get_record()?;
    ensure!(
        record.role != SiteRole::Superseded,
        "the other site was promoted; run `lotus standby rejoin` for this one first"
    );
    let is_due = record.role == SiteRole::Standby;
    let change = SiteChange::Switchover { epoch: record.epoch, successor: site.id };
    retry_until(deadline, || {
        let site = SiteView::fetch(config)?;
        let own = site.get_record()?;
        if own.role == SiteRole::Primary {
            return Ok(());
        }
        let other = site.fetch_other_site(config).context("the primary site does not answer")?;
        if other.get_record()?.epoch <= own.epoch {
            let lag_ms = site.find_lag_ms()?;
            ensure!(lag_ms < MAX_SWITCHOVER_LAG_MS, "this site is {lag_ms} ms behind");
            // An earlier switchover may have sealed partitions, if its record was lost since.
            other.check_leaders().context("the primary site cannot hand over")?;
        }
        other.submit_change(config, &change)
    })
    .context("the switchover is not confirmed; `lotus standby status` shows both sites' roles")?;
    wait_until_primary(config, deadline).context(
        "the switchover has started, and completes by itself once both sites have every quorum; \
         run the command again to wait, or `lotus standby promote` if the other site is lost",
    )?;
    Ok(is_due)
}

/// Ends the copying of the primary site of `config`. Returns false if it had no standby site.
pub fn remove_standby_site(config: &ClusterConfig, timeout: Duration) -> Result<bool> {
    let site = SiteView::fetch(config)?;
    let record = site.get_record().ok();
    if let Some(&SiteRecord { epoch, token_key, .. }) = record {
        // Until then a switchover may still need the other site's entries.
        site.check_trading().context("--dir must be the trading site, and nothing was changed")?;
        let change = SiteChange::Register { epoch, peer: PeerSite::NONE, token_key };
        let submit = || SiteView::fetch(config)?.submit_change(config, &change);
        retry_until(Instant::now() + timeout, submit)?;
    }
    files::forget_other_directory(config)?;
    Ok(record.is_some())
}

/// The operator's decisions for [`promote_site`].
#[derive(Clone, Copy, Default)]
pub struct PromotionOptions {
    /// Promotes a site that is already a primary, in case the other one was promoted meanwhile.
    pub supersedes: bool,
    /// Promotes a site that has stopped following.
    pub accepts_divergence: bool,
}

/// Makes the site of `config` the primary without the other one. Returns its state, and a time before
/// which it has every acknowledged request, if it knows a later one than its logs show.
pub fn promote_site(
    config: &ClusterConfig,
    options: PromotionOptions,
    timeout: Duration,
) -> Result<(SiteView, Option<SystemTime>)> {
    let (deadline, start_time) = (Instant::now() + timeout, SystemTime::now());
    let site = SiteView::fetch(config)?;
    let record = site.get_record()?;
    let has_following = site.partitions.values().any(|status| status.site.is_following);
    let is_complete = record.is_promoted || !has_following && site.check_leaders().is_ok();
    if record.role != SiteRole::Primary || !is_complete || options.supersedes {
        if let Ok(other) = site.fetch_other_site(config) {
            ensure!(
                other.record.is_none_or(|record| record.role != SiteRole::Primary),
                "the primary site still runs, and nothing was changed; use `lotus standby \
                 switchover`, or stop all its nodes first"
            );
            ensure!(
                !(record.role == SiteRole::Primary && is_complete),
                "this site is already the primary and the other site answers, so nothing was changed"
            );
        }
        if !options.accepts_divergence {
            site.check_errors().context(
                "nothing was changed, because this site's history may differ from what members were \
                 told; add --accept-divergence to promote it, or restore a backup",
            )?;
        }
        let time_ms = start_time.duration_since(UNIX_EPOCH)?.as_millis().try_into()?;
        let change = SiteChange::Promote { epoch: record.epoch, time_ms };
        retry_until(deadline, || SiteView::fetch(config)?.submit_change(config, &change))?;
    } else if !record.is_promoted && site.fetch_other_site(config).is_err() {
        bail!(
            "this site is already a primary, and nothing was changed; if the other site, which does \
             not answer, was promoted and is lost, add --supersede"
        );
    }
    let complete_time = site.find_lag_ms().ok().filter(|_| record.role == SiteRole::Standby);
    let complete_time = complete_time.map(|lag_ms| start_time - Duration::from_millis(lag_ms));
    let site = wait_until_primary(config, deadline).context(
        "the promotion has started, and completes by itself once every partition has a quorum; \
         run the command again to wait",
    )?;
    Ok((site, complete_time))
}

//! Operates a venue's two sites. They share the admin secret and the certificate authority.
//!
//! A switchover or a promotion is one change of one site's record. The nodes do the rest, and the
//! commands only wait for that.

mod files;
mod losses;
mod primary;
mod promotion;
mod view;

pub use files::{find_other_directory, list_peer_nodes, read_first_site_record};
pub(crate) use files::{is_standby_directory, write_site_files};
pub use losses::replay_losses;
pub use primary::describe_site_role;
pub(crate) use primary::{PrimaryCheck, check_primary, confirm_primary, retry_on_primary};
pub use promotion::{PromotionOptions, PromotionResult, promote_site};
pub use view::SiteView;

use anyhow::{Context, Result, ensure};
use lotus_config::ClusterConfig;
use lotus_node::{PeerSite, SiteChange, SiteRecord, SiteRole};
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The primary site hands over, or finalizes an upgrade, only while the standby site's lag is below this.
const MAX_LAG_MS: u64 = 1000;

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

/// Fails unless the venue's other site, if it has one, applies the log of every partition and, as a
/// standby site, receives this one's.
pub fn check_other_site_ledgers(config: &ClusterConfig) -> Result<()> {
    let site = SiteView::fetch(config)?;
    if site.get_record().is_err() {
        return Ok(());
    }
    let other = site.fetch_other_site(config)?;
    ensure!(!other.has_stopped_replica, "a replica has stopped; see `lotus status` there");
    if other.get_record().is_ok_and(|record| record.role == SiteRole::Standby) {
        let lag_ms = other.find_lag_ms()?;
        ensure!(lag_ms < MAX_LAG_MS, "it is {lag_ms} ms behind, and would miss the new rules");
    }
    other.check_leaders()
}

/// Waits until the venue's standby site, if it has one, has the cluster version `version` too.
pub fn wait_for_standby_version(
    config: &ClusterConfig,
    version: u16,
    timeout: Duration,
) -> Result<()> {
    retry_until(Instant::now() + timeout, || {
        let site = SiteView::fetch(config)?;
        if site.get_record().is_ok() && !site.has_superseded_peer() {
            let actual = site.fetch_other_site(config)?.cluster_version;
            ensure!(actual >= version, "it has not copied the new rules");
        }
        Ok(())
    })
    .context(
        "this site is finalized, but the standby site is not confirmed to be; it follows by itself, \
         so do not install the previous release there",
    )
}

/// Fails if the venue's other site runs, and would prove its promotion with this site's old secret.
pub fn wait_for_shared_secret(config: &ClusterConfig, timeout: Duration) -> Result<()> {
    retry_until(Instant::now() + timeout, || {
        let other = SiteView::fetch(config)?.fetch_other_site(config);
        ensure!(
            !other.is_ok_and(|other| other.signs_with_old_secret),
            "the other site has not learned that this one has the new secret; nothing was changed. \
             Repair the link between the sites, and run this command again"
        );
        Ok(())
    })
}

/// Fails unless the venue's other site, if it has one, can hold `replica_count` replicas of a partition.
pub(crate) fn check_other_site_replicas(config: &ClusterConfig, replica_count: u8) -> Result<()> {
    let site = SiteView::fetch(config)?;
    if site.get_record().is_err() {
        return Ok(());
    }
    let other = site.fetch_other_site(config).context("the other site does not answer")?;
    let placement = other.fetch_layout(config)?.placement;
    let members = placement.iterate_nodes().filter(|&id| placement.is_member(id));
    let nodes = members.map(|id| placement.get_node(id)).filter(|node| node.is_matching);
    lotus_config::check_replica_zones(replica_count, nodes.map(|node| node.zone))
        .map_err(anyhow::Error::msg)
}

/// Like [`release_disk_reserves`](crate::release_disk_reserves), for the venue's other site, if that answers.
/// With `cut_count`, its partitions that are low on space also cut their journals.
pub fn release_other_site_reserves(
    config: &ClusterConfig,
    cut_count: Option<u32>,
) -> Vec<anyhow::Error> {
    let other = SiteView::fetch(config).and_then(|site| site.fetch_other_site(config));
    other.map_or(Vec::new(), |other| other.release_disk_reserves(config, cut_count))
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
            check_successor(config)?;
            let lag_ms = site.find_lag_ms()?;
            ensure!(lag_ms < MAX_LAG_MS, "this site is {lag_ms} ms behind");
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

/// Fails if the site of `config` could not trade after a switchover, although its partitions follow.
fn check_successor(config: &ClusterConfig) -> Result<()> {
    let status = crate::ClusterStatus::fetch(config, view::STATUS_TIMEOUT);
    ensure!(status.control.leader.is_some(), "this site's control group has no leader");
    ensure!(
        status.iterate_answers().any(|(_, node)| crate::can_accept_logins(node)),
        "this site has no gateway that would accept logins"
    );
    Ok(())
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

/// Waits until the standby site, if there is one, has committed the records of the primary site of
/// `config` up to `version`, and their effects on the orders. A promotion then keeps both. Without a
/// `version`, it waits for the last one that has withdrawn some access.
pub fn wait_for_standby_copy(
    config: &ClusterConfig,
    version: Option<u64>,
    timeout: Duration,
) -> Result<()> {
    let start = Instant::now();
    retry_until(start + timeout, || {
        let (site, elapsed) = (SiteView::fetch(config)?, start.elapsed());
        let Ok(record) = site.get_record() else { return Ok(()) };
        let version = version.unwrap_or(site.withdrawal_version);
        let has_copied = match record.role {
            SiteRole::Primary if site.has_superseded_peer() || site.copied_version >= version => true,
            // The change was in effect at the start.
            SiteRole::Primary => {
                site.has_previous_release
                    && Duration::from_millis(site.fetch_other_site(config)?.find_lag_ms()? + 1) < elapsed
            }
            // A switchover loses nothing.
            SiteRole::Standby => {
                let other = site.fetch_other_site(config)?;
                let other_record = other.get_record()?;
                !other_record.is_promoted && other_record.epoch >= record.epoch && other.check_trading().is_ok()
            }
            SiteRole::Superseded => false,
        };
        ensure!(has_copied, "it has not copied version {version} of the reference data, or its effects");
        Ok(())
    })
    .context(
        "a withdrawal of access is in effect on this site, but is not confirmed on the standby site, \
         whose promotion would undo it; repeat this command once that site follows, after its \
         promotion, or after `lotus standby remove`",
    )
}

/// Lets the primary site of `config` trade without an answer of the other site, on the operator's word
/// that it was not promoted. Returns false if no node has waited.
pub fn resume_site(config: &ClusterConfig, timeout: Duration) -> Result<bool> {
    let (deadline, site) = (Instant::now() + timeout, SiteView::fetch(config)?);
    let &SiteRecord { epoch, role, .. } = site.get_record()?;
    ensure!(role == SiteRole::Primary, "this site is not the primary, and nothing was changed");
    let other = site.fetch_other_site(config);
    if SiteView::is_running(&other)
        && let Err(error) = other
    {
        return Err(error.context(
            "the other site runs, but refuses this directory's admin secret or gives no valid \
             answer, so it may have been promoted; nothing was changed. If it was not, stop its nodes first",
        ));
    }
    let other_record = other.ok().and_then(|other| other.record);
    ensure!(
        other_record.is_none_or(|it| it.epoch < epoch + u64::from(it.role != SiteRole::Primary)),
        "the other site was promoted, and nothing was changed; run `lotus standby rejoin` for this one"
    );
    let (_, has_changed) = resume_until_primary(config, epoch, deadline)?;
    Ok(has_changed)
}

/// Waits until the site trades, and resumes each node that waits in `epoch`. Also returns whether any did.
fn resume_until_primary(
    config: &ClusterConfig,
    epoch: u64,
    deadline: Instant,
) -> Result<(SiteView, bool)> {
    let mut resumed_count = 0;
    let site = retry_until(deadline, || {
        let site = SiteView::fetch(config)?;
        resumed_count += site.resume_nodes(config, epoch)?;
        site.check_trading().map(|()| site)
    })?;
    Ok((site, resumed_count > 0))
}

//! Ends the commands that need the primary site, if they address the other one.

use super::find_other_directory;
use crate::broadcast::{NODE_TIMEOUT, call_all_nodes, retry_until};
use anyhow::{Result, ensure};
use lotus_config::ClusterConfig;
use lotus_node::{SiteRole, SiteStatus};
use std::time::{Duration, Instant};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

fn fetch_site_role(config: &ClusterConfig) -> Option<SiteRole> {
    let statuses =
        call_all_nodes::<SiteStatus>(config, NODE_TIMEOUT, |client| client.get_json("/site"));
    let records = statuses.into_iter().flatten().filter_map(|(_, status)| status.record);
    records.max_by_key(|record| record.epoch).map(|record| record.role)
}

/// Returns false if the site is known not to be the primary.
fn may_be_primary(config: &ClusterConfig) -> bool {
    fetch_site_role(config).is_none_or(|role| role == SiteRole::Primary)
}

/// Returns how the journal of the site differs from the venue's, unless it may be the primary.
pub fn describe_site_role(config: &ClusterConfig) -> Option<&'static str> {
    match fetch_site_role(config)? {
        SiteRole::Primary => None,
        SiteRole::Standby => Some("this is the standby site's copy, which may lack later events"),
        SiteRole::Superseded => Some(
            "the other site has superseded this one, so its last orders and trades may be void",
        ),
    }
}

/// Like [`confirm_primary`], but delays no urgent command unless the directory names another site. A
/// copy from before `lotus standby create` does not, so the command also needs a [`PrimaryCheck`].
pub(crate) fn check_primary(config: &ClusterConfig) -> Result<()> {
    find_other_directory(config).map_or(Ok(()), |_| confirm_primary(config))
}

/// Fails if the site of `config` is known not to be the primary.
pub(crate) fn confirm_primary(config: &ClusterConfig) -> Result<()> {
    ensure!(
        may_be_primary(config),
        "this site is not the primary, and nothing was changed; give --dir the other site"
    );
    Ok(())
}

/// Notices a switchover while a command waits.
pub(crate) struct PrimaryCheck {
    next_time: Instant,
}

impl PrimaryCheck {
    pub fn new() -> Self {
        Self { next_time: Instant::now() + CHECK_INTERVAL }
    }

    /// Like [`confirm_primary`], but at most once per [`CHECK_INTERVAL`].
    pub fn poll_role(&mut self, config: &ClusterConfig) -> Result<()> {
        if Instant::now() >= self.next_time {
            ensure!(
                may_be_primary(config),
                "this site is not the primary; repeat the command with --dir of the other site"
            );
            *self = Self::new();
        }
        Ok(())
    }
}

/// Like [`retry_until`], but fails early if the site of `config` is not the primary.
pub(crate) fn retry_on_primary<T>(
    config: &ClusterConfig,
    timeout: Duration,
    mut attempt: impl FnMut() -> Result<T>,
) -> Result<T> {
    let mut check = PrimaryCheck::new();
    retry_until(timeout, || match attempt() {
        Ok(value) => Ok(Ok(value)),
        Err(error) => check.poll_role(config).map_or_else(|cause| Ok(Err(cause)), |()| Err(error)),
    })?
}

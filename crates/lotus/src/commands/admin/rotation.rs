//! `lotus admin rotate-secrets`.

use super::nodes::open_cluster;
use super::restart::{self, run_node_command};
use crate::output::print_result;
use anyhow::{Context, Result, bail, ensure};
use lotus_admin::{NodeAdministration, NodeSecrets, find_other_directory, load_cluster_config};
use lotus_admin::{SiteView, wait_for_shared_secret};
use lotus_config::{ClusterConfig, ConfigError, RotatingSecret};
use lotus_node::SiteRole;
use lotus_types::Secret;
use serde_json::json;
use std::time::Duration;

/// The sites exchange their keys once a second.
const SHARED_SECRET_TIMEOUT: Duration = Duration::from_secs(30);

/// Replace the peer secret and the admin secret while the venue trades
///
/// Two rolling restarts make every node accept new secrets, and then use them. The old ones stay valid
/// until you run the command with --retire, which takes a third. Run an interrupted command again.
#[derive(clap::Args)]
pub struct Arguments {
    /// Stop accepting the old secrets
    #[arg(long)]
    retire: bool,
    /// Shell command that mirrors the files *.secret* of DIR, with deletions, to node $LOTUS_NODE on
    /// $LOTUS_HOST. Without it, the command stops whenever a node needs them
    #[arg(long, value_name = "COMMAND")]
    copy_command: Option<String>,
    #[command(flatten)]
    restart: restart::Options,
}

fn list_secrets(config: &ClusterConfig) -> [&RotatingSecret; 2] {
    [&config.peer_secret, &config.admin_secret]
}

impl Arguments {
    /// Restarts the nodes that do not use the secrets of the local directory. Also returns whether
    /// there were any.
    fn deploy_secrets(&self) -> Result<(NodeAdministration, bool)> {
        let cluster = open_cluster(&self.restart.directory)?;
        let (expected, reports) =
            (NodeSecrets::new(&cluster.config), cluster.fetch_secret_reports()?);
        for (id, report) in &reports {
            ensure!(
                !report.active.supersedes(&cluster.config),
                "node {id} has newer or other secrets than {}; copy its files *.secret* there",
                self.restart.directory.display()
            );
        }
        let mut nodes = cluster.list_nodes();
        nodes.retain(|node| !node.removed);
        for node in &nodes {
            let (id, report) = (node.id, reports.get(&node.id));
            ensure!(
                report.is_some(),
                "node {id} does not answer, or refuses this directory's admin secret; start or remove it"
            );
            if let Some(command) = &self.copy_command
                && report.is_some_and(|report| report.stored.as_ref() != Some(&expected))
            {
                run_node_command("--copy-command", command, node)?;
            }
        }
        let mut reports = cluster.fetch_secret_reports()?;
        for (id, report) in &reports {
            if let Some(cause) = &report.load_error {
                bail!(
                    "node {id} could not start again: {cause}; correct that, and run this command again"
                );
            }
        }
        let outdated_ids = Vec::from_iter(
            reports.iter().filter(|it| it.1.stored.as_ref() != Some(&expected)).map(|it| it.0),
        );
        ensure!(
            outdated_ids.is_empty(),
            "give nodes {outdated_ids:?} exactly the files *.secret* of {}, and run this command again",
            self.restart.directory.display()
        );
        reports.retain(|_, report| report.active != expected);
        let needs_restart = !reports.is_empty();
        if needs_restart {
            restart::restart_cluster(&self.restart, &Vec::from_iter(reports.into_keys()))?;
        }
        Ok((cluster, needs_restart))
    }

    /// Takes `step` for both secrets, and deploys them.
    fn take_step(
        &self,
        cluster: &NodeAdministration,
        step: impl Fn(&RotatingSecret) -> Result<(), ConfigError>,
    ) -> Result<NodeAdministration> {
        let lock = cluster.lock_directory()?;
        let config = ClusterConfig::load(&cluster.config.path)?;
        ensure!(
            list_secrets(&config) == list_secrets(&cluster.config),
            "another command has changed the secrets; run this one again"
        );
        list_secrets(&config).into_iter().try_for_each(step)?;
        drop(lock);
        Ok(self.deploy_secrets()?.0)
    }
}

/// Returns the admin secret of the venue's other site, if that differs from this site's. The primary
/// site rotates first, because the standby's requests then stay valid.
fn find_other_secret(cluster: &NodeAdministration, is_retiring: bool) -> Result<Option<Secret>> {
    let Some(role) = cluster.status.find_site_role() else { return Ok(None) };
    // A superseded site copies nothing more, and `standby rejoin` gives it the current secret.
    if SiteView::fetch(&cluster.config)?.has_superseded_peer() {
        return Ok(None);
    }
    let other = find_other_directory(&cluster.config).and_then(|path| load_cluster_config(&path));
    let other = other.context("both sites' directories must be on this machine")?.admin_secret;
    let own = &cluster.config.admin_secret;
    // The other site may be a whole rotation ahead, and then needs none of this site's old secret.
    let is_ahead = is_retiring && own.previous.is_some() && other.previous == Some(own.current);
    let secret = Some(other.current).filter(|&secret| secret != own.current && !is_ahead);
    ensure!(
        role == SiteRole::Primary || is_retiring || secret.is_some() || own.is_rotating(),
        "rotate the secrets of the primary site first"
    );
    if is_retiring && own.previous.is_some() && other.current == own.current {
        wait_for_shared_secret(&cluster.config, SHARED_SECRET_TIMEOUT)?;
    }
    Ok(secret)
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let (cluster, has_restarted) = arguments.deploy_secrets()?;
    let other_secret = find_other_secret(&cluster, arguments.retire)?;
    if arguments.retire {
        ensure!(other_secret.is_none(), "run this command without --retire on both sites first");
        ensure!(
            list_secrets(&cluster.config).iter().all(|secret| secret.next.is_none()),
            "the nodes do not use the new secrets yet; run this command without --retire first"
        );
        arguments.take_step(&cluster, RotatingSecret::retire_previous)?;
        return print_result(
            "The nodes accept only the current secrets.",
            json!({ "state": "retired" }),
        );
    }
    let secrets = list_secrets(&cluster.config);
    let is_resumed = secrets.iter().any(|secret| secret.is_rotating());
    let has_unfinished_step = secrets.iter().any(|secret| secret.next.is_some())
        || has_restarted && secrets.iter().all(|secret| secret.previous.is_some());
    if is_resumed && !has_unfinished_step {
        print_result("An earlier rotation awaits --retire.", json!({ "state": "unchanged" }))?;
        bail!("no secret was replaced; run this command with --retire, and then again without it");
    }
    let add_next = |secret: &RotatingSecret| {
        secret.add_next(other_secret.filter(|_| *secret == cluster.config.admin_secret))
    };
    let cluster = arguments.take_step(&cluster, add_next)?;
    arguments.take_step(&cluster, RotatingSecret::switch_to_next)?;
    if is_resumed {
        eprintln!(
            "warning: this has completed an earlier rotation, with the secrets that it had created; \
             if those can have leaked since, rotate again after --retire"
        );
    }
    print_result(
        "The nodes use the new secrets. Give other operators the new admin secret, and write new ones \
         with `lotus admin metrics-secret` and `stream-secret`. Then run this command with --retire.",
        json!({ "state": "switched", "is_resumed": is_resumed }),
    )
}

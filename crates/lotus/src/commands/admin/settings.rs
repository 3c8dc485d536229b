//! The subcommands of `lotus admin` that show and change the venue settings, and that reconcile the
//! files of a cluster directory with the venue.

use super::Target;
use super::reference::{report_partial_change, warn_of_stale_files};
use super::schedule::{ScheduleArguments, describe_schedule_start};
use crate::commands::UsageError;
use crate::output::{open_text_output, print_result};
use anyhow::{Result, anyhow};
use lotus_access::{ReferenceChange, ReferenceRecord};
use lotus_admin::{
    ClusterStatus, Difference, Directory, ReferenceFiles, commit_changes_since,
    commit_reference_changes, fetch_reference_version, prepare_settings_change,
};
use lotus_config::{ClusterConfig, SettingOverride, Settings, update_settings};
use serde_json::json;
use std::io::Write;
use std::time::{Duration, Instant};

const LAYOUT_TIMEOUT: Duration = Duration::from_secs(10);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const READ_STALL_DURATION: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the venue settings that are in effect, as TOML
    Settings(Target),
    /// Change venue settings, such as the schedule, the price bands or the default limits
    Set {
        /// A setting and its new value, or the value `default`
        #[arg(value_name = "KEY=VALUE", required = true)]
        settings: Vec<SettingOverride>,
        #[command(flatten)]
        schedule: ScheduleArguments,
        #[command(flatten)]
        target: Target,
    },
    /// Show how the files in DIR differ from the venue and, with --confirm, change the venue to match
    ApplyFiles {
        /// Make the changes. A missing row revokes or delists its subject and cancels its orders
        #[arg(long = "confirm")]
        is_confirmed: bool,
        #[command(flatten)]
        schedule: ScheduleArguments,
        #[command(flatten)]
        target: Target,
    },
    /// Rewrite the settings and the CSV files in DIR to match the venue, which discards their edits
    WriteFiles(Target),
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Settings(target) => {
            let config = target.load_config()?;
            let settings =
                Directory::fetch_summary(&config, None)?.resolve_settings(&config.settings)?;
            print_result(settings.format_venue_settings().trim_end(), settings.create_venue_table())
        }
        Command::Set { settings, schedule, target } => {
            change_settings(&target, &settings, schedule)
        }
        Command::ApplyFiles { is_confirmed, schedule, target } => {
            apply_files(&target, is_confirmed, schedule)
        }
        Command::WriteFiles(target) => write_files(&target),
    }
}

fn change_settings(
    target: &Target,
    overrides: &[SettingOverride],
    schedule: ScheduleArguments,
) -> Result<()> {
    if let Some(SettingOverride { key, .. }) =
        overrides.iter().find(|item| !item.is_venue_setting())
    {
        let cause =
            format!("{key} is a node setting; edit each node's cluster file and restart it");
        return Err(UsageError(cause).into());
    }
    let config = target.load_config()?;
    let (start_version, read_start) =
        (fetch_reference_version(&config, Duration::ZERO)?, Instant::now());
    let start_settings =
        Directory::fetch_summary(&config, None)?.resolve_settings(&config.settings)?;
    let has_read_stalled = read_start.elapsed() >= READ_STALL_DURATION;
    let (lock, config) = (target.lock_directory()?, target.load_config()?);
    let (mut change, settings) = prepare_settings_change(&config, overrides)?;
    let has_new_schedule = schedule.apply_choices(&mut change, &config)?;
    if let ReferenceChange::ReplaceSettings { previous, .. } = &change {
        let current_settings = settings.with_venue_settings(previous)?;
        for SettingOverride { key, .. } in overrides {
            let [start, current, new] =
                [&start_settings, &current_settings, &settings].map(|settings| {
                    json!(settings.create_venue_table())
                        .pointer(&format!("/{}", key.replace('.', "/")))
                        .cloned()
                });
            anyhow::ensure!(
                current == start || current == new,
                "another command has changed {key} meanwhile; check that, and try again"
            );
        }
    }
    if settings.retained_days.is_some() && overrides.iter().any(|item| item.key == "retained_days")
    {
        if settings.lacks_archive_directory() {
            eprintln!(
                "warning: the cluster file has no archive_directory. A partition expires no day \
                 unless two of its nodes have one, or discard_unarchived_days is true"
            );
        }
        release_disk_reserves(&config)?;
        release_other_site_reserves(&config, None);
    }
    // After a stall, `start_settings` may include a later command, so any change is a conflict.
    let (version, _) = match has_read_stalled {
        true => commit_changes_since(&config, start_version, &[change], target.timeout)?,
        false => commit_reference_changes(&config, &[change], target.timeout)?,
    };
    let mut file_settings = config.settings.clone();
    // That keeps the file's other edits. It fails if the file lacks the rest of a table.
    let file_settings =
        file_settings.apply_overrides(overrides).map_or(settings, |()| file_settings);
    warn_of_stale_files(update_cluster_file(&config, &file_settings));
    drop(lock);
    if overrides.iter().any(|item| item.key == "replicas") {
        warn_of_delayed_resize(&config);
    }
    let notice = has_new_schedule.then(|| describe_schedule_start(&config)).flatten();
    report_partial_change(target, &config, (version, &[]), notice, &schedule.omitted_partitions)
}

/// Only a partition with a leader can follow a change of `replicas`.
fn warn_of_delayed_resize(config: &ClusterConfig) {
    let partitions = ClusterStatus::fetch(config, STATUS_TIMEOUT).partitions;
    let leaderless = partitions.iter().filter(|it| it.leader.is_none() && !it.is_unknown);
    let ids = Vec::from_iter(leaderless.map(|partition| partition.id.0));
    if !ids.is_empty() {
        eprintln!(
            "warning: the setting `replicas` is stored and needs no repetition, but partitions \
             {ids:?} keep their number of replicas while they have no leader"
        );
    }
}

/// Lets full disks store the entries that free them.
pub(super) fn release_disk_reserves(config: &lotus_config::ClusterConfig) -> Result<()> {
    for error in lotus_admin::release_disk_reserves(config)? {
        eprintln!("warning: {error:#}");
    }
    Ok(())
}

pub(super) fn release_other_site_reserves(config: &ClusterConfig, cut_count: Option<u32>) {
    let errors = lotus_admin::release_other_site_reserves(config, cut_count);
    crate::output::print_warnings(errors.iter().map(|error| format!("{error:#}")));
}

fn describe_effect(Difference { description, change }: &Difference) -> String {
    let effect = match change {
        Err(_) => "refuse",
        Ok(ReferenceChange::DelistInstrument(_)) => "delist",
        Ok(ReferenceChange::SetFirmRevoked(..) | ReferenceChange::SetSecret(_, None)) => "revoke",
        Ok(_) => "apply",
    };
    format!("{effect}: {description}")
}

fn apply_files(target: &Target, is_confirmed: bool, schedule: ScheduleArguments) -> Result<()> {
    let lock = is_confirmed.then(|| target.lock_directory()).transpose()?;
    let config = target.load_config()?;
    ReferenceFiles::check_ignored_columns(&config)?;
    let directory = Directory::fetch_with_logins(&config)?;
    let files = ReferenceFiles::load_with_new_secrets(&config, &directory)?;
    crate::output::print_warnings(ReferenceFiles::describe_ignored_columns(&config));
    if let Err(error) = config.check_logins_link() {
        eprintln!("warning: {error}");
    }
    let lacks_secrets = files.logins.is_some() && config.load_login_rows(None, |_| None).is_err();
    let differences = files.list_differences(&config, &directory)?;
    let lines = Vec::from_iter(differences.iter().map(describe_effect));
    let (ignored_rows, mut output) = (files.list_ignored_rows(&directory), open_text_output());
    lines.iter().try_for_each(|line| writeln!(output, "{line}"))?;
    ignored_rows.iter().try_for_each(|line| writeln!(output, "ignore: {line}"))?;
    if lacks_secrets {
        writeln!(
            output,
            "A session without a secret in the file keeps its own; a new one gets one."
        )?;
    }
    output.flush()?;
    let summary = json!({ "differences": lines, "ignored_rows": ignored_rows });
    let text = match (lines.is_empty(), ignored_rows.is_empty()) {
        (true, true) => "The files agree with the venue.",
        (true, false) => "The other rows agree with the venue.",
        (false, _) if differences.iter().any(|item| item.change.is_err()) => {
            "Nothing was changed. Correct the refused rows first; --confirm fails while there is one."
        }
        (false, _) => "Nothing was changed. To make these changes, repeat this with --confirm.",
    };
    if !is_confirmed {
        return print_result(text, summary);
    }
    let changes: Result<Vec<_>, _> = differences.into_iter().map(|item| item.change).collect();
    let mut changes = changes.map_err(|cause| anyhow!("nothing was changed: {cause}"))?;
    changes.sort_by_cached_key(|change| change.get_key().get_commit_order());
    changes.dedup_by_key(|change| change.get_key());
    let has_new_schedule =
        (changes.last_mut()).map_or(Ok(false), |change| schedule.apply_choices(change, &config))?;
    // Generated secrets are stored before the venue learns their hashes.
    let logins = ReferenceFiles { logins: files.logins, ..ReferenceFiles::default() };
    if lacks_secrets {
        anyhow::ensure!(config.logins_file.exists(), "new secrets need the operator's logins file");
        logins.update_files(&config)?;
    } else {
        logins.update_login_hashes(&config)?;
    }
    store_current_nodes(&config)?;
    // An earlier run may have committed a revocation that is no difference any more.
    let wait_for_revocations = || lotus_admin::wait_for_standby_copy(&config, None, target.timeout);
    if changes.is_empty() {
        drop(lock);
        wait_for_revocations()?;
        return print_result(text, summary);
    }
    let (version, _) = commit_changes_since(&config, directory.version, &changes, target.timeout)?;
    drop(lock);
    if directory.resolve_settings(&config.settings)?.replicas != config.settings.replicas {
        warn_of_delayed_resize(&config);
    }
    let notice = has_new_schedule.then(|| describe_schedule_start(&config)).flatten();
    lotus_admin::wait_for_reference_version(
        &config,
        version,
        &schedule.omitted_partitions,
        target.timeout,
    )?;
    wait_for_revocations()?;
    report_partial_change(
        target,
        &config,
        (version, &changes),
        notice,
        &schedule.omitted_partitions,
    )
}

fn write_files(target: &Target) -> Result<()> {
    let _lock = target.lock_directory()?;
    let config = target.load_config()?;
    let directory = Directory::fetch_with_logins(&config)?;
    if let Err(error) = config.check_logins_link() {
        eprintln!("warning: {error}");
    }
    let mut files = ReferenceFiles::from_directory(&directory);
    files.insert_secrets_from(&config.logins_file)?;
    for key in files.add_missing_firms().iter().map(ReferenceRecord::get_key) {
        eprintln!(
            "warning: {key} has logins but no record; `apply-files` adds it from its new row"
        );
    }
    files.store_files(&config)?;
    let settings = directory.resolve_file_settings(&config.settings)?;
    update_cluster_file(&config, &settings)?;
    if !settings.compare_venue_settings(&directory.resolve_settings(&settings)?).is_empty() {
        let text = "The files agree with the venue, except for the retention. It takes effect once \
                    every matching node has started with retained_days, or with `lotus admin set`.";
        return print_result(text, json!({ "differences": ["the retention is pending"] }));
    }
    print_result("The files agree with the venue.", json!({ "differences": [] }))
}

fn update_cluster_file(config: &ClusterConfig, settings: &Settings) -> Result<()> {
    store_current_nodes(&update_settings(config, settings)?)
}

/// Operators copy the cluster file to the nodes, and a node cannot start with one that lacks it.
fn store_current_nodes(config: &ClusterConfig) -> Result<()> {
    let nodes = lotus_admin::refresh_nodes(config, LAYOUT_TIMEOUT).nodes;
    if nodes != config.nodes {
        config.store_nodes(&nodes)?;
    }
    Ok(())
}

//! Writes the unconfirmed requests of a forced recovery to a file, and applies the operator's choice.

use crate::commands::UsageError;
use crate::commands::journal::export::format_action;
use anyhow::{Result, bail};
use lotus_admin::{AdminClient, ChoiceRequest};
use lotus_config::{ClusterConfig, WriteMode, escape_cell, write_file};
use lotus_partition::{UnconfirmedChoice, UnconfirmedRequest};
use lotus_types::PartitionId;
use std::io::Write;
use std::path::PathBuf;

const COLUMNS: &str = "partition time_ns session request_id client_order_id action order_id \
    new_order_id symbol side price quantity time_in_force";

#[derive(Clone, Copy, clap::ValueEnum)]
pub(super) enum Choice {
    /// They take effect and their members get reports, although they may have been refused
    Keep,
    /// They have no effect, although they may have been acknowledged
    Discard,
}

/// Resolves the requests for which each of `leaders` waits. Returns their file, if there were any.
pub(super) fn resolve_requests(
    config: &ClusterConfig,
    leaders: &[(PartitionId, AdminClient)],
    choice: Option<Choice>,
    output: &mut impl Write,
) -> Result<Option<PathBuf>> {
    let (mut table, mut terms, mut count) = (csv::Writer::from_writer(Vec::new()), Vec::new(), 0);
    table.write_record(COLUMNS.split(' '))?;
    for (id, client) in leaders {
        let Some(unconfirmed) = client.fetch_unconfirmed_requests(*id)? else { continue };
        for request in &unconfirmed.requests {
            table.write_record(format_row(*id, request))?;
        }
        count += unconfirmed.requests.len();
        terms.push((*id, client, unconfirmed.term));
    }
    if terms.is_empty() {
        return Ok(None);
    }
    let path = store_table(config, &table.into_inner().map_err(|error| error.into_error())?)?;
    let ids = Vec::from_iter(terms.iter().map(|(id, ..)| id.0));
    writeln!(
        output,
        "Partitions {ids:?} hold {count} requests that the lost replicas may have acknowledged or \
         refused. They are listed in {}",
        path.display()
    )?;
    let (choice, verb) = match choice {
        Some(Choice::Keep) => (UnconfirmedChoice::Keep, "Keeping"),
        Some(Choice::Discard) => (UnconfirmedChoice::Discard, "Discarding"),
        None => bail!(UsageError(format!(
            "partitions {ids:?} wait for your choice; ask those members what they were told, and run \
             this again with --unconfirmed keep or --unconfirmed discard"
        ))),
    };
    writeln!(output, "{verb} them.")?;
    for (id, client, term) in terms {
        client.send_choice(id, &ChoiceRequest { term, choice })?;
    }
    Ok(Some(path))
}

fn format_row(id: PartitionId, request: &UnconfirmedRequest) -> Vec<String> {
    let UnconfirmedRequest { timestamp, session, request_id, symbol, action, .. } = *request;
    let name = request.client_order_id.as_deref().map(escape_cell).unwrap_or_default();
    let mut row = vec![id.to_string(), timestamp.to_string(), session.to_string()];
    row.extend([request_id.to_string(), name]);
    row.extend(format_action(symbol, action).to_string().split(',').map(str::to_owned));
    row
}

/// Writes `table` beside the cluster file, unless an earlier run has. It replaces no file.
fn store_table(config: &ClusterConfig, table: &[u8]) -> Result<PathBuf> {
    let get_path =
        |number| config.path.with_file_name(format!("unconfirmed-requests-{number}.csv"));
    let path = (1_u64..)
        .map(get_path)
        .find(|path| !path.exists() || std::fs::read(path).is_ok_and(|stored| stored == table))
        .expect("a directory has finitely many files");
    write_file(&path, table, WriteMode::Replace)?;
    Ok(path)
}

//! Remembers a command in the operator's directory until it is confirmed, so that running it again
//! completes it instead of starting another.

use crate::read_json;
use anyhow::{Context, Result};
use lotus_config::{ClusterConfig, WriteMode, write_file};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::path::PathBuf;

/// The file of one kind of command.
pub struct UnconfirmedCommand {
    path: PathBuf,
    cluster_id: [u8; 16],
}

impl UnconfirmedCommand {
    /// Names the file of `command_name`, beside the cluster file.
    pub fn new(config: &ClusterConfig, command_name: &str) -> Self {
        let path = config.path.with_file_name(format!("unconfirmed-{command_name}.json"));
        Self { path, cluster_id: config.cluster_id }
    }

    /// Returns the parameters of an earlier run on this cluster that was not confirmed.
    pub fn read_parameters<T: DeserializeOwned>(&self) -> Result<Option<T>> {
        let stored: Option<([u8; 16], T)> =
            self.path.exists().then(|| read_json(&self.path)).transpose()?;
        Ok(stored.filter(|(id, _)| *id == self.cluster_id).map(|(_, parameters)| parameters))
    }

    /// Stores `parameters` durably. Call it before sending the command.
    pub fn write_parameters(&self, parameters: &impl Serialize) -> Result<()> {
        let text = serde_json::to_vec(&(self.cluster_id, parameters))?;
        Ok(write_file(&self.path, &text, WriteMode::Replace)?)
    }

    /// Removes the file, so that the next run is a new command.
    pub fn confirm_command(&self) -> Result<()> {
        match std::fs::remove_file(&self.path) {
            Err(_) if !self.path.exists() => Ok(()),
            result => result.with_context(|| format!("cannot remove {}", self.path.display())),
        }
    }
}

//! Storing the nodes without which an operator has resumed, as the name of an empty file.

use super::{Archive, lock};
use crate::{OpenMode, Result};

const NAME_PREFIX: &str = "excused-";

/// Returns the nodes that `name` states, if it is such a marker.
pub(super) fn parse_excused_nodes(name: &str) -> Option<u128> {
    u128::from_str_radix(name.strip_prefix(NAME_PREFIX)?, 16).ok()
}

impl Archive {
    /// Returns the stored nodes, with one bit per node id.
    pub fn get_excused_nodes(&self) -> u128 {
        lock(&self.0.contents).excused_nodes
    }

    /// Replaces the stored nodes. After a failure, the disk may have the old ones too.
    pub fn write_excused_nodes(&self, nodes: u128) -> Result<()> {
        self.prepare_write()?;
        let (directory, new_name) = (&self.0.directory, format!("{NAME_PREFIX}{nodes:x}"));
        if nodes != 0 {
            directory.open_file(&new_name, OpenMode::Create)?;
            directory.sync()?;
        }
        for name in directory.list_names()? {
            if name != new_name && parse_excused_nodes(&name).is_some() {
                directory.remove_file(&name)?;
            }
        }
        lock(&self.0.contents).excused_nodes = nodes;
        Ok(())
    }
}

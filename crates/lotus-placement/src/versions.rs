//! Which cluster versions a node can take part in.

use super::ControlOptions;
use super::layout::LAYOUT_KEY;
use super::records::Records;
use super::storage::Storage;
use lotus_journal::StateFile;
use lotus_transport::handshake::VersionRange;

impl ControlOptions {
    /// Reads only the start of the layout, whose rest a later release can have changed.
    fn read_cluster_version(&self, records: &Records) -> u16 {
        let decode_version = |bytes| Some(postcard::from_bytes::<(u64, u16)>(bytes).ok()?.1);
        let finalized = records.get_record(LAYOUT_KEY).and_then(|it| decode_version(&it.value));
        finalized.unwrap_or(0).max(self.initial_version)
    }

    /// Returns the versions from that of `records` to the newest of this node. Records that are not
    /// `is_current` can have a lower version than the cluster, so only a higher one is an error then.
    pub(super) fn select_versions(
        &self,
        records: &Records,
        is_current: bool,
    ) -> Result<VersionRange, String> {
        let (version, VersionRange { min, max }) =
            (self.read_cluster_version(records), self.versions);
        if version > max {
            return Err(format!(
                "the cluster has version {version}, but this release supports at most {max}; an \
                 upgrade cannot be reversed once it is finalized, so install the newer release"
            ));
        } else if version < min && is_current {
            return Err(format!(
                "the cluster has version {version}, but this release needs at least {min}; upgrade \
                 through each release, and run `lotus admin upgrade finalize` after each"
            ));
        }
        Ok(VersionRange { min: version.max(min), max })
    }

    /// Fails if this release could not replace the running node that has saved `file`. Blocks.
    pub fn check_saved_version(&self, file: StateFile) -> Result<(), String> {
        let records = Storage::load(file).1;
        self.select_versions(&records, records.get_version() > 0).map(drop)
    }
}

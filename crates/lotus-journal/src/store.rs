//! Creates, opens and reads a node's data directory. Everything here blocks.
//!
//! An open has one commit point, the replacement of the manifest. Before it the old manifest and
//! segments are untouched; after it they are obsolete. A crash at any step is therefore safe, and
//! every later open sees the log that this one returned.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use crate::archive::{ArchiveScan, scan_archive};
use crate::directory::Directory;
use crate::location::{list_moved_groups, record_location};
use crate::log::boot_marker::{has_stale_marker, remove_markers, write_marker};
use crate::log::end_marker::{EndMarker, LogEnd};
use crate::log::manifest::{INITIAL_MANIFEST_NAME, MANIFEST_NAME, Manifest};
use crate::log::replay::{rebase_group, replay_log};
use crate::log::segments::SegmentFactory;
use crate::log::writer::LogWriter;
use crate::{
    Archive, Archives, Configuration, DirectoryLock, Durability, Error, FileSystem, GroupId,
    Identity, LogDevice, Result, StoreOptions, StoredGroup,
};

pub(crate) const LOG_DIRECTORY: &str = "log";
const GROUP_PREFIX: &str = "group-";

pub(crate) fn get_group_directory(root: &Directory, group: GroupId) -> Directory {
    root.get_child(&format!("{GROUP_PREFIX}{group}"))
}

/// Writes the first state of a node of a new cluster: each of `groups` is empty and `is_created`,
/// and has its founding configuration.
/// Never call it to replace a lost disk, which must recover from its peers.
pub fn create_store(
    file_system: Arc<dyn FileSystem>,
    directory: &Path,
    identity: Identity,
    groups: &[(GroupId, Configuration)],
) -> Result<()> {
    let create_group = |&(group, base_configuration)| {
        (group, StoredGroup { base_configuration, is_created: true, ..StoredGroup::default() })
    };
    let root = Directory::new(file_system, directory, identity);
    root.create()?;
    let _lock = root.lock()?;
    let log = root.get_child(LOG_DIRECTORY);
    let has_log = log.list_names()?.iter().any(|name| !Directory::is_temporary(name));
    if has_log || !root.list_numbers::<u16>(GROUP_PREFIX)?.is_empty() {
        return Err(Error::AlreadyExists { path: root.path });
    }
    log.create()?;
    Manifest { groups: groups.iter().map(create_group).collect(), ..Manifest::default() }
        .write_as(&log, INITIAL_MANIFEST_NAME)
}

/// Locks and recovers a data directory, and prepares its log for writing. An empty or missing
/// directory opens as empty. Damage, and a reboot that may have lost completed appends, are logged
/// and reported in [`StoredGroup::is_damaged`].
pub fn open_store(
    file_system: Arc<dyn FileSystem>,
    directory: &Path,
    identity: Identity,
    options: StoreOptions,
) -> Result<Store> {
    let options = options.validate()?;
    let root = Directory::new(file_system, directory, identity);
    root.create()?;
    let lock = root.lock()?;
    let mut scan = StoreScan::read(&root, options.segment_size)?;
    for error in &scan.damage {
        tracing::error!(%error, "keeping the intact prefix; the rest must come from peers");
    }

    // The previous process may have ended before it synced names that this one relies on.
    let log = root.get_child(LOG_DIRECTORY);
    log.create()?;
    log.sync()?;
    log.remove_temporary_files()?;
    for (group, archive) in &scan.archives {
        archive.sync(&get_group_directory(&root, *group))?;
    }
    if !scan.damage.is_empty() {
        scan.manifest.quarantine_generation = scan.next_generation;
        if let Some(name) = Manifest::find_name(&log)? {
            log.quarantine_copy(name)?;
        }
    }
    if scan.has_unsynced_loss {
        tracing::warn!(
            "the machine rebooted without a clean stop under durability = \"written\"; \
             unsynced entries may be lost and must come from peers"
        );
    }
    // Written first, so that a manifest whose segments are all missing always means damage.
    let factory = SegmentFactory { directory: log.clone(), options };
    factory.write_placeholder(scan.next_generation)?;
    scan.manifest.first_generation = Some(scan.next_generation);
    scan.manifest.write_as(&log, MANIFEST_NAME)?;
    log.remove_file(INITIAL_MANIFEST_NAME)?;

    // Only now may the evidence of damage disappear, because the manifest has recorded it.
    for (group, archive) in &scan.archives {
        archive.repair(&get_group_directory(&root, *group))?;
    }
    record_location(&root, &scan.manifest.groups)?;
    remove_markers(&log)?;
    if options.durability == Durability::Written {
        write_marker(&log)?;
    }
    let segments = factory
        .prepare_initial_segments(scan.next_generation, scan.manifest.quarantine_generation)?;
    let is_direct = segments[0].file.file.get_direct_descriptor().is_some();
    let end = LogEnd {
        first_generation: scan.next_generation,
        last_generation: segments[segments.len() - 1].generation,
        synced_position: 0,
    };
    let writer = LogWriter::new(factory, EndMarker::create(&log, end)?, segments, &scan.manifest);
    crate::StateFile(root.clone()).allocate_spare_file()?;
    let contents = StoreContents::new(root, scan, Some(options))?;
    Ok(Store {
        contents,
        device: LogDevice::new(options.durability, is_direct),
        log: Some(writer),
        lock: Arc::new(lock),
    })
}

/// Reads a stopped node's data directory without changing it. Damage is an error, and a possible
/// loss of unsynced appends sets [`StoredGroup::is_damaged`].
pub fn read_store(
    file_system: Arc<dyn FileSystem>,
    directory: &Path,
    identity: Identity,
) -> Result<StoreContents> {
    let segment_size = StoreOptions::default().segment_size;
    read_store_with_segment_size(file_system, directory, identity, segment_size)
}

/// Like [`read_store`], with the node's configured [`StoreOptions::segment_size`], which segments
/// of format 1 do not state.
pub fn read_store_with_segment_size(
    file_system: Arc<dyn FileSystem>,
    directory: &Path,
    identity: Identity,
    segment_size: u64,
) -> Result<StoreContents> {
    let root = Directory::new(file_system, directory, identity);
    let mut scan = StoreScan::read(&root, segment_size)?;
    crate::archive::verify_file_list(&root)?;
    if !scan.damage.is_empty() {
        // Files that a running node changes during the scan can look damaged.
        root.lock()?;
        return Err(scan.damage.swap_remove(0));
    }
    StoreContents::new(root, scan, None)
}

struct StoreScan {
    manifest: Manifest,
    next_generation: u64,
    archives: BTreeMap<GroupId, ArchiveScan>,
    damage: Vec<Error>,
    /// Whether a reboot may have discarded appends that completed without a sync.
    has_unsynced_loss: bool,
}

impl StoreScan {
    fn read(root: &Directory, segment_size: u64) -> Result<Self> {
        let replay = replay_log(&root.get_child(LOG_DIRECTORY), segment_size)?;
        crate::StateFile(root.clone()).check_compatibility()?;
        let (mut manifest, mut damage) = (replay.manifest, Vec::from_iter(replay.damage));
        let mut archives = BTreeMap::new();
        let (groups, log) = (root.list_numbers(GROUP_PREFIX)?, root.get_child(LOG_DIRECTORY));
        if !groups.is_empty() && !Manifest::is_present(&log)? {
            manifest.is_damaged = true;
            damage.push(Error::new_damage(&log.path.join(MANIFEST_NAME), "the file is missing"));
        }
        let absent_group = manifest.get_absent_group();
        for group in groups.into_iter().map(GroupId) {
            archives.insert(group, scan_archive(&get_group_directory(root, group), group)?);
            manifest.groups.entry(group).or_insert_with(|| absent_group.clone());
        }
        let has_unsynced_loss = has_stale_marker(&log)?;
        for (group, stored) in &mut manifest.groups {
            let archive = archives.get_mut(group);
            let base = archive.as_ref().map(|scan| scan.get_end()).unwrap_or_default();
            let path = get_group_directory(root, *group).path;
            let loss =
                rebase_group(stored, base).err().map(|detail| Error::new_damage(&path, detail));
            let error = match archive {
                Some(archive) => archive.take_damage(loss),
                None => loss,
            };
            stored.is_damaged |= error.is_some() || has_unsynced_loss;
            damage.extend(error);
        }
        Ok(Self {
            manifest,
            next_generation: replay.next_generation,
            archives,
            damage,
            has_unsynced_loss,
        })
    }
}

/// What a data directory holds. A group that it lacks is empty.
pub struct StoreContents {
    root: Directory,
    options: Option<StoreOptions>,
    manifest: Manifest,
    archives: Archives,
}

impl StoreContents {
    fn new(root: Directory, scan: StoreScan, options: Option<StoreOptions>) -> Result<Self> {
        let moved_groups = list_moved_groups(&root)?;
        let archives = Archives::new(root.clone(), options, &scan.archives, moved_groups);
        Ok(Self { root, options, manifest: scan.manifest, archives })
    }

    /// Returns the groups that were created on this disk or have written to it, in order.
    pub fn list_groups(&self) -> Vec<GroupId> {
        self.manifest.groups.keys().copied().collect()
    }

    /// Returns the state of `group` when the directory was read.
    pub fn get_group(&self, group: GroupId) -> StoredGroup {
        self.manifest
            .groups
            .get(&group)
            .cloned()
            .unwrap_or_else(|| self.manifest.get_absent_group())
    }

    /// Returns the file for state that belongs to no group. Does not block on the disk.
    pub fn get_state_file(&self) -> crate::StateFile {
        crate::StateFile(self.root.clone())
    }

    /// Returns the archive of `group`. Does not block on the disk.
    pub fn get_archive(&self, group: GroupId) -> Archive {
        self.archives.get_archive(group)
    }

    /// Returns a handle to the archives that outlives the store.
    pub fn get_archives(&self) -> Archives {
        self.archives.clone()
    }
}

/// An open data directory. Drop it once the journal and the groups have started, to free the
/// recovered entries; the [`Journal`](crate::Journal) then holds the directory lock.
pub struct Store {
    contents: StoreContents,
    device: LogDevice,
    log: Option<LogWriter>,
    lock: Arc<DirectoryLock>,
}

impl Store {
    /// Returns the port that the driver must connect to a backend.
    pub fn get_log_device(&self) -> LogDevice {
        self.device.clone()
    }

    /// Keeps the directory locked until the process ends or executes another program. A caller
    /// with threads that write to the directory and are not joined must call it.
    pub fn retain_lock_until_exit(&self) {
        std::mem::forget(self.lock.clone());
    }

    pub(crate) fn get_root(&self) -> (Directory, StoreOptions) {
        (self.contents.root.clone(), self.contents.options.expect("an open store has options"))
    }

    pub(crate) fn take_log(&mut self) -> (LogWriter, DirectoryLock) {
        (self.log.take().expect("a store starts one journal"), Box::new(self.lock.clone()))
    }
}

impl std::ops::Deref for Store {
    type Target = StoreContents;

    fn deref(&self) -> &StoreContents {
        &self.contents
    }
}

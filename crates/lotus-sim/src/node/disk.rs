//! The disk of a node, which outlives its OS process, and the ways in which it loses data.

use crate::plan::{ARCHIVE_DIRECTORY, DATA_DIRECTORY};
use crate::random::Random;
use lotus_journal::{
    FileSystem, GroupId, Identity, MemoryFileSystem, OpenMode, Store, StoreOptions, open_store,
    read_store,
};
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

/// What happens to the disk of a stopped node.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Damage {
    /// It is replaced by an empty one.
    Wipe,
    /// It is replaced by its last backup, or by its state at the creation of the cluster.
    Rollback,
    /// One byte of one file is inverted.
    Corrupt,
}

pub(super) struct Disk {
    pub files: MemoryFileSystem,
    /// A byte was inverted, which the node notices only if it reads it.
    pub has_latent_damage: bool,
    /// The damage is in a tombstone, which needs repair only if its replica returns to this node.
    pub has_damaged_tombstone: bool,
    backup: (MemoryFileSystem, bool),
}

fn is_chunk_file(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().starts_with("output-"))
}

impl Disk {
    pub fn new(files: MemoryFileSystem) -> Self {
        Self {
            backup: (files.copy_disk(), false),
            files,
            has_latent_damage: false,
            has_damaged_tombstone: false,
        }
    }

    pub fn open_store(
        &self,
        identity: Identity,
        options: StoreOptions,
    ) -> lotus_journal::Result<Store> {
        open_store(Arc::new(self.files.clone()), Path::new(DATA_DIRECTORY), identity, options)
    }

    /// Reads every retained entry and snapshot from a copy of the disk.
    pub fn verify_archives(
        &self,
        identity: Identity,
        is_hosted: impl Fn(&GroupId) -> bool,
    ) -> lotus_journal::Result<()> {
        let store =
            read_store(Arc::new(self.files.copy_disk()), Path::new(DATA_DIRECTORY), identity)?;
        for archive in
            store.list_groups().into_iter().filter(is_hosted).map(|group| store.get_archive(group))
        {
            archive
                .visit_entries(archive.get_coverage().first_index, |_| ControlFlow::Continue(()))?;
            for index in archive.list_snapshots() {
                archive.verify_snapshot(index)?;
            }
        }
        Ok(())
    }

    pub fn back_up(&mut self) {
        self.backup = (self.files.copy_disk(), self.has_latent_damage);
        self.backup.0.set_capacity(None);
    }

    /// The archive directory stands for other storage, so its files survive.
    fn replace_files(&mut self, files: MemoryFileSystem, has_latent_damage: bool) {
        let old_files = std::mem::replace(&mut self.files, files);
        self.has_latent_damage = has_latent_damage;
        self.files.take_machine_memory(&old_files);
        for (path, _) in old_files.list_files() {
            if path.starts_with(ARCHIVE_DIRECTORY) {
                copy_file(&old_files, &self.files, &path).expect("the new disk has no fault");
            }
        }
    }

    pub fn apply_damage(&mut self, damage: Damage, random: &mut Random) {
        match damage {
            Damage::Wipe => self.replace_files(MemoryFileSystem::new(), false),
            Damage::Rollback => self.replace_files(self.backup.0.copy_disk(), self.backup.1),
            Damage::Corrupt => {
                let mut files = self.files.list_files();
                files.retain(|(path, length)| *length > 0 && !path.starts_with(ARCHIVE_DIRECTORY));
                files.retain(|(path, _)| !path.ends_with(lotus_journal::SPARE_FILE_NAME));
                // Chunks must not make the damage of other files rarer.
                let chunks = Vec::from_iter(files.extract_if(.., |(path, _)| is_chunk_file(path)));
                if files.is_empty() {
                    return;
                }
                let (path, length) = &files[random.draw_index(files.len())];
                // Half of the offsets favour the start of the file, where a segment is in use.
                let offset = match random.draw_chance(50) {
                    true => random.draw_logarithmic(1..=*length) - 1,
                    false => random.draw_uniform(0..=length - 1),
                };
                self.has_latent_damage = true;
                tracing::info!(?path, offset, "corrupting a byte");
                self.files.corrupt_byte(path, offset).expect("the offset is within the file");
                for (path, length) in chunks.iter().skip(offset as usize % 3).step_by(3) {
                    self.files.corrupt_byte(path, offset % length).expect("it is within the file");
                }
            }
        }
    }
}

impl super::SimulatedNode {
    /// Gives the stopped node a disk with `files`.
    pub fn install_disk(&mut self, files: MemoryFileSystem) {
        self.disk = Disk::new(files);
    }
}

fn copy_file(
    source: &MemoryFileSystem,
    target: &MemoryFileSystem,
    path: &Path,
) -> std::io::Result<()> {
    let file = source.open_file(path, OpenMode::Read)?;
    let mut bytes = vec![0; file.get_length()? as usize];
    file.read_at(&mut bytes, 0)?;
    let directories = Vec::from_iter(path.ancestors().skip(1));
    // Some of them exist.
    directories.iter().rev().for_each(|directory| _ = target.create_directory(directory));
    let file = target.open_file(path, OpenMode::Create)?;
    file.write_at(&bytes, 0)?;
    file.sync_data()?;
    directories.iter().try_for_each(|directory| target.sync_directory(directory))
}

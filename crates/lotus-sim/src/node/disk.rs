//! The disk of a node, which outlives its OS process, and the ways in which it loses data.

use crate::random::Random;
use lotus_journal::{FileSystem, MemoryFileSystem};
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
    backup: MemoryFileSystem,
}

impl Disk {
    pub fn new(files: MemoryFileSystem) -> Self {
        Self { backup: files.copy_disk(), files }
    }

    pub fn share_files(&self) -> Arc<dyn FileSystem> {
        Arc::new(self.files.clone())
    }

    pub fn back_up(&mut self) {
        self.backup = self.files.copy_disk();
    }

    pub fn apply_damage(&mut self, damage: Damage, random: &mut Random) {
        match damage {
            Damage::Wipe => self.files = MemoryFileSystem::new(),
            Damage::Rollback => self.files = self.backup.copy_disk(),
            Damage::Corrupt => {
                let mut files = self.files.list_files();
                files.retain(|(_, length)| *length > 0);
                if files.is_empty() {
                    return;
                }
                let (path, length) = &files[random.draw_index(files.len())];
                // Half of the offsets favour the start of the file, where a segment is in use.
                let offset = match random.draw_chance(50) {
                    true => random.draw_logarithmic(1..=*length) - 1,
                    false => random.draw_uniform(0..=length - 1),
                };
                tracing::info!(?path, offset, "corrupting a byte");
                self.files.corrupt_byte(path, offset).expect("the offset is within the file");
            }
        }
    }
}

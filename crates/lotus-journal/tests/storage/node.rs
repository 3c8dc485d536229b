//! One node's storage under a virtual clock, with every write and job stepped by the test.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use lotus_journal::*;
use lotus_runtime::testing::ManualClock;
use lotus_runtime::{Clock, Runtime, RuntimeOptions};

pub const IDENTITY: Identity = Identity { cluster_id: ClusterId([7; 16]), node_id: 3 };
pub const GROUP: GroupId = GroupId(5);
pub const DIRECTORY: &str = "/cluster/data";
pub const WRITE_LATENCY: Duration = Duration::from_micros(500);

/// Returns an entry whose data depends on its position.
pub fn create_entry(index: u64, term: u64, length: usize) -> Entry {
    // The tags of a timestamp and of a record make the stored form depend on the earlier entries.
    let get_byte = |offset| match offset {
        0 => 0xff,
        9 => 0x81,
        _ => (offset * 31 + index * 7 + term) as u8,
    };
    let data = (0..length as u64).map(get_byte).collect();
    let configuration =
        lotus_journal::Configuration { voters: (index % 3).into(), ..Default::default() };
    Entry { index, term, configuration, data }
}

pub fn create_entries(indexes: impl IntoIterator<Item = u64>, term: u64) -> Vec<Entry> {
    indexes.into_iter().map(|index| create_entry(index, term, 100)).collect()
}

pub fn open(disk: &MemoryFileSystem) -> Result<Store> {
    open_store(
        Arc::new(disk.clone()),
        Path::new(DIRECTORY),
        IDENTITY,
        StoreOptions::for_simulation(),
    )
}

pub fn read(disk: &MemoryFileSystem) -> Result<StoreContents> {
    read_store(Arc::new(disk.clone()), Path::new(DIRECTORY), IDENTITY)
}

pub fn create_disk() -> MemoryFileSystem {
    let disk = MemoryFileSystem::new();
    create_store(
        Arc::new(disk.clone()),
        Path::new(DIRECTORY),
        IDENTITY,
        &[(GROUP, Default::default())],
    )
    .unwrap();
    disk
}

/// Returns the sorted paths of the files whose names start with `prefix`.
pub fn find_files(disk: &MemoryFileSystem, prefix: &str) -> Vec<PathBuf> {
    let paths = disk.list_files().into_iter().map(|(path, _)| path);
    paths.filter(|path| path.file_name().unwrap().to_str().unwrap().starts_with(prefix)).collect()
}

pub fn read_archive(archive: &Archive) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    while (entries.len() as u64) < archive.get_last_position().index {
        entries.extend(archive.read(entries.len() as u64 + 1, usize::MAX)?);
    }
    Ok(entries)
}

/// Returns the archived entries of `group` followed by the others.
pub fn read_log(store: &StoreContents, group: GroupId) -> Result<Vec<Entry>> {
    Ok([read_archive(&store.get_archive(group))?, store.get_group(group).entries].concat())
}

pub struct Node {
    pub store: Store,
    pub journal: Journal,
    pub runtime: Runtime,
    pub clock: ManualClock,
    pub backend: SimulatedLogBackend,
}

impl Node {
    pub fn start(mut store: Store) -> Self {
        let clock = ManualClock::default();
        let runtime = Runtime::new(clock.clone(), RuntimeOptions::default());
        let journal =
            Journal::start(runtime.get_system(), runtime.get_root_supervisor(), &mut store);
        let backend = SimulatedLogBackend::new(store.get_log_device());
        Self { store, journal, runtime, clock, backend }
    }

    pub fn with_options(disk: &MemoryFileSystem, options: StoreOptions) -> Self {
        Self::start(
            open_store(Arc::new(disk.clone()), Path::new(DIRECTORY), IDENTITY, options).unwrap(),
        )
    }

    pub fn with_disk(disk: &MemoryFileSystem) -> Self {
        Self::start(open(disk).unwrap())
    }

    /// Runs the scheduler and submits its writes, each with `latency`.
    pub fn run_turn(&mut self, latency: Duration) {
        while self.runtime.run_turn() {}
        self.backend.submit_writes(self.clock.get_time(), || latency);
    }

    /// Advances time and completes the writes that are then due.
    pub fn advance_time(&mut self, duration: Duration) -> bool {
        self.clock.advance(duration);
        self.backend.poll_completions(self.clock.get_time())
    }

    pub fn run_job(&mut self) -> bool {
        let Some(job) = self.runtime.pop_job() else { return false };
        job.task.run();
        job.completion.complete();
        true
    }

    pub fn run_until_idle(&mut self) {
        loop {
            self.run_turn(WRITE_LATENCY);
            if !(self.advance_time(WRITE_LATENCY) | self.run_job()) {
                return;
            }
        }
    }

    /// Appends each entry in a write of its own.
    pub fn append_each(&mut self, entries: &[Entry]) {
        for entry in entries {
            let ticket = self.journal.append(GROUP, None, std::slice::from_ref(entry));
            self.run_until_idle();
            assert_eq!(self.journal.get_durable_ticket(), ticket);
        }
    }

    /// Like `append_each`, but archives everything whenever a checkpoint is due.
    pub fn append_with_checkpoints(&mut self, entries: &[Entry]) {
        for (count, entry) in (1..).zip(entries) {
            self.append_each(std::slice::from_ref(entry));
            if self.journal.is_checkpoint_due(GROUP) {
                self.store.get_archive(GROUP).append(&entries[..count]).unwrap();
                self.journal.append_checkpoint(
                    GROUP,
                    HardState::default(),
                    entry.get_position(),
                    &[],
                );
            }
        }
        self.run_until_idle();
    }
}

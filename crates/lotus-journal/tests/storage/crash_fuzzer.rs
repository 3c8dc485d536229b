//! Runs random appends, truncations, archiving and checkpoints, and crashes at random points:
//! between steps, inside jobs, inside archive writes and inside the open itself.
//!
//! After each crash every group must be in exactly one of the states that it passed through, no
//! older than its last durable ticket, and nothing may be reported as damage.
//! `LOTUS_FUZZ_SEEDS` sets the number of seeds.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use lotus_journal::*;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

use crate::node::*;

#[derive(Clone, Debug, Default, PartialEq)]
struct GroupState {
    hard_state: HardState,
    /// From index 1.
    entries: Vec<Entry>,
}

#[derive(Default)]
struct GroupModel {
    /// Every state since the last open, with the ticket that makes it durable.
    history: Vec<(Ticket, GroupState)>,
    /// The entries that may have been archived. They are never truncated.
    committed: Vec<Entry>,
    archived_count: usize,
}

impl GroupModel {
    /// Returns `state` as an open should see it, given `archived` entries.
    fn rebase_state(state: &GroupState, archived: &[Entry]) -> GroupState {
        let mut state = state.clone();
        if !state.entries.starts_with(archived) {
            state.entries = archived.to_vec();
        }
        let hard_state = &mut state.hard_state;
        hard_state.term = hard_state.term.max(state.entries.last().map_or(0, |entry| entry.term));
        hard_state.commit =
            hard_state.commit.min(state.entries.len() as u64).max(archived.len() as u64);
        state
    }

    fn check_recovery(
        &mut self,
        store: &StoreContents,
        group: GroupId,
        floor: Ticket,
        may_report_loss: bool,
    ) -> Result<(), String> {
        let stored = store.get_group(group);
        let archived =
            read_archive(&store.get_archive(group)).map_err(|error| error.to_string())?;
        // An open that reports no loss must have every append that completed, synced or not.
        let floor = if stored.is_damaged { Ticket(0) } else { floor };
        if (stored.is_damaged && !may_report_loss) || !stored.is_created {
            return Err(format!("group {group} is damaged or no longer created"));
        }
        if archived.len() < self.archived_count || !self.committed.starts_with(&archived) {
            return Err(format!(
                "group {group} has {} of {} archived entries",
                archived.len(),
                self.archived_count
            ));
        }
        let actual = GroupState {
            hard_state: stored.hard_state,
            entries: [archived.clone(), stored.entries].concat(),
        };
        let oldest = self.history.partition_point(|(ticket, _)| *ticket <= floor) - 1;
        if !self.history[oldest..]
            .iter()
            .any(|(_, state)| Self::rebase_state(state, &archived) == actual)
        {
            let (hard_state, count) = (actual.hard_state, actual.entries.len());
            return Err(format!(
                "group {group}: {hard_state:?} with {count} entries is no state since {floor:?}"
            ));
        }
        self.archived_count = archived.len();
        self.committed = actual.entries[..actual.hard_state.commit as usize].to_vec();
        self.history = vec![(Ticket(0), actual)];
        Ok(())
    }
}

struct Fuzzer {
    random: Pcg64Mcg,
    disk: MemoryFileSystem,
    file_system: Arc<dyn FileSystem>,
    groups: Vec<GroupModel>,
    /// Terms are never reused, so equal positions mean equal logs, as in Raft.
    last_term: u64,
    /// Whether the boot marker of an open with `Durability::Written` may be on the disk.
    may_have_marker: bool,
    /// Whether such a marker has met a power loss. It stays set while a group reports the loss.
    may_report_loss: bool,
    /// A block of several sectors gives each synced write a parity frame.
    block_size: usize,
}

impl Fuzzer {
    fn run(seed: u64, fault: Option<SkippedSync>) -> Result<(), String> {
        Self::run_with_block_size(seed, fault, StoreOptions::for_simulation().block_size)
    }

    fn run_with_block_size(
        seed: u64,
        fault: Option<SkippedSync>,
        block_size: usize,
    ) -> Result<(), String> {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let disk = MemoryFileSystem::new();
        let group_ids: Vec<GroupId> = (0..random.random_range(1..4)).map(GroupId).collect();
        let groups: Vec<_> = group_ids.iter().map(|&group| (group, Default::default())).collect();
        create_store(Arc::new(disk.clone()), Path::new(DIRECTORY), IDENTITY, &groups).unwrap();
        let new_model = |_| GroupModel { history: vec![Default::default()], ..Default::default() };
        let file_system: Arc<dyn FileSystem> = match fault {
            Some(fault) => Arc::new(Faulty(disk.clone(), fault)),
            None => Arc::new(disk.clone()),
        };
        let groups = group_ids.iter().map(new_model).collect();
        let mut fuzzer = Self {
            random,
            disk,
            file_system,
            groups,
            last_term: 0,
            may_have_marker: false,
            may_report_loss: false,
            block_size,
        };

        let mut floor = Ticket(0);
        for _ in 0..8 {
            let options = fuzzer.choose_options();
            let store = loop {
                if fuzzer.random.random_bool(0.4) {
                    fuzzer.disk.fail_after(fuzzer.random.random_range(0..60));
                }
                fuzzer.may_have_marker |= options.durability == Durability::Written;
                let result =
                    open_store(fuzzer.file_system.clone(), Path::new(DIRECTORY), IDENTITY, options);
                match result {
                    Ok(store) => break store,
                    Err(_) if fuzzer.disk.has_failed() => fuzzer.crash(),
                    Err(error) => return Err(error.to_string()),
                }
            };
            for (group, model) in group_ids.iter().zip(&mut fuzzer.groups) {
                model.check_recovery(&store, *group, floor, fuzzer.may_report_loss)?;
            }
            fuzzer.may_have_marker = options.durability == Durability::Written;
            fuzzer.may_report_loss =
                group_ids.iter().any(|group| store.get_group(*group).is_damaged);
            floor = fuzzer.run_incarnation(Node::start(store))?;
            fuzzer.crash();
        }
        match find_files(&fuzzer.disk, "damaged").first() {
            Some(path) => Err(format!("{} was quarantined", path.display())),
            None => Ok(()),
        }
    }

    fn choose_options(&mut self) -> StoreOptions {
        let random = &mut self.random;
        StoreOptions {
            durability: if random.random_bool(0.6) {
                Durability::Synced
            } else {
                Durability::Written
            },
            segment_size: [2, 8, 8, 32][random.random_range(0..4)] * self.block_size as u64,
            block_size: self.block_size,
            archive_file_size: random.random_range(1..8 << 10),
            write_depth: random.random_range(1..4),
            ..StoreOptions::for_simulation()
        }
    }

    fn crash(&mut self) {
        if self.random.random_bool(0.3) {
            return self.disk.crash_process();
        }
        self.disk.lose_power(self.random.random());
        self.may_report_loss |= self.may_have_marker;
    }

    /// Returns the last durable ticket.
    fn run_incarnation(&mut self, mut node: Node) -> Result<Ticket, String> {
        if self.random.random_bool(0.6) {
            self.disk.fail_after(self.random.random_range(0..200));
        }
        for _ in 0..self.random.random_range(0..400) {
            let group = GroupId(self.random.random_range(0..self.groups.len() as u16));
            let duration = Duration::from_micros(self.random.random_range(0..1000));
            match self.random.random_range(0..100) {
                0..20 => self.append_entries(&node, group),
                20..50 => node.run_turn(duration),
                50..75 => drop(node.advance_time(duration)),
                75..85 => drop(node.run_job()),
                85..98 if node.journal.is_checkpoint_due(group) => {
                    self.take_checkpoint(&node, group)
                }
                98 => self.take_checkpoint(&node, group),
                99 => drop(self.archive_entries(&node, group)),
                _ => {}
            }
            if self.disk.has_failed() && self.random.random_bool(0.2) {
                break;
            }
        }
        match node.runtime.get_exit_reason() {
            Some(reason) if !self.disk.has_failed() => Err(format!("the node stopped: {reason}")),
            _ => Ok(node.journal.get_durable_ticket()),
        }
    }

    fn append_entries(&mut self, node: &Node, group: GroupId) {
        let (random, model) = (&mut self.random, &mut self.groups[group.0 as usize]);
        let mut state = model.history.last().unwrap().1.clone();
        let old_hard_state = state.hard_state;
        let mut entry_count = random.random_range(0..4);
        if model.history.len() == 1 || random.random_bool(0.2) {
            self.last_term += 1;
            (state.hard_state.term, state.hard_state.vote) = (self.last_term, random.random());
            state
                .entries
                .truncate(random.random_range(model.committed.len()..=state.entries.len()));
            entry_count += 1;
        }
        let kept_count = state.entries.len();
        for index in (kept_count as u64 + 1..).take(entry_count) {
            let max_length = if random.random_bool(0.05) { 5000 } else { 200 };
            state.entries.push(create_entry(
                index,
                state.hard_state.term,
                random.random_range(0..max_length),
            ));
        }
        if random.random_bool(0.3) {
            state.hard_state.commit =
                random.random_range(state.hard_state.commit..=state.entries.len() as u64);
            model.committed = state.entries[..state.hard_state.commit as usize].to_vec();
        }
        let hard_state = Some(state.hard_state).filter(|new| *new != old_hard_state);
        model
            .history
            .push((node.journal.append(group, hard_state, &state.entries[kept_count..]), state));
    }

    /// Archives committed entries, which may not be durable in the log yet.
    fn archive_entries(&mut self, node: &Node, group: GroupId) -> Option<LogPosition> {
        let (archive, model) = (node.store.get_archive(group), &mut self.groups[group.0 as usize]);
        archive
            .append(&model.committed[self.random.random_range(0..=model.archived_count)..])
            .ok()?;
        model.archived_count = model.committed.len();
        Some(archive.get_last_position())
    }

    fn take_checkpoint(&mut self, node: &Node, group: GroupId) {
        let Some(base) = self.archive_entries(node, group) else { return };
        let history = &mut self.groups[group.0 as usize].history;
        let state = history.last().unwrap().1.clone();
        let entries = &state.entries[base.index as usize..];
        history
            .push((node.journal.append_checkpoint(group, state.hard_state, base, entries), state));
    }
}

/// A sync that reports success without doing anything.
#[derive(Clone, Copy, Debug, PartialEq)]
enum SkippedSync {
    Range,
    Data,
    Directory,
}

struct Faulty<T>(T, SkippedSync);

impl FileSystem for Faulty<MemoryFileSystem> {
    fn read_available_bytes(&self, path: &Path) -> io::Result<u64> {
        self.0.read_available_bytes(path)
    }

    fn read_boot_id(&self) -> std::io::Result<String> {
        self.0.read_boot_id()
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.0.create_directory(path)
    }
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.0.list_directory(path)
    }
    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        if self.1 == SkippedSync::Directory { Ok(()) } else { self.0.sync_directory(path) }
    }
    fn lock_directory(&self, path: &Path) -> io::Result<DirectoryLock> {
        self.0.lock_directory(path)
    }
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Faulty(self.0.open_file(path, mode)?, self.1)))
    }
    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.0.rename_file(from, to)
    }
    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.0.remove_directory(path)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.0.remove_file(path)
    }
}

impl File for Faulty<Arc<dyn File>> {
    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }
    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_length(length)
    }
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_at(buffer, offset)
    }
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_at(bytes, offset)
    }
    fn write_back(&self, offset: u64, length: u64) -> io::Result<()> {
        self.0.write_back(offset, length)
    }
    fn sync_range(&self, offset: u64, length: u64) -> io::Result<()> {
        if self.1 == SkippedSync::Range { Ok(()) } else { self.0.sync_range(offset, length) }
    }
    fn sync_data(&self) -> io::Result<()> {
        if self.1 == SkippedSync::Data { Ok(()) } else { self.0.sync_data() }
    }
}

#[test]
fn recovers_every_durable_record_after_random_crashes() {
    let seed_count = std::env::var("LOTUS_FUZZ_SEEDS").map_or(500, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        for block_size in [512, 2048] {
            let result =
                std::panic::catch_unwind(|| Fuzzer::run_with_block_size(seed, None, block_size));
            assert_eq!(result.ok(), Some(Ok(())), "seed {seed}, block_size {block_size}");
        }
    }
}

#[test]
fn fuzzer_detects_each_kind_of_skipped_sync() {
    for fault in [SkippedSync::Range, SkippedSync::Data, SkippedSync::Directory] {
        assert!(
            (0..20).any(|seed| Fuzzer::run(seed, Some(fault)).is_err()),
            "{fault:?} was missed"
        );
    }
}

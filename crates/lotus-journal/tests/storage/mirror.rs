//! Several shards that write to one log.

use lotus_journal::*;
use lotus_runtime::testing::WakeCounter;
use lotus_runtime::{ExitReason, Runtime, RuntimeOptions};

use crate::node::*;

const STATE: HardState = HardState { term: 2, vote: 1, commit: 0 };

struct Shard {
    journal: Journal,
    runtime: Runtime,
}

impl Shard {
    fn start(owner: &Node) -> Self {
        let runtime = Runtime::new(owner.clock.clone(), RuntimeOptions::default());
        let journal = owner.journal.create_mirror().start(runtime.get_root_supervisor());
        Self { journal, runtime }
    }

    fn run_until_idle(&mut self) {
        while self.runtime.run_turn() {}
        self.runtime.get_system().flush_channels();
    }

    /// Sends the records to `owner`, lets it write them, and takes its notices.
    fn exchange_records(&mut self, owner: &mut Node) {
        self.run_until_idle();
        owner.run_until_idle();
        owner.runtime.get_system().flush_channels();
        self.run_until_idle();
    }
}

#[test]
fn completes_a_mirrors_ticket_only_once_the_record_survives_a_power_loss() {
    let disk = create_disk();
    let mut owner = Node::with_disk(&disk);
    let mut shards = [Shard::start(&owner), Shard::start(&owner)];
    let (entries, counter) = (create_entries(1..=3, 2), WakeCounter::default());
    shards[1].journal.subscribe(GroupId(1), counter.get_waker());
    owner.journal.append(GroupId(2), Some(STATE), &entries);
    let tickets = [0, 1].map(|index| {
        let journal = &shards[usize::from(index)].journal;
        journal.append(GroupId(index), None, &entries[..1]);
        journal.append(GroupId(index), Some(STATE), &entries[1..])
    });
    shards.iter_mut().for_each(Shard::run_until_idle);
    owner.run_turn(WRITE_LATENCY);
    owner.runtime.get_system().flush_channels();
    shards.iter_mut().for_each(Shard::run_until_idle);
    assert!(shards.iter().all(|shard| shard.journal.get_durable_ticket() == Ticket(0)));

    shards[1].journal.get_process().exit(ExitReason::Panic("injected".into()));
    shards.iter_mut().for_each(|shard| shard.exchange_records(&mut owner));

    assert_eq!(shards.each_ref().map(|shard| shard.journal.get_durable_ticket()), tickets);
    assert!(counter.take_count() > 0);
    disk.lose_power(1);
    let store = open(&disk).unwrap();
    for stored in [0, 1, 2].map(|group| store.get_group(GroupId(group))) {
        assert_eq!((stored.hard_state, &stored.entries), (STATE, &entries));
    }
}

#[test]
fn completes_no_ticket_of_a_mirror_after_a_failed_write() {
    let disk = create_disk();
    let mut owner = Node::with_disk(&disk);
    let mut shard = Shard::start(&owner);
    disk.fail_after(1);

    for _ in 0..3 {
        shard.journal.append(GROUP, Some(STATE), &[]);
        shard.exchange_records(&mut owner);
    }

    assert_eq!(shard.journal.get_durable_ticket(), Ticket(0));
}

#[test]
fn recycles_segments_through_the_checkpoints_of_a_mirror() {
    let disk = create_disk();
    let mut owner = Node::with_disk(&disk);
    let (mut shard, entries) = (Shard::start(&owner), create_entries(1..=600, 1));

    for (count, entry) in (1..).zip(&entries) {
        shard.journal.append(GROUP, None, [entry]);
        shard.exchange_records(&mut owner);
        if shard.journal.is_checkpoint_due(GROUP) {
            owner.store.get_archive(GROUP).append(&entries[..count]).unwrap();
            shard.journal.append_checkpoint(GROUP, HardState::default(), entry.get_position(), &[]);
            assert!(!shard.journal.is_checkpoint_due(GROUP));
        }
    }

    assert!(find_files(&disk, "segment-").len() <= 5);
    disk.lose_power(1);
    assert_eq!(read_log(&read(&disk).unwrap(), GROUP).unwrap(), entries);
}

#[test]
fn pauses_a_mirror_that_owes_a_checkpoint_at_half_of_the_log_limit() {
    let options = StoreOptions { max_log_size: 256 << 10, ..StoreOptions::for_simulation() };
    let mut owner = Node::with_options(&create_disk(), options);
    let mut shard = Shard::start(&owner);

    let paused_index = (1..400).find(|&index| {
        shard.journal.append(GROUP, None, &create_entries([index], 1));
        shard.exchange_records(&mut owner);
        shard.journal.get_admission_level() == DiskLevel::Full
    });

    assert!(paused_index > Some(200), "{paused_index:?}");
}

#[test]
#[should_panic(expected = "an append starts at index 2, outside 1..2")]
fn panics_in_the_mirrors_caller_at_a_gap() {
    let owner = Node::with_disk(&create_disk());
    Shard::start(&owner).journal.append(GROUP, None, &create_entries([2], 1));
}

//! Each real backend on a real disk, driven by `mio` as in a node.

use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use lotus_journal::*;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

use crate::node::*;

fn open_on_disk(directory: &Path, options: StoreOptions) -> Result<Store> {
    open_store(Arc::new(OsFileSystem), directory, IDENTITY, options)
}

/// Writes enough to recycle segments, including records larger than a write and than a segment.
fn check_backend(kind: BackendKind, durability: Durability, write_depth: usize) {
    // The target directory is on a disk, whereas the system's temporary directory may be a tmpfs.
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let options = StoreOptions {
        durability,
        write_depth,
        segment_size: 512 << 10,
        ..StoreOptions::default()
    };
    let mut node = Node::start(open_on_disk(directory.path(), options).unwrap());
    let mut backend = OsLogBackend::with_kind(node.store.get_log_device(), kind).unwrap();
    let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(1));
    let mut source = SourceFd(&backend.as_raw_fd());
    poll.registry().register(&mut source, Token(0), Interest::READABLE).unwrap();
    let get_length =
        |index: u64| if index.is_multiple_of(20) { 700_000 } else { index as usize * 100 };
    let entries: Vec<Entry> =
        (1..=110).map(|index| create_entry(index, 1, get_length(index))).collect();

    for (count, entry) in (1..).zip(&entries) {
        let mut ticket = node.journal.append(GROUP, None, std::slice::from_ref(entry));
        if node.journal.is_checkpoint_due(GROUP) {
            node.store.get_archive(GROUP).append(&entries[..count]).unwrap();
            ticket = node.journal.append_checkpoint(
                GROUP,
                HardState::default(),
                entry.get_position(),
                &[],
            );
        }
        loop {
            while node.runtime.run_turn() {}
            assert_eq!(node.runtime.get_exit_reason(), None);
            if node.journal.get_durable_ticket() == ticket {
                break;
            }
            if !(backend.submit_writes() | node.run_job()) {
                while let Err(error) = poll.poll(&mut events, Some(Duration::from_secs(60))) {
                    assert_eq!(error.kind(), std::io::ErrorKind::Interrupted);
                }
                assert!(!events.is_empty(), "no completion event for entry {count}");
                backend.poll_completions();
            }
        }
    }

    drop((node, backend));
    assert!(!directory.path().join("log/segment-000000000001").exists());
    assert!(read_log(&open_on_disk(directory.path(), options).unwrap(), GROUP).unwrap() == entries);
}

#[cfg(target_os = "linux")]
#[test]
fn recovers_what_io_uring_wrote() {
    // Container runtimes commonly forbid io_uring. A node then uses the writer thread.
    if let Err(error) = io_uring::IoUring::new(1) {
        return eprintln!("io_uring is not tested: {error}");
    }
    check_backend(BackendKind::IoUring, Durability::Synced, 1);
    check_backend(BackendKind::IoUring, Durability::Synced, 3);
}

#[test]
fn recovers_what_the_writer_thread_wrote() {
    check_backend(BackendKind::Thread, Durability::Synced, 1);
    check_backend(BackendKind::Thread, Durability::Synced, 3);
}

#[test]
fn recovers_what_was_written_to_the_page_cache() {
    check_backend(BackendKind::Thread, Durability::Written, 1);
}

#[cfg(target_os = "linux")]
#[test]
fn refuses_a_segment_that_an_earlier_process_may_still_be_writing() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let options = StoreOptions { segment_size: 64 << 10, ..StoreOptions::default() };
    drop(open_on_disk(directory.path(), options).unwrap());
    let path = directory.path().join("log/segment-000000000001");

    let file = OsFileSystem.open_file(&path, OpenMode::Direct).unwrap();
    assert!(matches!(open_on_disk(directory.path(), options), Err(Error::Io { .. })));
    drop(file);
    assert!(open_on_disk(directory.path(), options).is_ok());
}

#[test]
fn falls_back_to_the_writer_thread_without_direct_io() {
    let device = open(&create_disk()).unwrap().get_log_device();

    assert_eq!(OsLogBackend::new(device).unwrap().get_kind(), BackendKind::Thread);
}

#[test]
fn locks_the_directory_until_the_journal_is_dropped() {
    let directory = tempfile::tempdir().unwrap();
    let reopen =
        || open_on_disk(&directory.path().join("new/data"), StoreOptions::for_simulation());
    let Node { journal, runtime, .. } = { Node::start(reopen().unwrap()) };

    assert!(matches!(reopen(), Err(Error::Locked { .. })));
    drop((journal, runtime));
    assert!(reopen().is_ok());
}

#[test]
fn keeps_a_retained_lock_after_the_journal_is_dropped() {
    let directory = tempfile::tempdir().unwrap();
    let reopen = || open_on_disk(directory.path(), StoreOptions::for_simulation());
    let store = reopen().unwrap();
    store.retain_lock_until_exit();

    drop(Node::start(store));

    assert!(matches!(reopen(), Err(Error::Locked { .. })));
}

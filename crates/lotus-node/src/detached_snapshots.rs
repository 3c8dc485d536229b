//! Finds the fork of a snapshot of formats 1 to 3 that lies beyond its damaged log.
//!
//! Such a file records no term, so it could stem from a history that a restore or an override has
//! discarded. But the first commands of a fork start a generation, and the ledger stores its fork count.

use lotus_journal::{Archive, StoreContents};
use lotus_ledger::Replay;
use lotus_transport::CONTROL_GROUP;

/// Must precede the start of the replicas. Blocks only if a partition has such a snapshot.
pub(crate) fn infer_detached_terms(store: &StoreContents) {
    for group in store.list_groups().into_iter().filter(|&group| group != CONTROL_GROUP) {
        infer_detached_term(&store.get_archive(group), store.get_group(group).hard_state.term);
    }
}

fn infer_detached_term(archive: &Archive, term: u64) {
    archive.infer_detached_term(term, |body| {
        Some(Replay::decode_ledger(body).ok()?.generations.fork_count)
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_journal::{
        ClusterId, GroupId, Identity, MemoryFileSystem, StoreOptions, get_next_fork_term,
        open_store,
    };
    use std::sync::Arc;

    #[test]
    fn infers_the_term_of_a_snapshot_only_if_its_ledger_has_the_fork_count_of_the_node() {
        let fork_term = get_next_fork_term(get_next_fork_term(0));
        for (fork_count, expected) in [(1, 0), (2, fork_term), (3, 0)] {
            let file_system = Arc::new(MemoryFileSystem::new());
            let open_archive = || {
                let identity = Identity { cluster_id: ClusterId([1; 16]), node_id: 0 };
                let options = StoreOptions::for_simulation();
                let store = open_store(file_system.clone(), "/data".as_ref(), identity, options);
                store.unwrap().get_archive(GroupId(0))
            };
            let mut replay = Replay::new(0);
            replay.ledger.generations.fork_count = fork_count;
            open_archive().write_snapshot(100, &replay.encode_snapshot()).unwrap();
            let archive = open_archive();

            infer_detached_term(&archive, fork_term + 7);

            assert_eq!(archive.get_detached_snapshot().unwrap().position.term, expected);
        }
    }
}

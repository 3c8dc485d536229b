# A move under the previous release went unmarked

Status: fixed

- **Found by** the independent test of the replication area.
- **Symptom.** In an unfinalized upgrade a node went back to 0.4.0, moved, and returned to its first location with this release. `resume-without` asked nothing, and [a start at the other location](resume_without_lets_old_disk_vote.md) filled an order twice.
- **Cause.** 0.4.0 carried the marker of the first location along, so only the very first start after it counted as a move.
- **Fix.** The marker is `log/location-ID.tmp`. Each open of 0.4.0 removes the temporary files there before it runs a replica, and this release keeps that one. Storing the log's generation in the marker was rejected: it cannot change together with the manifest, so a power cut during a start would count as a move.
- **Test.** `marks_a_directory_as_moved_after_an_earlier_release_has_opened_it`.

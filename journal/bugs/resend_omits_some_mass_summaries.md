# A FIX resend of confirmed messages can omit 912=Y and message r

Status: open

- **Found by** the independent tests of the connectors and of outcomes. It is what remains of [an earlier bug](resend_omits_end_of_mass_request.md).
- **Symptom.** An engine requests confirmed messages again. It gets every report of a mass request, but not its end a second time.
- **Cause.** A summary is not journaled, and is rebuilt only once one connection has repeated every partition's outcome. That fails if:
  - A partition refused the request or never received it.
  - 4,096 other requests await a partition (`rewind_omits_ends_of_many_lists`). The remaining parts then occupy that table until the connection ends.
  - The connection ends after confirming a position between the parts (`interrupted_rewind_omits_mass_cancel_report`).
  - Another client's higher request id separated [those of the parts](rewind_mixes_counts_of_mass_cancels.md).
- **Not built.** Ending every incomplete request after the rewind would report 531=0 for a complete one whose other parts precede the rewind.
  A complete fix must journal the summary, or repeat the partitions' reports in request order.
- **Partial fix.** A rewind rebuilds no summary. It repeats the stored one, or sends message j with `NotRepeated`. So does a replay that ends with parts of a request that the member has not resent.
- **Tests.** `ends_a_rewound_mass_cancel_that_a_partition_never_executed`, `ends_every_one_of_many_rewound_requests` and `ends_a_replayed_request_that_lacks_a_part_and_is_not_resent` in `crates/lotus-fix/tests/acceptor/rewinds.rs`.
  `known_issue_resend_omits_some_mass_summaries` in `crates/lotus-fix/tests/acceptor/known_issues.rs` expects the summary that `NotRepeated` replaces.

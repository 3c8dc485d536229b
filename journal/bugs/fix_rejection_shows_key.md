# A repeated FIX rejection of an unlisted long name has its key

Status: open

- **Found by** the review of [instrument names](../instrument-names.md).
- **Symptom.** After a failover, 55 is `#` and 16 digits.
- **Cause.** The log has only the key. The resend has the name, but can arrive after the replay.
- **Not fixed.** The names must be journaled with the request and its report. A gateway cannot reject unknown names itself: one that lacks a new listing would reject the resend of an executed order.
- **Test.** `known_issue_fix_rejection_shows_key` in `crates/lotus-fix/tests/acceptor/quotes.rs`.

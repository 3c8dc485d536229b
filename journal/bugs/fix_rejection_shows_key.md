# A repeated FIX rejection of an unlisted long name has its key

Status: open

- **Found by** the review of [instrument names](../instrument-names.md).
- **Symptom.** After a failover, 55 is `#` and 16 digits.
- **Cause.** The log has only the key. The resend has the name, but can arrive after the replay.
- **Not fixed.** The names must be journaled with the request and its report. A gateway cannot reject unknown names itself: one that lacks a new listing would reject the resend of an executed order.
- **Test.** `known_issue_fix_rejection_shows_key` in `crates/lotus-fix/tests/acceptor/quotes.rs`.

## Designs that were worked through, and not built

| Design | Why not |
|---|---|
| The name in the request's label | A cancel or status request uses both of its texts, and a mass quote has up to 256 names. The ids of a label also identify its resend, and whether a name is unlisted differs between gateways |
| Hold the replayed rejection until the resend | An engine may send a gap fill instead, and a rewind or a reset has no resend |
| Store the name in the checkpoint before the request | Each new mistyped name would stop the connection's input for a commit, also its cancels |
| Journal the names, and return them in `ReportDetails::replaced_name` | This is the fix that is left. It needs a logged command for orders and one for mass quotes, and their frames, from version 5 |

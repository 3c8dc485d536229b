# A repeated FIX rejection of an unlisted long name has its key

Status: fixed from cluster version 5

- **Found by** the review of [instrument names](../instrument-names.md).
- **Symptom.** After a failover, 55 is `#` and 16 digits.
- **Cause.** The log has only the key. The resend has the name, but can arrive after the replay.
- **Fix.** A request with a name that its gateway does not know goes to the leader as `NamedRequest`. The leader logs `RejectUnlistedName` or `MassQuoteWithUnlistedNames`, and each rejection has the name in
  `ReportDetails::replaced_name`. A gateway cannot reject unknown names itself: one that lacks a new listing would reject the resend of an executed order.
- **Cost.** One branch for each request in the gateway, and up to 50 bytes in the log for each unlisted name.
- **Test.** `repeats_the_fix_rejections_of_unlisted_names_with_those_names` in `crates/lotus-sim/src/tests/unlisted_names.rs`. It replaces an expected failure of the acceptor alone, which has no log.

## Designs that were worked through, and not built

| Design | Why not |
|---|---|
| The name in the request's label | A cancel or status request uses both of its texts, and a mass quote has up to 256 names. The ids of a label also identify its resend, and whether a name is unlisted differs between gateways |
| Hold the replayed rejection until the resend | An engine may send a gap fill instead, and a rewind or a reset has no resend |
| Store the name in the checkpoint before the request | Each new mistyped name would stop the connection's input for a commit, also its cancels |

# Auxiliary logins postponed cancel on disconnect

- **Found by:** the independent test of the record area.
- **Symptom:** With syncs of 150 ms and an auxiliary login every 110 ms, a disconnected session's bid still traded after 10 s.
- **Cause:** `Disconnect` names the session's epoch, and every attach raised that before the command was applied.
- **Fix:** From rules version 5, the ledger counts the auxiliary logins since the last ordinary one, and accepts each of their epochs. The epoch itself must still rise, because the used request ids depend on it. The count is in `InitialPosition`, so the session's record keeps its 64 bytes, and the command its encoding.
- **Test:** `lets_only_an_ordinary_login_void_a_disconnect_from_rules_version_5` in `crates/lotus-ledger/src/tests/format_3.rs`.

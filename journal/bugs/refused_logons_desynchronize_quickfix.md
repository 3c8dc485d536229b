# Refused logons kept QuickFIX out afterwards

- **Found by** the independent test of the FIX area.
- **Symptom.** After a revocation of 40 s, the engine needed 15 s more to log on.
- **Cause.** QuickFIX counts each `Logout` numbered 1, and then rejects the venue's `Logon` as too low until failed
  attempts have used up the difference.
- **Fix.** The venue continues at the number that the engine's `Logout` says it expects, within its reserved block.
  That costs one failed attempt and loses nothing, because unconfirmed reports are repeated under new numbers.
- **Test.** `continues_at_the_number_that_a_members_logout_expects` in crates/lotus-fix/tests/acceptor/recovery.rs.

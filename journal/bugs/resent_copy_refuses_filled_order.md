# A renumbered copy of a filled FIX order got 380=4 after the next logon

- **Found by** the independent test of the session fixes.
- **Symptom.** The copy got 380=0. The next connection requested its number, and refused that resend.
- **Cause.** Below the `Logon`'s number it passed for an original, and both replayed and confirmed reports were looked up by number.
- **Fix.** Three more resends get 380=0:
  - One whose type and ids have a replayed report under another number, unless that request is known to be older.
  - One whose number is above that of the last confirming `Heartbeat`, and whose 122 precedes both it and every later `Logon`.
  - One that an earlier connection has dropped as a copy. That adds it to `omitted_requests`, which are stored with any confirmation of the original.
- **Limit.** One case was [another bug](lost_renumbered_copy_refuses_filled_order.md).
- **Cost.** About 15 bytes at the end of a checkpoint, which may be absent. During recovery, one entry per replayed request, up to 262,144; beyond that, resends get 380=0.
  So does a lost request whose clock has stepped back behind the last confirmation.
- **Tests.** `refuses_no_resent_copy_whose_original_has_a_replayed_report` and `refuses_no_resent_copy_whose_original_has_a_confirmed_report` in `lotus-fix`.

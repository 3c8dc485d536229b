# A split oversized FIX message ended the session

- **Found by** the independent test of the connectors area.
- **Symptom.** A message of 9 KB whose first segment had 30 bytes got a `Logout` instead of a `Reject`.
- **Cause.** Framing gave up if tag 34 had not arrived yet.
- **Fix.** It waits for 512 bytes.
- **Test.** `waits_for_the_rest_of_a_frame_and_refuses_a_long_one_without_a_number_in_its_header` in
  crates/lotus-fix/tests/acceptor/session.rs.

# A finished login with a fast clock stopped a session's only client

- **Found by** the independent test of the clients area.
- **Symptom.** A program's first login ended as `Superseded` for good, although no other client existed.
- **Cause.** The earlier short login had attached in only one partition. The next one succeeded elsewhere before
  that partition refused it, and so did not adopt the higher epoch.
- **Fix.** A login attaches everywhere even after it has ended
  ([last_login_policy_ignored](last_login_policy_ignored.md)). Adopting the epoch after any refusal would let a
  predecessor retake the session.
- **Test.** `attaches_a_login_everywhere_although_it_ends_at_once` in crates/lotus-sim/src/tests/logins.rs.

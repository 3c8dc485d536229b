# A short login's choice for cancel on disconnect was ignored

- **Found by** the independent test of the rules area.
- **Symptom.** After a login that logged out at once, the previous login's choice applied. The test of the clients
  found it too, as short_login_policy_ignored.
- **Cause.** Only an attach stores the choice, and the attaches that waited for their batch were dropped with the
  connection.
- **Fix.** The attacher keeps each session's last login that was not refused until every partition has replied.
- **Test.** `attaches_a_login_everywhere_although_it_ends_at_once` in crates/lotus-sim/src/tests/logins.rs.

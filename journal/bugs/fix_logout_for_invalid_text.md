# The library's FIX session logged out when reports that it already had expired

Status: fixed

- **Found by** the cluster seeds 21158, 1175, 2675 and 81010492, once the random workload expired days.
- **Symptom.** In about 1 of 1,000 simulations, the session logged out with "tag 58 has a value that is out of range".
- **Cause.** The venue's answer to a resent request names the reports that it skipped since the member's last confirmation. The session
  took any such range for an unknown outcome, although it had received those reports on an earlier connection. The venue was right.
- **Wrong guess.** A test of seed 81010492 had passed in one CI run and failed in the next, so the simulator looked nondeterministic. The
  runs were of different commits, with the change of the workload between them. Each seed's verbose log is identical in separate processes.
- **Fix.** The session records the last report that it has missed, and each request the last report before it. The outcome is unknown only
  if a missed report follows the request, and the logout then has the venue's text. Expired reports give `ReportsExpired`, as in a native session.
- **Tests.** `refuses_a_resent_fix_request_after_the_expiry_of_received_reports` in `lotus-sim`, and the tests of `lotus-client/src/fix/ledger.rs`.

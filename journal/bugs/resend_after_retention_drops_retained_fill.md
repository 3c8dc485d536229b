# With retention, a FIX resend ended as SlowConsumer and lost a fill

- **Found by** the independent test of the FIX area.
- **Symptom.** A `ResendRequest` for one of today's fills got a gap fill and then a `Logout`, and the fill never
  arrived.
- **Cause.** The request rewound to a day that retention had removed. The gateway took every expiry after
  `ReplayComplete` for the loss of undelivered reports.
- **Fix.** The attachment remembers how far it had delivered before a rewind. An expiry up to there is announced
  with `Reports expired`, and the retained reports follow.
- **Test.** `resends_the_retained_reports_after_the_earlier_ones_have_expired` in crates/lotus/tests/members/fix.rs.

# A SoupBinTCP reader was not told that its position had expired

**Found by.** The independent tests of the feed area and, as `soup_expired_history_not_reported`, of the operations area.

**Symptom.** `lotus feed --itch --day 1 --from 1` retried without end, and exited with 0 at `--seconds`.

**Cause.** A node sent the same text for expired history as for a temporary gap.

**Fix.** Expiry has a text of its own. The receiver tries every other node, because one may retain more, and then stops with
`StreamEvent::Expired`. The command exits with 1. MoldUDP64 has no negative answer, so the error for an unanswered re-request
names expiry as a possible cause.

**Test.** `fails_the_feed_command_at_an_expired_position` in `crates/lotus/tests/members/soup.rs`.

# A delayed leader stays while one replica is down

Status: open

- **Found by** the durability audit.
- **Symptom.** With one replica down, a leader whose links are delayed keeps leading, and orders miss their deadline.
- **Cause.** A node judges its speed by at least two links to other zones. With one link, both ends measure the same round trip, and neither can tell which is slow.
- **Not fixed.** No change was tried. Every commit needs the delayed link, whichever end leads, so a hand-over cannot restore the deadline of acknowledgements. It would let orders from gateways near the other end be accepted instead of expiring. Choosing that end needs a third node, whose links the estimate ignores unless it matches in another zone. Handing over on a guess would move the leadership back and forth in a group without redundancy.
- **Test.** `known_issue_delayed_leader_stays`, an expected failure.

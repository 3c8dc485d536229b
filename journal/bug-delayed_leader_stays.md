# A delayed leader stays while one replica is down

Status: open

- **Found by** the durability audit.
- **Symptom.** With one replica down, a leader whose links are delayed keeps leading, and orders miss their deadline.
- **Cause.** A node judges its speed by at least two links to other zones. With one link, both ends measure the same round trip, and neither can tell which is slow.
- **Not fixed.** No change was tried. Every commit needs the delayed link, whichever end leads, so a hand-over cannot restore the deadline of acknowledgements. It could only save the hop from gateways near the other end, and choosing that end needs a measurement that does not exist. Handing over on a guess would move the leadership back and forth in a group without redundancy.
- **Test.** None.

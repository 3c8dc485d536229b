# Five replicas pause for over a second after losing two disks

Status: open

- **Found by** the 30-minute fault check with seed 20270110 in [the final check of 0.4.0](../final-check-0.4.0.md).
- **Symptom.** After two disks were lost or rolled back at once, 110 gaps between acceptances exceeded 1 s. The longest took 3.5 s.
- **Cause.** Not established. All nodes shared one disk, on which a rollback deletes and copies gigabytes. Syncs of 50 ms on all nodes alone give gaps of 2 to 2.9 s. On tmpfs, the longest gap of 38 trials was 60 ms.
- **Repeated** in [the final check of 0.5.0](../final-check-0.5.0.md), on a busy host. That seed failed again on the shared disk, with gaps of up to 2.3 s, also after healing. Another seed passed 30 minutes on tmpfs, which points to the disk.
- **Fix.** Open, and none was tried. Repeating the seed with one disk for each node would settle the cause.
- **Test.** The optional known-issue script `five_replicas_exceed_failover_limit.py` **has not shown the bug**. With 3 million requests on a shared disk, its longest gap was 231 ms. The original had 35 million.

# The bugs of rules version 4 remain until the finalization

Status: open until `lotus admin upgrade finalize`. A venue that this release creates never has them.

- **Found by** a comparison of the known issues with the [changelog](../../CHANGELOG.md#fixed-after-the-finalization), which lists these bugs.
- **Symptom.** An upgraded venue still shows each of them. The worst let a firm trade past a new credit limit, or cancel another risk group's order.
- **Cause.** They are rules of the ledger or messages between nodes. 0.4.0 promises a reversible upgrade, so it must replay every entry with the outcome that was published, and read every message: see [version 5](../version-5.md).
- **Fix.** The finalization. No fix exists for an entry that a leader of 0.4.0 has logged, because its replicas publish the old outcome. For the others, a leader of this release could only refuse the affected requests during every upgrade.
- **Test.** `known_issue_unfinalized_upgrade_keeps_old_rules` in `lotus-ledger` shows one of them, the lot size of a traded quote. `released_logs` pins the outcomes of the others.

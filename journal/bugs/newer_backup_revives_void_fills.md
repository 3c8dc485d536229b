# The restore of a newer backup revives fills that an earlier restore had voided

- **Found by** the independent test of the connectors area.
- **Symptom.** An older backup was restored, and a FIX member reversed a fill on `History changed`. A newer backup with that fill was restored next. The fill stands, and the member is not told.
- **Cause.** The second cluster knows only its backup, in which the member has confirmed the fill.
- **Fix.** None exists under the released rules for members. The second cluster gets the same backup and the same logon whether or not the first restore happened. Sending the fill again does nothing, because a member drops a repeated ExecID. Only voiding every retained report and sending it under a new number would serve both cases, and would change every confirmed trade id at every restore.
  - A member can be right without a change of the venue, and the manual now has that rule: a `News` whose upper number lies in the range of a later, standing one is void itself. A member with that rule agreed with the drop copy after restores of the older and the newer backup, of the newer, older and newer one, and of the older, the newer and a backup of the first restored cluster. A program that follows the manual of 0.2.0 stays wrong, so the changelog of 0.4.0 asks members to add the rule.
  - Recording each restore beside the backup or the secrets misses copies and other machines, and could only refuse the backup that loses less.
- **Test.** None remains: the expected failure modeled a program of 0.2.0, and was removed with that step of the changelog.

## An earlier reading

Verdict: holds in part.

- No node can detect the first restore: the backup is older than it, and a `Logon` with 141=Y has nothing of the session's past.
- The operator knows of it. A required statement at `restore`, which names the older backup, would let the cluster void the reports between the two backups and send them under new numbers. That is a fix for a program that reads each `News` alone, and changes trade ids only in the second run. It was not built.
- "No message says so" is wrong for a program that follows the manual of 0.4.0: the second `News` says so by its range. The known-issue script models an earlier program.

## The proof

In run A the older backup is restored, the member reverses fill F, and the newer backup is restored. In run B only the newer one is. The last cluster has the same files and gets the same `Logon` in both.

- In A, a program that reads each `News` alone books F again only if F arrives under a new `ExecID`.
- In B it still holds F, so that message would double the fill, unless the cluster first declares F void. The cluster does not know where the older backup ended, so it would have to void and renumber every report that the session has ever had.
  It cannot repeat those that retention has removed, and it promises that a report in the backup keeps its id, by which drop copies, trade files and breaks name the trade.

A statement at `restore` is no fix: it is right only if the operator makes it, and the default would still have to serve both runs.

## Second reading

Verdict: holds.

- The last cluster has the same files and the same `Logon` in both runs. It can send F under a new id only after it has declared the old id void, and it does not know from where to do that.
- A required statement at `restore` would have no default, and a record beside the backups would cover restores that share a directory. Both narrow the bug with a fact from outside the cluster, and neither removes it.

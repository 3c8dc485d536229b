# Rotating the peer and admin secrets

## Problem

A new peer secret passed the check of `rolling-restart`, and the first restarted node could then reach nobody. A leaked secret needed a stop of the venue.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where the second secret is | Files of its own, whose names tell the step | A second line: `$(cat admin.secret)` would break, and the order of two lines does not show which is new |
| How a node learns of it | A restart, which also ends the links and console sessions of the old secret | Reloading saves three rolling restarts, but needs its own way to end those |
| Who distributes it | The operator, or their command | The admin API: whoever has the leaked secret could set or read the new one, and a node's files may be read-only |
| When the old one ends | In a second command | At once: Prometheus and `lotus stream` would be refused before anybody could give them new secrets |

`GET /cluster-files` read the secrets from the disk. Between the switch and the restart, and until the retirement, it would have given the new secrets to the holder of the old one. It is now refused during a rotation.

The check of a restart compares fingerprints of the node's files with what each other node uses. Comparing only with the node's own secrets would let two restarts take it two steps ahead.

**Found by a trial with separate directories:** from an outdated copy of the directory, the command told the operator to overwrite the nodes' new secrets with the old ones, and `--copy-command` would have done it.
It now refuses files that lack a node's current secret, or have one that the node has retired.

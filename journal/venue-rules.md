# One set of rules and identities

**Problem.** Each new leader logged the rules in its own file, and the schedule was not logged at all. A holiday in two of three
files closed only some instruments. On the first release, editing one login's firm and restarting let the second firm read the first
firm's order, and the first firm's kill switch left that order in the book. A deleted login's order stayed there too.

**Where the logins go.** Only the chosen option was built; the other figures are estimates.

- One control record per login. A node that catches up applies a whole transfer in one activation, which would be 600,000 insertions.
- An immutable imported baseline with later overrides. Every bulk rotation of secrets would add 45 MB to a state limited to 128 MB.
- Chosen: 2,048 pages, selected by a hash of the session. A page is 22 kB at 600,000 logins, so one change or one activation handles
  at most three. Import, bulk change and single change are the same code.

**The import** writes only absent keys, and the settings last. So it needs no transaction: another node can continue it, and the records of
a format 1 cluster keep their precedence. Every commit also compares one progress record. Without that, a wiped node with an edited file
could add a row before it had fetched the settings. Writing the records in `lotus init` was rejected, because operators edit the files before
the first start, and an upgrade needs the import anyway.

**The settings are one text record**, and each partition logs that text. A new setting is therefore venue-wide without further code, and a
leader with old records still has the right schedule. The alternative was to delay such a leader until it had caught up, which puts the
control state into the failover path.

**Files that disagree.** Every difference is reported, also one that `lotus admin` caused, because a node cannot tell an old file from a
reverted edit. To keep the alert useful, the commands update their own directory, nodes notice new files without a restart, and the CSV
files may be absent.

**What failed.** A replica without instruments counted as current, so a subscriber in the first milliseconds got an empty snapshot. A
checker's mutation test found it. A replica now serves nothing until its log has settings. The presence process at first started
before the stored settings were applied, so it took cancel on disconnect as off for a second after each restart.

**Costs.** The first start needs the control group. Each change rewrites a node's whole state file in the background, 45 MB at 600,000 logins.
With that many logins and the file present, a node used about 400 MB after its first comparison. Only the operator's copy has the secrets, so
leaving `logins.csv` off the nodes is a manual step; `lotus status` reports an omission.

# A history that went backwards

## Problem

After a restore or a forced recovery, a partition issued its lost numbers again. A native client missed new fills once
the report numbers had passed its saved position. A FIX member discarded them as duplicate ExecIDs, and was told that
acknowledged orders had never had an effect. The gateway lowered a FIX position to the end of the log without a word.

## Options

| Option | Result |
|---|---|
| A generation counter in each login and subscription | Version 1, FIX and ITCH cannot send it. Two restores of one backup get the same count |
| A random generation id, and a flag per session for old clients | The feed has no state per subscriber, and ExecIDs and trade ids still repeat |
| Add a constant to every number | Two restores of one backup collide with each other |
| **Continue every number at the Unix time in microseconds** | Chosen |

A number then identifies its generation, so every position of every protocol is checked by one rule, and no login or saved
position needs a new field. The ledger keeps each stream's last number before each generation. Nanoseconds would remove
the limit of a million events per second on average, but exceed 2^53, which JSON readers round.

ITCH sessions count from 1, so there the name changes instead. Five digits cannot both increase and differ between
restores that are seconds apart, and released clients reject letters. The name is therefore the time modulo 11 hours.

At first the name advanced once a second, and in about 1 of 50 test runs two restores fell into the same second, so a lost position
was served the new history. A finer unit alone would only make that rarer. A delay before the generation is logged would
postpone its record. Instead, each replica installs the rebuilt state only once the clock has advanced the name twice,
0.5 to 1 s after the generation's time. Once is not enough, because a receiver takes a name's successor for the next day.
With a unit of a second, the delay of up to 2 s left a simulated receiver untold 3 s after the recovery, so the unit is half that.

The collision beyond 11 hours stays. A generation cannot know the names of one that is lost, so only time can keep them apart.
Two base-36 characters for the channel and seven for the session would last 1,200 years, but a released MoldUDP64 receiver drops
such packets silently, and multicast cannot negotiate a version. A unit of 30 s would last 27 days, and delay every recovery by a
minute. Starting the sequence numbers at the generation's number breaks the rule that a session counts from 1.

## The trigger

A changed cluster id was the first idea. It misses a restore into a copy of the original `lotus init` directory, and
says nothing about a forced recovery. A flag on the forced replica is lost in a crash, and another replica may lead.
The term has neither fault: it is durable, and every later leader has one at least as high. Its upper 32 bits now count
the overrides, and a leader whose ledger has seen fewer logs a generation before it serves. A forced recovery later came to
[set them to the time](bugs/returning_gateway_diverges_all_replicas.md).

Starting a generation visits every session and order. Instead of a continuation, whose half-finished state every reader
would have to handle, the live applier declines the command and rebuilds in the background. That also resets its rings and
caches. The first version forgot that the rebuild fills a feed ring too; its assertion of consecutive numbers caught that.

## A survivor's uncommitted entries

A deposed leader that is the only survivor can hold uncommitted entries whose numbers the lost majority used for other
requests. The first version left them their numbers. The simulator then showed a member whose acknowledged sale had become
a purchase under the same report number, and no client was refused.

| Option | Result |
|---|---|
| Drop the entries | Loses acknowledged orders in the usual case, where the survivor merely has not learned the commit index |
| Keep their numbers, and check positions against an earlier point | ExecIDs and trade ids still repeat, and every protocol needs a second fork point |
| **Start the new numbers before them** | Chosen. No gateway, feed or client changes |

The first entry after an override records the first entry that only the override commits, and the leader logs that index with the generation.
Replays already looked ahead for skipped commands, and now find generations in the same pass. The market still closes after
those entries, so they keep their outcomes. A replica stores its commit index only with later entries, so after a restart its
last entry would always be renumbered; a committed position that another node reports prevents that.

At first the index was in memory until it was logged, so a leader that had restarted or caught up within that round trip
did not know it. Holding back the stored commit index would cover only the restart. Renumbering from the last snapshot would
refuse almost every client. The index is now in the entry's configuration, which every log, archive and catch-up carries.
It is a distance in the upper 19 bits of the forced index, which leaves the encoding of format 1 unchanged.

### A standby's last entries

That rule refused a member whose order was acknowledged just before the failure, although nothing was lost: the gossip of committed
positions is seconds old. Its test hid this behind a wait of 2 s, which is now removed.

| Option | Verdict |
|---|---|
| Write the commit index when the log is idle | Passes the test, but under load the last entries still lack it |
| Send the commit position with every frame of reports | Costs the order path, and by default the gateways fail together with the replicas |
| **A standby counts the entries of its current term as final** | Chosen. With three voters, it and their leader are a majority, and Recovery asks it before a restarted leader votes again |

The stored vote says that a replica did not lead its term, so Recovery now ends by moving the spent vote to the leader. Probe answers
carry the position to whoever leads next. A former leader still renumbers the entries whose commit neither it nor the gossip knows.

The price: the leader loses an unsynced entry, the standby that had it loses its disk at the same time, and that very disk later
returns as the only survivor. The entry then keeps numbers that others had. Any running node that knows of a later term prevents this.

### A second override

A second override before the generation was logged replaced the first one's range, whose entries then kept their numbers. The log cannot
merge the ranges, because it does not know whether a generation lies between them. The leader's job follows each range to the entry
before its end, and continues while that entry's fork count is above the ledger's. A survivor that has committed a part of the
first range and lacks the entry after it needs [another rule](bugs/second_override_keeps_numbers.md).

## Evidence of loss

A gateway sends its generation, fence count and report count with each fence. It has learned all three from committed
output, so a log that ends before them stops the partition. So does a log that ends before a FIX position that the venue
has stored. A native member's position is only a claim, and ends only its own login.

## A current feed

`is_current` meant that no fault was known, and a removed replica knows of none for an election timeout. It now needs a
vote and evidence at most two heartbeats old. A timeout alone would still have been wrong for 200 ms of every move. A Raft
heartbeat clamps its commit index to what the standby has, so it also says whether it did.

# MoldUDP64 senders do not coordinate

## Problem

Two lines must come from different replicas and survive the loss of a node, and any of 64 channels must be
reachable by clients that know only the standard protocols.

## Decisions

**Senders.** Logging the assignment would stop it from changing exactly when a partition has no leader. Each
replica instead derives it from the voters and its own failure detector. A disagreement causes duplicates or
one silent line, and receivers tolerate both. In the simulator, pausing any one replica needs no re-request.

**A full send buffer drops the datagram.** Waiting would let one unreachable host delay every destination.
Datagrams leave after the turn's TCP writes, so they delay no acknowledgement of that turn.

**One SoupBinTCP port per node**, with the channel in the session name. A port per channel would have to
follow replicas as they move. The price is that a blank session is rejected where there are several channels.

## What failed

- The receiver kept the day of an accepted GLIMPSE login. If the connection broke and the day then ended, it
  asked for that day's snapshot forever: 7 of 20,000 seeds.
- History jobs shared a queue with members' report replays and outlived their connection, so a subscriber
  that reconnected in a loop could have delayed logins without limit. They now have their own queue, which
  skips abandoned jobs.
- The usual 15 s idle timeout leaves little margin for `nasdaq-protocols`, whose default heartbeat interval is
  10 s. That client also treats any first packet but Login Accepted as a rejection, so no debug text precedes it.
- The first stream checker passed a stream without its first message. Mutating each recorded stream showed it.

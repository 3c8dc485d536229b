# The manual's structure and terms

A trial as a new user found the manual hard to enter. Its pages were in one directory, none introduced the model, and
*checkpoint* and *member* had three meanings each.

The pages are now grouped by reader, behind an overview and a glossary. Where a word had several meanings, it kept the one
that members or operators meet, and the internal use got another name: a segment's *generation* is its number, Recovery's
*floor* is its target, and a Raft *member* is a replica in the configuration. Renaming the identifiers too would have touched
most of the replication and storage code, so the glossary maps them instead.

Measurements stood on five pages besides the performance page, and went stale there: the guarantees promised a hand-over
without refusals while the performance page reported 15. Other pages now link to it, and their old figures are in this directory.

We expected the removal of repetition to shorten the manual. It did not. The pages were compressed more than they were
repetitive, so the explanations and the two new pages added more words than were removed.

## The second pass: from 52,000 words to 34,000

The first pass had looked for text that two pages repeat. Most of the excess repeated something else:

| Removed | It is now in |
|---|---|
| Options of `bench`, `up`, `order`, `feed` and `sim`; exit statuses | `--help` |
| The table of every metric | the descriptions in `GET /metrics` |
| Client options, byte layouts of files, bodies of admin requests | rustdoc |
| Defaults of venue settings, which stood on two or three pages | the one section that defines each |
| Tuning constants, the simulator's probabilities, the assertions of each fuzz target | the code |
| About 100 test names in the guarantees | a few for each promise |

The internals pages lost half of their words, and keep the designs, their reasons and their limits. The wire specifications and the
rule book lost under a tenth, because a member has no other source for them. They are now a third of the manual. We kept the
message tables although the SBE schema repeats them: a test compares the two, and the fault check's client was written from the tables.

## The third pass: the main path first

Fixes had appended their exceptions wherever a topic was first mentioned. The known issues filled a third of the README, ahead of its index. The changelog of 0.4.0 had
3,000 words in the order of their commits, and the native protocol explained restores before it explained an order.

| Was | Is now |
|---|---|
| The changelog's checks for members and operators | two migration pages, by interface and by procedure, each row with its action |
| The conditions and figures of each known issue | its file in `bugs/`; the README has one line |
| Generations, changed ids and failover timing among the order messages | the last section of the protocol |
| The figures of three releases, and of single runs in the operators' pages | [earlier timings](earlier-timings.md) and the features' entries |

Following the pages with the binary found what the tests of their examples could not: the console's partition table no longer fitted 1,280 pixels, long names
broke the columns of `lotus admin orders`, a restore for separate machines advised `lotus up`, and the manual still said that `lotus order` replays a session.
Clusters, backups and archived days that the binaries of 0.1.0, 0.2.0 and 0.3.0 wrote with 5,500 random requests gave the same books, reports, feed, ITCH, drop copy and trades,
apart from the text of one rejection, which was restored.

# Format 4: one rules version, and layouts that state their versions

## Problem

Each format had added a command, a flag with copies in the labels, the books and the checker, and a frozen copy of the snapshot's layout.
Release 0.4.0 changes most parts of the ledger's state at once.

## Rules

`SetRules(n)` raises one number, and the two older commands decode as 2 and 3. A ledger refuses a number that it does not know.
The rules, file, snapshot and peer versions are separate constants, because a rolling upgrade raises them at different times.

## Old snapshots

| Option | Cost | Judgment |
|---|---|---|
| A frozen copy of every type, as for format 1 | about 30 types; format 1 needs 470 lines for 18 | Every change of a field also edits a conversion |
| Copy only changed types, as for format 2 | 83 lines for two types | A changed leaf forces a copy of each type above it, in every earlier format |
| Each field states its versions | 79 lines once, and one line for a field | Chosen. It also replaced the module of format 2 |

`postcard` encodes a struct as its fields in order, so a field whose deserializer reads nothing is absent. Derived deserializers take no
context, so the version is in a thread-local cell for the length of one call. `DeserializeSeed` would need every implementation by hand.
A forgotten attribute fails the fixtures, because `journal verify` compares each converted snapshot with the replayed state.

## The history fixture

`crates/lotus/tests/histories/format-3.tar.gz` is a stopped cluster of 0.3.0, with what that binary printed for its books, feed, ITCH, drop
copies and exports. Its secrets protect nothing. Its log has replace chains with failed replaces, one of 40 links, replaces onto live and filled
ids, request ids that repeat across connections, FIX orders and checkpoints, a break, both kill switches, halts by name and of all, a listing
during that halt, a relisting, two auctions that cancel an offer for `max_order_notional`, a restore, a scheduled day with an operator's
phase, two ends of day and a cut. It ends with halts and kill switches in force.

`format-4.tar.gz` beside it is the same for 0.4.0, with two partitions and no recorded output, so that every read replays the log. It has mass quotes in products,
stops, auction-only and dated orders, minimum quantities, self-trade groups, short sales, FIX orders, two auctions, a restore with a generation id, an order at the fill limit, a transfer of credit, a break and a cut.
Its last snapshot holds live quotes, a triggered quote protection, waiting and dated orders, credit, and a risk group's limits and kill switch. It lacks a second site's
seal and activation, because a cluster with those would call that site's addresses from the test. The test logs in only with sessions that never have, so no
login epoch depends on the clock.

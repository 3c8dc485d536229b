# Names of 32 characters on an order path of eight bytes

## Problem

Eight characters exclude option series, ISINs and 686 of the 1,659 symbols of India's NSE. The symbol is in every request, report and feed
message, and its hash selects the partition, so widening it would add 24 bytes to each and change every stored format.

## The key

| Option | Judgment |
|---|---|
| A counter in the control group | The first plan. A restore sets the counter back, so a member's cached key would trade another instrument. Every client, command and FIX gateway needs a current directory before it can send |
| A printable hash | 42 bits at most. A million names then collide with a probability of 11% |
| 62 bits of FNV-1a | Chosen. A million names collide with a probability of 1 in 9 million, which refuses the second listing. A mistyped name hits a listed key once in 4 trillion |

The key is a pure function of the name, so it is never reused, survives every restore, and routes like a short symbol. Clients already
implement that hash. The cost is a binary value in a field that was text, and no ITCH messages. [Products](mass-quotes.md#products) later took 22 of the bits.

## From the key back to the name

Reports, logs, errors, exports and the console all display symbols, in about 40 places of 12 crates.

| Option | Judgment |
|---|---|
| Pass a directory to each | Each shard, the feed thread, each offline tool and each error type needs one, and a missed place prints a key |
| One table in the process | Chosen. It memoizes the inverse of a pure function, so it holds no state of any venue, and the simulator's nodes can share it |

- A stored `Instrument` has its long name after its key. Old data has no such key, so its encoding is unchanged, and the log, the snapshots and
  the control records carry names without a new command or record. Decoding any of them fills the table.
- JSON has the name in place of the key, so both ends of the admin API learn it.
- A FIX order can name anything, so its names go to a fixed array of 4,096, and its connection [keeps them too](bugs/rejected_quote_has_hash_as_symbol.md). From rules version 5 the log
  has them for [a repeated rejection](bugs/fix_rejection_shows_key.md).
- A library asks for a name when it meets an unknown key, and holds that message meanwhile. Sending the name unasked would need a set of keys for
  each connection, and feed connections share their bytes.

Because the simulator shares the table, only tests with separate processes show a missing lookup. `long_names.rs` has those.

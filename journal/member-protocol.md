# Member protocol encoding

## Problem

Thirty-six messages need an encoder, a decoder, an SBE schema and a specification that all agree, at a cost that is small beside a request's share of a system call.

## Decisions

**Framing.** The Simple Open Framing Header takes 6 bytes and repeats what the schema id says. A two-byte length before the standard SBE header makes the header 10 bytes, a new order 60, a cancel 43 and an acceptance 76. The limit of 16,384 bytes is checked from those two bytes. It was chosen to hold a login with 1,024 partitions (11,324 bytes); the cluster file allowed 4,096 partitions until that was noticed.

**One table for both directions.** Considered without being built: generated flyweights, which need a code generator in the build, and a packed struct per message, which needs two hand-written conversions each. In `layout.rs` each row's Rust value serves as both the encoder's pattern and the decoder's constructor. Tests render the codec and the XML as the specification's table rows and compare all three.

**A limit price of 2^64 − 1** is SBE's null value, so it would have been decoded as a market order. The encoder lowers it by one, which is still an invalid price.

## Cost

Nanoseconds per message, as the medians of three alternating runs, with other jobs on the host (AMD EPYC, load average about 18 on 32 threads). The input is 200 messages of mixed types, repeated. No variant allocates.

| Variant | Encode request | Decode request | Encode report | Decode report |
|---|---|---|---|---|
| Header read with `array::map` | 7.8, 7.4, 8.5 | 15.3, 14.2, 16.0 | 21.0, 21.1, 23.7 | 20.4, 18.6, 18.8 |
| Three plain reads | 7.5, 7.8, 5.3 | 11.1, 11.2, 8.5 | 22.4, 20.7, 17.1 | 18.2, 18.0, 11.2 |
| Also `inline(always)` on accessors (kept) | 9.6, 8.2, 4.8 | 11.8, 10.3, 6.2 | 10.6, 12.3, 7.9 | 13.1, 15.6, 10.2 |

The wrong guess was that `#[inline]` is enough: `array::map` and `write_header` stayed out of line in the large `match`. With 10,000 messages in random order the kept variant takes 8 to 9, 15 to 19, 15 to 20 and 23 ns, presumably because of branch misses on the message type.

## Independent check

The Python package `sbe` 0.4.3 decoded four of the specification's five example frames from the schema, once `uint16`, `uint32` and `uint64` were given named aliases, which it needs. It misread the fifth, `Login`, because it takes the 32-byte `uint8` array for one byte. The reference SBE tool has not been run on the schema.

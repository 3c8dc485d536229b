# An ITCH file has an end for each channel, and runs into the next day

Status: fixed

- **Symptom.** `lotus feed --itch --day 1 --from 1 --output FILE` wrote twelve end-of-messages events. Parsers stopped at the first, or read on into day 2, which reuses the order references.
- **Cause.** The command copied every channel's messages, and followed each channel into its next session.
- **Fix.** A file takes one session of each channel. An event that starts a period is written for the first channel that has it, and one that ends a period for the last.
- **Not built.** A merge by timestamp must buffer every channel until the slowest has caught up, which can be most of a day.
- **Tests.** `writes_a_file_of_one_day_whose_volume_excludes_broken_auction_trades` in `crates/lotus/tests/members/itch.rs`, and `writes_each_event_once_in_every_interleaving_of_two_channels`.

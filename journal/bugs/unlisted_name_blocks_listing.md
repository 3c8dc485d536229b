# An unlisted name in a command blocks the listing of another with its key

Status: open

- **Found by** the independent test of the fixes.
- **Symptom.** `lotus admin halt "XYZ 270319P01229500"` fails, because that name is not listed. Listing `XYZ 270922C03800500`, which has [the same key](long_name_keys_collide.md), then fails with "has the same key as". `delist-instrument` of that name waits for its timeout.
- **Cause.** A node keeps every long name that it reads from JSON until it restarts, and refuses a second one for the key. The wait of `delist-instrument` was not diagnosed.
- **Not fixed.** No change was tried. The admin API must keep a name only briefly until a listing has it, while commands still keep the names in a node's answers. Both use one `Deserialize`.
- **Test.** `known_issue_unlisted_name_blocks_listing` in `crates/lotus-types/src/symbol/serialization.rs`.

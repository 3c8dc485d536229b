# Two series of a product can have the same key

Status: narrowed

- **Found by** a review of [the design of mass quotes](../mass-quotes.md).
- **Symptom.** `XYZ 270922C03800500` and `XYZ 270319P01229500` have one key. If the first is listed, the second cannot be, and an order for the second entered the book of the first. A product of 10,000 series has such a pair with a probability of 1 in 22,000.
- **Cause.** A request carries only the eight-byte key. The product's hash takes 22 of its bits, which leaves 40 for the name.
- **Fix of the wrong book.** Before a connection's first request for a long name, the libraries send `NameRequest` with an appended hash of the whole name. If the node knows another name for the key, the gateway replaces the key with an unlisted one.
  The request follows without a round trip, and a gateway of 0.4.0 ignores the field. FIX already compared the name. A Rust process still accepts only one name for a key. Python states a colliding name before each request, and shows the venue's: refusing the second name there let a mistyped one block the listed one.
- **Rejected.** The hash in every request would lengthen ordinary orders. Waiting for the answer would delay the first order in each series, and cancels behind it.
- **Cost.** One message each way for each long name and session, and one branch for each request in the gateway.
- **Fix for a gateway that lacks the listing.** From cluster version 5, a request takes each stated name that its gateway does not know [to the leader](fix_rejection_shows_key.md), which compares it with the listed one.
  A FIX order is then refused until the gateway has the listing and rejects it. The log names the unlisted entries of a mass quote, so no replica compares names.
- A listing that a node has rejected [no longer reserves the key](unlisted_name_blocks_listing.md).
- **What remains.** The second name cannot be listed, and a client that states no name reaches the first book. Such a client sends the same bytes for both names, so no fix keeps protocol 3 ([other keys](../instrument-names.md)).
- **Tests.** Those named `keeps_*` in `crates/lotus-sim/src/tests/unlisted_names.rs`, `test_keeps_an_unlisted_name_out_of_the_book_of_a_name_with_the_same_key` in Python, `states_a_long_name_on_each_connection_until_the_venue_answers_with_the_same` in `lotus-client`, and `resolves_a_key_as_unlisted_once_another_name_has_it` in `lotus-gateway`. The known-issue script `long_name_keys_collide.py` requires that for `lotus order`, and shows the refused listing.

# An unlisted name in a command blocks the listing of another with its key

Status: fixed

- **Found by** the independent test of the fixes.
- **Symptom.** `lotus admin halt "XYZ 270319P01229500"` failed, because that name was not listed. Listing `XYZ 270922C03800500`, which has [the same key](long_name_keys_collide.md), then failed with "has the same key as". `delist-instrument` of that name waited for its timeout.
- **Cause.** A node kept every long name that it read from JSON until it restarted, and refused a second one for the key. That refusal was HTTP 422, which a change of the reference data retries like any HTTP error.
- **Fix.** A node reads the symbols in JSON as untrusted input, which reserves no key, and so does the console. Only the symbol of an instrument is kept. The choice is one flag for the process, so that no route can miss it, and commands still keep the names in a node's answers.
  `POST /reference/changes` answers an invalid value with `Rejected`, which is final.
- **A rejected listing** reserved its key too. The names of a request now stay in `PendingNames`, which only the thread that parses or prepares it consults. The process learns a name when it decodes the committed record.
- **Tests.** `lists_a_name_after_commands_for_an_unlisted_name_with_its_key` and `lists_a_name_after_a_rejected_listing_of_another_with_its_key` in `lotus`, and `reserves_no_key_for_a_pending_name` in `lotus-types`.

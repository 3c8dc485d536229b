# A search in the console reserved the key of an unlisted name

Status: fixed

- **Found by** the independent test of the long names.
- **Symptom.** After a search for an unlisted long name in a node's console, another name with its key could not be listed until that node restarted.
- **Cause.** The search parsed its symbol, and that of an `OrderID`, into the permanent table of names.
- **Fix.** Both use `Symbol::parse_untrusted`.
- **Test.** `lists_a_name_after_a_search_for_an_unlisted_name_with_its_key` in `crates/lotus/tests/members/colliding_names.rs`.

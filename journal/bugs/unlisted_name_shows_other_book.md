# Market data for an unlisted name was that of the listed one with its key

Status: fixed

- **Found by** the independent test of the clients area.
- **Symptom.** `lotus book`, `lotus feed` and Python's `FeedSubscriber` showed the book of a listed series under an unlisted name with [the same key](long_name_keys_collide.md).
- **Cause.** The clients of the feed port sent only the key, and never asked for a name that the caller had given.
- **Fix.** `Subscriber::fetch_snapshot` asks for the listed name, and returns no instrument if it differs. Python asks before it starts a channel, and selects messages by name.
  A Rust program that subscribes to whole channels selects by key itself, as a native client without `name_hash` does.
- **Cost.** One round trip for each snapshot of a long name in Rust, and one message each way for each long name in Python.
- **Tests.** `answers_commands_for_an_unlisted_name_with_a_listed_key_at_once` in `lotus`, and `test_shows_no_book_for_an_unlisted_name_with_the_key_of_a_listed_one` in Python.

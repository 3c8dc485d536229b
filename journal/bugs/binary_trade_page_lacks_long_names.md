# A trade file shows a key instead of a long instrument name

Status: fixed

- **Found by** the test suite, in no release.
- **Symptom.** `lotus admin trade-file` wrote `#904118beaec08d67` for `NIFTY27JAN23000CE`, also in the trade id. `lotus stream` reads the same pages.
- **Cause.** The pages had just [changed from JSON to `postcard`](../recorded-history.md#measurements). A symbol is its name in JSON, but only its key in a binary format, so the command never learned the name.
- **Fix.** A binary page starts with the long names of its instruments.
- **Test.** `keeps_the_name_in_exports_archives_and_a_restored_backup`.

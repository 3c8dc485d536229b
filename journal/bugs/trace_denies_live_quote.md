# A trace denied a live quote

- **Found by:** the independent test of the storage area.
- **Symptom:** `lotus admin trace` says that the journal has no such order for a live quote that `admin orders` lists.
- **Cause:** `Tracer::add_report` in crates/lotus-partition/src/trace.rs sees only reports, and a quote has none until it trades or is canceled.
- **Fix:** the tracer also follows the actions of mass quotes. A live quote without reports has a trace of its own, and one that a mass quote has removed is `canceled`.
  A quote that has come and gone without a report has no trace, because a maker has millions of those in a day.

  Cost: the recorded output has no such actions, so a trace of a quote's id replays the log.
- **Test:** `traces_a_quote_that_has_no_report` in `crates/lotus/tests/members/quotes.rs`.

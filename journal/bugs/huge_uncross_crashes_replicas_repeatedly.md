# An uncross with over 4 GiB of output panics the applier repeatedly

- **Found by** the independent test of the sizes area.
- **Symptom.** An uncross of 60 million iceberg trades grew a node to 12 GB. The job that wrote its chunk panicked, and did so again after each restart.
- **Cause.** A chunk ends only between entries, and its file has 32-bit offsets.
- **Fix.** A chunk that reaches 16 times its usual length drops its output. An empty file with the inverted stamp marks the span, so that it is not recomputed; 0.4.0 deletes that file. Readers replay the log there. A panic of a recording job now only drops its chunk.
  From rules version 5, an uncross that has made `max_fills_per_order` trades includes hidden quantity, so each further trade fills an order. That input then has about 600,000 trades. Doing so from the first trade was rejected, because it would put hidden quantity ahead of displayed orders in every ordinary auction.
- **Test.** `omits_the_output_of_a_huge_entry_for_good_and_answers_from_the_log` in `lotus-partition`, and `fills_an_order_with_each_trade_once_an_uncross_has_reached_the_fill_limit` in `lotus-ledger`.
- **Cost,** by reading. Inside such a span, each page of 65,536 feed messages, drop copies or trades replays the entry from a snapshot, so reading all of it takes quadratic time. ITCH has pages of 2 million there,
  and a session's replay continues a paused state. Output after the span is read from its chunks. A span needs 64 MiB of output from one entry.

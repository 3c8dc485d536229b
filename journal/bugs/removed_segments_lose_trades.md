# Missing last segments of a grown log were not detected

- **Found by** the independent test of the admitted area.
- **Symptom.** Two killed nodes lost every segment after their fourth. The partition traded on with 362 of 500 acknowledged trades.
- **Cause.** A start required four segments, and nothing recorded that there were more.
- **Fix.** The job that prepares a segment records its number in `log/end`, after the name is durable and before the first write. A start requires that segment.
- **Cost.** One small sync for each prepared segment, in the background.
- **Test.** `reports_missing_last_segments_of_a_grown_log` in `lotus-journal`.

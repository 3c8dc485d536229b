# A MoldUDP64 line that changed its sender omitted its backlog

Status: fixed from cluster version 5

- **Found by** a review of the fix of [the start of a day](mold_lines_omit_start_of_day.md).
- **Symptom.** If a sender failed, stalled or gave its line back while it was behind, the line never carried those messages. If that hit both lines, every receiver had to request the whole start of a day.
- **Cause.** A replica without a line follows the present, and did not know the sender's position.
- **Fix.** A sender that is behind tells the other voters its position every 20 ms, and once that it has caught up. A node goes back to such a position on its own line if it started after it. An announcement counts for 5 s.
- **Rejected.** Announcing the position at all times would also cover the 500 ms of a takeover. But every failover would then delay that line's live messages, and on a busy channel make the leader replay its log, although the other line has carried them.
- **Cost.** Up to 20 ms of duplicates at such a takeover. A line that keeps up sends no peer message.
- **Test.** `continues_the_backlog_of_a_line_whose_sender_changes` in `lotus-sim`, and `goes_back_once_to_the_backlog_of_a_previous_sender` in `lotus-feed`.

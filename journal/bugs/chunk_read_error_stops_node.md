# An error in reading recorded output stopped the node

Status: fixed

- **Found by** the independent test of storage, by reading.
- **Symptom.** A read of a chunk that failed with another error than `EIO` or `ENOENT`, such as a permission error, stopped the node.
- **Cause.** Only those two counted as damage, and any other storage error of a history job is fatal. But a chunk is disposable.
- **Fix.** Every failed read of a chunk marks it as damaged, and the log answers instead.
- **Test.** `answers_from_the_log_after_an_io_error_in_a_chunk` in `lotus-partition`.

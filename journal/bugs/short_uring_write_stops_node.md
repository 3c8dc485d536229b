# A short or interrupted `io_uring` write stops the node

Status: fixed

- **Symptom.** With an injected short count, `EAGAIN` or `EINTR`, the node exited as for a disk error.
- **Cause.** Every result other than the full length counted as a failure, although a completion can have any result of `write(2)`.
- **Fix.** The remainder is submitted again, from the last whole block, because direct I/O refuses any other offset. It goes to a kernel worker
  (`IOSQE_ASYNC`), so a lasting `EAGAIN` does not spin the scheduler. 100 short attempts that complete no block are a failure. `io_uring_enter` is also repeated after `EAGAIN`.
- **Tests.** `resubmits_the_remainder_of_a_short_or_interrupted_write`, `fails_a_write_at_a_disk_error_or_without_progress`.

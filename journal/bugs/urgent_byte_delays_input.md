# Input after a TCP urgent byte waits for further input

Status: fixed

- **Symptom.** The bytes after an urgent byte stayed in the socket until the client sent more.
- **Cause.** With edge-triggered events, a short read counted as having emptied the socket. epoll(7) allows that, but a read also stops at the urgent mark,
  even with `SO_OOBINLINE`.
- **Fix.** Sockets are also registered for `EPOLLPRI`. A connection that has ever raised it calls `poll` after each short read. Reading until `EAGAIN` would
  double the system calls of the order path; this adds none. The client libraries need no change, because the venue sends no urgent data.
- **Tests.** `reads_the_input_that_follows_an_urgent_byte`.

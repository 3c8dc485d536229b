# The released libraries reject an instrument that is listed after a restore

- **Found by** a review of the fix that keeps a lost listing's trade ids from being used again.
- **Symptom.** In a partition with a generation, a new instrument's first `sequence` is the generation plus 1. `OrderBook::new` of 0.2.0 rejects it. Its Python `FeedSubscriber` for all symbols raises `ProtocolError`, unless it has passed through that generation. A snapshot, and so a restart of the program, works.
- **Cause.** Those books accept only 1 as the first sequence, and then only consecutive ones.
- **Fix.** None exists on the venue's side that keeps trade ids distinct. A trade id is a `sequence`. A restored cluster cannot know which symbols the lost history has listed, so a start at 1 repeats that history's trade ids, silently. The error is the lesser fault.
  - Translating the numbers for old libraries: they send the same protocol version as new ones, and their feed would no longer match their reports.
  - A `GenerationStarted` after sequence 1: programs apply it to every book, and it ends every stream of version 1.
  - An unrequested snapshot would satisfy only the Python subscriber, and breaks the released specification.
- **End.** Release 0.4.0 accepts only member protocol 3, so those libraries cannot log in, and the current ones accept the sequence.

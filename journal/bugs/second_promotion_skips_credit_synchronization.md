# A second generation in one term skips the credit synchronization

- **Found by** reading the allocator.
- **Symptom.** A partition that started two generations under one leader used its shares without asking its peers, so the shares could exceed the limit.
- **Cause.** The allocator kept the cursors of a synchronization for the whole term, and the first one had left them empty, which means complete.
- **Fix.** Its state is reset at each generation too.
- **Test.** `synchronizes_each_generation_of_one_term` in `crates/lotus-sim/src/tests/credit/allocation.rs`.

# `lotus console` logged no action

**Found by.** The independent test of the tools area.

**Symptom.** A drain through `lotus console` left no line anywhere, although a node's own console logs it.

**Cause.** Only `lotus node` installed a log subscriber.

**Fix.** `lotus console` logs to its standard error in the same format.

**Test.** `logs_each_action` in `crates/lotus/tests/members/console_api.rs`.

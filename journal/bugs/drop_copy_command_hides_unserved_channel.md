# `lotus drop-copy` succeeded without the fills of an unserved channel

**Found by.** The independent test of the connectors area.

**Symptom.** With one partition unavailable, it printed the other channels and exited with 0. `lotus feed` shares the code.

**Cause.** Nothing checked that each channel had a stream.

**Fix.** Both fail if a channel gets no stream within `--timeout` or before the end, as with ITCH. A channel that later loses
its stream for that long causes a warning, and a failure if it is still missing at the end; a long-running command thus
outlasts an outage.

**Test.** `fails_if_no_node_serves_a_channel` in `crates/lotus/tests/members/commands.rs`.

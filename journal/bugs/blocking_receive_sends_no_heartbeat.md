# `Client::receive` sent no heartbeat while events were queued

**Found by.** The independent test of the clients area.

**Symptom.** A program that called every 20 ms got `IdleTimeout`, and its orders were canceled.

**Cause.** A call that found an event queued returned before it polled.

**Fix.** `Client::receive`, `Client::send` and `Subscriber::receive` poll whenever a timer is due. A subscriber with 65,536
queued events does not, which bounds its memory; a disconnect loses it nothing.

**Test.** `sends_heartbeats_while_the_application_takes_queued_events` in `crates/lotus-client/tests/client/sockets.rs`.

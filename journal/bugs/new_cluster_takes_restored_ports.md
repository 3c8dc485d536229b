# A new local cluster took the ports of one that had just been restored

- **Found by:** an intermittent failure of a test.
- **Symptom:** a restored node could not listen on its port.
- **Cause:** the reservation ended with `lotus restore`, before the nodes started.
- **Fix:** a reservation also leaves a connection in `TIME_WAIT`, and a block with one is not chosen. A cluster that stays stopped for longer can
  still find its ports in use, which its start reports.
- **Test:** `does_not_return_a_recently_released_block` in `lotus-admin`.

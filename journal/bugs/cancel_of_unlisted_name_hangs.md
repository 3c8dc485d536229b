# Two commands waited for their timeout on an unlisted name with a listed key

Status: fixed

- **Found by** the independent test of the clients area.
- **Symptom.** `admin cancel-order` and `admin break-trade` ran for 60 s, and then said that they may have taken effect. Other commands said "no node answers".
- **Cause.** The nodes answer [such a name](long_name_keys_collide.md) with HTTP 422, which the commands retried like an outage.
- **Fix.** The client marks that answer as `NameCollision`, which ends the retries and says that the symbol is not listed. Other answers with 422 are still retried, because a node of an earlier release gives one to a command that it does not know.
- **Test.** `answers_commands_for_an_unlisted_name_with_a_listed_key_at_once` in `lotus`.

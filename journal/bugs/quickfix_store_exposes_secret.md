# The QuickFIX example stored the session's secret

- **Found by** the independent test of the access area.
- **Symptom.** The message store had mode 0644 and contained the secret.
- **Cause.** QuickFIX stores every message that it sends, including the `Logon` with its `Password`.
- **Fix.** The example's store removes the field before it writes the message. A `umask` would have left the secret
  in existing files and in backups.
- **Test.** `writes_no_secret_to_its_message_store` in crates/lotus/tests/members/quickfix.rs.

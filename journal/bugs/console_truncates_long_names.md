# The console cut a typed name

- **Found by:** the independent test of the user area.
- **Symptom:** A typed option series was cut to eight characters, and the panel showed another series with its buttons. Copied names lost one of two spaces.
- **Cause:** Two inputs kept `maxlength="8"`, and the page collapsed white space.
- **Fix:** They take 32 characters, and tables and the panel's title keep spaces.
- **Test:** `browser_logs_in_to_a_node_and_operates_the_cluster` types a long name.

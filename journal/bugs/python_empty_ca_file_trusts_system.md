# An empty `ca_file` made Python trust the system's authorities

**Found by.** The independent test of the clients and connectors.

**Symptom.** With `ca_file=""`, a session sent its secret to a server whose authority was only in the system store.

**Cause.** The library tested for `None`, and `ssl.create_default_context` treats an empty path as none.

**Fix.** `ConnectionOptions` raises `ValueError`. Rust and the command line read the file themselves, and have no system
store.

**Test.** `test_rejects_an_empty_ca_file` in `python/tests/test_package.py`.

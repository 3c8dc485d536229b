# The test of a failing disk at the end of a day passed with an ignored error

- **Found by** a planted fault: `store_snapshot` ignored its error.
- **Cause.** The simulated disk failed every operation from the chosen one on, and the test ended the fault up to 1 ms later. Another operation failed meanwhile and stopped the node.
- **Fix.** The test fails exactly one operation.
- **Test.** The planted bug `IgnoreSnapshotError`.

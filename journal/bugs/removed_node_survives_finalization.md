# A removed node did not exit after the others had finalized an upgrade

Status: fixed

- **Found by** the independent test of the upgrade area.
- **Symptom.** A dead node was removed, and the others were upgraded and finalized. It returned with the previous release, and ran on with open ports.
- **Cause.** The handshake refused its question about its removal, because the two had no common cluster version.
- **Fix.** The acceptor answers a removal query with the dialer's own versions. The notice is an empty frame, which no version changes, and the connection serves nothing else. The dialer needs no change, so 0.4.0 exits too.
- **Test.** `authenticates_only_a_removal_query_without_a_common_version`.

# A certificate renewal removed the node's DNS name

**Found by.** The independent tests of the access area and, as `renewal_drops_dns_name`, the manual area.

**Symptom.** After `lotus certificate --node 0`, members that connect by name got a host name mismatch.

**Cause.** Only the old certificate recorded the name.

**Fix.** A new certificate also gets the names and addresses of the one that it replaces. To drop a name, delete the old
certificate first.

**Test.** `keeps_the_host_names_of_a_renewed_certificate` in `crates/lotus/tests/members/deployment.rs`.

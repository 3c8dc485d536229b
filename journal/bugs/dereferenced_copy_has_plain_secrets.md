# A copy that followed links gave nodes the members' secrets

**Found by.** The independent review of the cases that earlier fixes had left (area remainders).

**Symptom.** After `scp -r` or `cp -rL` of the `init` directory, each node had every member's secret and the authority's key.

**Cause.** `init` moved both files out of the directory, but left symbolic links to them.

**Fix.** The directory has the text file `secrets.path` instead, which no copying tool follows and the commands resolve. A key that
a later command generates goes there too; before, it was written into `DIR/tls`. Cost: the operator edits `logins.csv` in
`DIR.secrets/CLUSTER_ID`. A cluster on loopback without TLS keeps the link `DIR/logins.csv`: it has no other machine to be copied
to, and development scripts read that path, as they do after `lotus up`.

**Test.** `keeps_the_secrets_of_members_and_the_authority_out_of_a_copied_directory` and
`keeps_the_key_of_an_authority_created_after_init_out_of_a_copied_directory` in `crates/lotus/tests/members/deployment.rs`.

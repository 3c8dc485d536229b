# Messages and pages that misled

- **Found by** the independent test of a user's first days, and a review of the manual against its own promises.
- **Symptoms and fixes.** None changes what the venue does.

  | Before | Now | Test |
  |---|---|---|
  | `lotus up` called a closed market "trading" | It says "running" | `unreachable_admin.rs` |
  | `lotus check` counted removed nodes | It counts the members | `joins_through_a_seed_over_tls_and_leaves_again` |
  | `apply-files` advised `--confirm` although a refused row makes that fail | It asks to correct the row | `reference_data.rs` |
  | A risk group's limit was called the firm's | The text names both | |
  | The example of `quote-protection` named a share as if it were its options' product | The help and the manual tell them apart | |

- **Cause.** Each text was written before the feature that made it wrong. So were the pages that contradicted each other about the reordering of mass quotes, the outcomes and reports of quotes,
  a power loss beside a dead machine, the settings that a rolling restart cannot change, and which set-aside files may be deleted. They now agree.

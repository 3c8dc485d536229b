# Roles and risk groups

## Problem

A sponsored client's session could release its broker's kill switch, cancel the other clients' orders and read their reports.

## Where permissions are checked

| Option | Verdict |
|---|---|
| In the gateway | A FIX request that is resent must get the same outcome, so the rejection belongs in the log. The ledger needs the groups anyway, for mass cancels |
| Copied into each log with the other reference data | A new login could trade before its restrictions arrived, and a million logins would be copied into every partition |
| **Logged before the attach** | Chosen. The gateway sends what it authenticated, and the leader logs it only if it differs. A change of roles counts as a replacement of the secret, which already fences older connections |

The control group's pages and the attach keep their encodings.

## A login keeps its group

Moving a login would move live orders between credit accounts, escape a kill switch, and show one client another's earlier reports. A group is therefore as permanent as a firm.

## A group's drop copy

A stream with its own numbers for each group would need counters in the ledger, in each generation and in the recorded chunks. The feed thread filters the firm's stream instead, and
`DropCopySkipped` keeps the client's check for gaps. That revealed how many reports the firm has, so the filter now [renumbers them](bugs/risk_group_sees_firm_report_count.md). The filter uses the group that the partition has logged
for the session, because a forced recovery can take the login from the control group and leave its reports.

## Every action is classified

Five bugs came from default arms, which gave a new request the role, throttle or order of another. `lotus-types/src/admission.rs` and `Permissions::allows_action` now match every action,
and the gateway and the leader derive their decisions from them. `gives_every_action_its_roles_throttle_and_order` has the expected table, in a `match` that a new action breaks.

## Kill switches

One switch for each group would let a client with the role `risk` release what its broker had engaged. Each group has two, as each firm has.

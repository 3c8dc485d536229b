# All-or-nothing directory commands

## Problem

A restore that met a damaged file left a cluster file and half-filled stores. The next attempt refused them as
used. A failed `init` or `backup` blocked its own repetition in the same way, and a failed `join` left the
cluster's secrets on the machine.

## Options

| Option | Result |
|---|---|
| Verify the backup first | Reads it twice, and does not cover a full disk or a kill |
| Build in a temporary directory and rename it | The target may exist, hold the operator's authority, or have data directories on other file systems |
| After a failure, remove whatever is new | After a kill, it would also remove files that the operator added since |
| An undo log of named paths (chosen) | One mechanism for four commands, which touches only paths that they write |

The log doubles as a marker: while it exists, nothing loads the directory. Otherwise a cluster could start after a
kill just before the commit, and a later command would undo its live data. Paths outside the directory are
undone only by the process that wrote them, because the directory may be copied to other machines.

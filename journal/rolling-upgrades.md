# Rolling upgrades: store the level everywhere, then log it

**Decision (stands).** `tamp upgrade finish` has every member sync the new level into its `member` file, and only then logs it in the shards. A command says which level it needs.
[Package upgrade](../internal/server/upgrade/upgrade.go) has the invariant, and the rules that the next release must keep.

## The problem

The first release panics on a command that it does not know, and its members do not know each other's versions. This release is the old side of the next upgrade,
so whatever the old side must do has to be here now, with no next release to test it on.

## Choices

| Question | Chosen | Set aside |
| --- | --- | --- |
| Who drives the two steps | The call, which is safe to repeat | A logged target that the cluster pursues by itself. It would outlast the caller, but needs a third state, and a way to cancel. |
| How an old leader refuses a new command | The door writes the level in the command | Looking for unknown fields on the leader's loop, by reflection. |
| How the level travels | In the cluster record, as the higher of two | With the record's version. A change of settings after an override could then have lowered it. |
| A newer client's unknown fields | Refused, except in calls on leases | Storing them, as before. A later release would have found them in a table's spec, unchecked. |
| The stand-in for the next release | The build tag `nextlevel`, with a command and a field that no `.proto` file has | Patching the source in a test, which breaks with every refactoring. |

In the simulator a node's release is only a label, and the run fails if a node with the old label could have met the new level. Chaos runs the two real builds.

## What the tests found

- **A stale refusal.** A leader refused a command above its level at once, from its own state. In 2 of 3,450 seeds a frozen leader woke after the upgrade had finished, and told a client that it had not.
  The refusal now waits for a linearizable read.
- **A misleading status.** A member that came back empty with the old release was shown as waiting for peers that were up. Status now says that they refuse its release.

## Limits

- A member with an empty or old folder stores the level just after it applies it, not before. If the old release is started in between, its peers refuse it, and it stops at the entry that raises the level.
- A new cluster starts at level 1. A release that adds a level must decide whether `tamp init` finishes at once.

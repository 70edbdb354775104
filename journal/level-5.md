# Pinning level 4, and opening level 5

## The problem

A backup is a checkpoint and a log, and during an upgrade members of two releases apply one log. So every released rule of the apply is a stored format.
But the recorded logs were of level 3, and the recorded folders of levels 0 to 2. A review changed a stored rule of level 4, and every test of compatibility still passed.
Many fixes were about to change the catalog at once. [The list of level 5's rules](../internal/server/upgrade/README.md) has them.

## Which logs to keep

The tests and the simulator of cea13d4a wrote 34,152 logs, of about 500 MB. Nine do not replay on cea13d4a itself.

| Choice | Logs | Archive |
| --- | --- | --- |
| Each that runs a block of code once, a few times or many times where no smaller log did; cut at 200 KiB | 428 | 3.1 MB |
| The same with "once" and "more than once"; cut at 100 KiB | 358 | 1.7 MB |
| **That, and a few for rules that it missed** | About 370 | 1.7 MB, which replay in 2 s |

My guess was that coverage would be enough. To check, I turned off each of the catalog's 56 tests of level 4 in turn. The 358 logs caught only 35,
because a block counts as covered whichever half of its condition decided. A search of all the logs found one for 7 more, and 4 needed a log written for them.
The archive now catches 46, among them the rule that the review changed. **No replay reaches the other ten:** three label a command at the door, one makes a reader's cursor,
and six are in clones, rewinds, takeovers and salvages.

The archive has each command's outcome too, since a refusal changes no digest. Comparing whole outcomes would forbid rewording a reason, or adding a field that is not stored.
So the archive lists the fields that the release had, without the reasons, and only those are compared.

The recorded clusters were first 4 to 9 MB each, nearly all of it random bytes that hold room in the store. With zeros there, each is about 250 kB.

## Rolling a real cluster

Chaos could only roll to a build with a made-up next level. With `--last-release` it starts the coordinators on cea13d4a, takes some back before the upgrade is finished, and kills them while it finishes.
My first try ran every child on the old program, which lacks the lab's clients. So the writers and workers are of the new release, and **no run has shown old workers or clients beside level 5.**

| Run, with `--safety-only` on a busy machine | Faults | Results acknowledged | Violations |
| --- | --- | --- | --- |
| Seed 1, 90 s, with only the first rules of level 5 | 42 | 19,765 | 0 |
| Seed 2, 60 s, at 8b8779e1, with all those listed | 33 | 9,089 | 0 |

## What the apply may use

`TestTheApplyUsesNoNewLocalState` works out what `Apply` reaches, and compares its uses of replica-local fields with a list. A rule of "no use at all" cannot hold:
the apply has to keep caches and the list of unsaved tables up to date, and has over a hundred such uses. The test failed for a planted use of `mayBeStale` in a commit.

## What is kept for old programs

`core/shard` no longer imports `legacy`: its hosts give it `legacy.Opener`. Of five places that a review listed as kept only for old programs, one was deleted, a guard against the third release's handovers. The others stay:

- The client's handling of a bare denial. Today's nodes give one too, when the root credential is replaced during a call.
- The check at `init`, which is the one place that refuses a release that is too old.
- The check that a listing begins with its table. Without it, a stream that is cut short could pass for an empty table.
- The refusal of a table's restore that has not had its backup kept. Calls carry no version, so nothing else stops an old program from undoing a deletion.

## Carving the catalog

The scripts in `scripts/carve`, which are in the history at 70c711f6, moved one table's state to `core/table`, and what only reads to three packages under `core/view`. They ran on the main branch in 38 s, and the tests of `core` and `proof/compat` then passed. The apply was not timed again by itself.

| Question | Options | Choice |
| --- | --- | --- |
| How does a `Table` have its state? | Embedded, as now; a named field | Named. Embedded, every exported field would be open to the chores and the API. `t.state.Version` also shows which fields are replicated. |
| How does an `Image` only read? | A getter and a setter for each field; methods that pass on just what is used | The second. The script writes them, and refuses one that assigns to a field. |
| How does the catalog make a view that it may not import? | The view imports the catalog; the catalog returns plain facts, which the view wraps | The second. With the first, the catalog's own tests could not use a view. |
| How are types loaded? | From a build, in 150 s; from source without other modules' function bodies, in 12 s | The second |

The plan had the encoder of runs in a view. But the apply unpacks runs with it, so it stays in `core/table`. A clone was made from a listing, and what it makes is logged, so the scripts give it a method of its own.

A rehearsal on 968a4990 took under a minute. It put 3,600 lines in `core/table` and 1,400 in the views, and changed 236 paths.
The result passed `go vet`, the root package's tests, the recorded logs and folders of `proof/compat`, and 23 of the catalog's tests. **The packages' whole tests were not run on it.**
`BenchmarkReplay` in memory took 27 to 38 µs before and 33 to 38 µs after, in three alternate runs on a machine that was too busy to tell them apart. So time it again.

[A later move](catalog-walls.md) divided `Catalog` itself into owners, an applier and a reader. Two things were expected to hinder it.
A takeover replaced the state with `*c = *next`, which would break pointers between owners. And the table of commands and the parts took a `*Catalog` for both reading and applying.

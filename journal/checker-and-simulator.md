# One checker, and a simulator that feeds it

**Partly overturned.** The checker still replays results by version, and has Porcupine judge only the versions. It now follows [files, not runs](checking-by-file.md).

## Porcupine cannot take a table as it is

A burst leaves up to 300,000 commits on one table, hundreds of them in flight at once. Porcupine caches a bit set as long as the history for each state that it
visits, which by arithmetic is 11 GB for that table, before any state holds a file list. We did not build that version.

| Option | Against |
| --- | --- |
| The state is the file list | The memory above, and a copy of the list at each step |
| The state is a version that may jump ahead | A wrong jump is found out only at some later return, so the search backtracks through subsets of the calls in flight |
| No Porcupine: compare times and versions directly | Enough for a rising number, but then nothing that others have tested does the judging |
| **Split the question** | Two checks to trust, not one |

Every answer carries a version. So *lineage* replays the results by version and demands that each listing equal the replay, and Porcupine only has to show that the
version is a linearizable rising register. Of each version's reads, and of its writes, only the first answered and the last sent can matter. Porcupine gets 512 of
those at a time, with the last-sent call of the earlier stretches. The direct comparison survives only to name the two guilty events.

A result without an answer has no version. The replay applies it as late as it can: when a later job or a listing cannot be explained without it.

`BenchmarkTenMinutes` is 300,000 jobs of 10 inputs, 6,060 listings and 8.9 million listed runs, in an 800 MB file. It took 36 s and 32 s on 16 shared cores,
27 s of the second in reading and indexing and under 5 s in judging. The process peaked at 5.1 GB, with the file in memory. Decoding on other cores would save about 7 s; we left it.

## Bugs that the simulator found

| Found by | Bug | Fix |
| --- | --- | --- |
| 2 of 7,800 seeds: a table never merged again | An operator's pause timed out inside a paused door. The retry worked, the operator later resumed, and then the door woke and applied the first copy. The other order would delete during a pause. | A table has a revision. `AlterTable` names the one that it changes, and the client fills it in. |
| 1 of 55,000 seeds: a cell never merged again | After a snapshot load the dispatcher skipped tables with no backlog. But the backlog takes two pairs off for each quarantined run, even one with a single neighbour, so it read 0 with work in another cell. | The dispatcher asks for the pairs themselves (04c5676). |

Both were caught by the demand that nothing be left at the end, and no safety rule saw either. Each now has a unit test, since a seed means another run after any change.

`Configure` and `CreateTable` have the first bug's shape and are not fixed: a delayed copy can undo a later `Configure`, or make an empty table under a name that was just dropped.

## Where we were wrong

- **The checker, in 9 of the first 2,000 seeds.** "Already committed" speaks of the outputs alone. A copy with wrong drops can hear it first, after the sound copy committed
  and lost its reply, and the checker blamed the commit on the bad copy. It now prefers a sound result unless the bad one itself heard "committed".
- **The simulator, in 26 of the first 200.** It gave the cluster two minutes to finish, and a quarantined run waits ten. It now moves the leader's clock on, so the retry is still the product's own.
- We expected the time bounds to need loosening. They held from the first run, also when we narrowed an outage's excuse to its own shard. That made us doubt the checks; see `planted-bugs.md`.

## Keeping a seed cheap

Leases are 0.9 to 2.4 s, faults last 4 to 12 s, and the run stops as soon as nothing is left, so a seed averages 12.6 simulated seconds and about 60 ms of CPU, a third of it in allocation.
Each seed turns on about half the kinds of fault, so that one kind is not always drowned by the others.

## The long run

The first try, at 49fab96, was stopped after seeds 1 to 55,000, since seed 40107 had found the dispatcher's bug. The second, at 04c5676 with the fix, ran
55,000 seeds (1 to 10,000 and 55,001 to 100,000) in 60 CPU-minutes, and none failed. `docs/testing.md` has what they reached.

A run of seeds 1 to 100,000 at 6959379 hit a time limit of 330 s, after 137 CPU-minutes on 32 cores, and its output was lost. It shows nothing either way.

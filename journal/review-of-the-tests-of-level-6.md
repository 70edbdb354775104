# Are the changed tests as strict as before?

When a fault test fails, this project fixes the system and not the test. If the test itself is wrong, its replacement must be as strict, and someone who did not write it must check that.
Many fixes after the sixth release changed existing tests. A model that wrote none of those changes reviewed them, from commit `f10050db` to commit `33f7a5b2`.

It found eight changes that were weaker. All eight were repaired, and it then read the repairs.

## Weaker, and since repaired

| Change | The bug that could have passed | Repair |
| --- | --- | --- |
| The history checker lets a lease end early after a wrong store. If members were down at about the same time, that excuse never ended. | For the rest of such a run, any lease but a pin could end early, or its job go to another worker. A trial showed the checker passing that a day later. | The excuse ends 15 s after the outage, and a fault of one shard excuses no other. A test of the checker holds it to that. |
| The local store's test of power cuts had no reserve of disk in 40 of its lives, and no longer in 200. | A loss that needs a disk to fill with no reserve left. | It runs both ways. |
| `TestOneMembersLooksKeepAllServing` wrote only after a handover. | A leader that relies on another member's looks serves reads, but refuses writes. | It writes before the handover too. |
| The test of a withheld verdict turned the store lease off. | With the default settings, a verdict is forgotten before it could be heard. | The lease is on, and pins keep the shard's time going. |
| `TestDeletionsBesideDamage` went from 20 seeds to 60, and still needed only one to reach each state. | The faults bite a third as often. | Three seeds must reach each. |
| The test of faithful Parquet merges excused an empty page in any generated input. | A strict scan calls a sound file bad. | It is excused only where pyarrow cannot read that case's input. |
| A script that times how soon a worker brings service back looked only at reads. | Writes stay refused, though they are within the bound on unsaved changes. | Its first round times commits too. |
| A script in which a spare member looks for the others checked only the last commit. | Commits stall before that bound. | It checks every gap. |

## The other changes

| Change | Verdict |
| --- | --- |
| The checker allows *sequence used* for a replay after a file's removal | As strict as the new promise, which is narrower. See below. It does not forbid *duplicate* there. |
| The simulator allows for a claim that a rollback hid, for a deposed leader's refusal, and for a paused leader that has no store lease yet | As strict. The later link must still own the settled one and keep its rows, and the lease must return within 4 s of the pause. |
| The simulator's operator tries again when writes wait | As strict, given that writes may now wait. The simulator does not ask why such a call had to wait. |
| The test of stalled disks strikes once the leader has its store lease. The simulator looks for a shard at rest every 10 ms. | As strict. The seeds, conditions and limits are the same. |
| The simulation of rising keys demands moved files, and a new one with a single cell demands lifts | As strict. The old seeds and checks stay, but no seed has to reach a lift in a table of several cells. |
| Disaster tests: `read_from` in commits with offsets, a reworded message, and two new fields classed as not travelling | As strict |
| Disaster tests: status must exit with 1 without the store lease, and a plan counts the rows to salvage | Stricter |
| Compatibility tests: the sixth release's logs and crashed clusters are added, and a cluster that has lost its store must not be ready | Stricter. One field that no earlier release writes is left out of the fixtures. |
| The collector keeps inputs while a backup's copy is damaged, and aborts no upload to a live path | As strict. Both now demand the safer behaviour. |
| Expected failures that became plain tests: unsaved commits, a row written twice, the authority's end, a range that cuts a window | Stricter. For the range, the refusal is now demanded by the test of the upgrade. |
| Two tests of rebuilds demand the right rows, and no longer a refusal. A resumed credential must work at once. | Stricter |
| The local store's tests of incomplete copies | Stricter |
| Python's tests of uploads, of tries and of encryption follow its one new way to upload | As strict. Counts are still exact. |
| Python's test of the store lease waits until its pause has taken hold. The lab waits for one job before it pauses merging. | As strict. The cause of the Python test's one failure is a guess. |
| The lab's distant store lists folders, and calls itself Amazon's | As strict, but its figures now hold only for a server that the client knows. |
| The Parquet example's checker works in several processes | As strict. It asserts the same. |
| CI shares one budget of cores | As strict. It leaves out no test and repeats none, and has the same time limits. The check of examples with their own modules went with the last such example. |
| The script that restores a table with an open deletion follows the command's new advice | As strict. It demands the same rows. |
| The script that fills the list for a salvage counts only acknowledged writes | Stricter. The plan's number must cover the loss. |
| Renamed functions, moved helpers, and lists of fields and imports | As strict |

Three tests that were themselves new were narrowed later. The random rebuilds demand only rows to which the records lead, and an expected failure shows the rest. The test of files that no worker can join lost its case for memory: such a job now waits for a larger worker. The test that an export carries the doubt about offsets now restores a table, not a cluster.

## The promises

Writes now wait while changes are unsaved. Two other promises in [the guarantees](../docs/guarantees.md) became narrower, each as the cost of a fix:

- An open upload is told that it is late once the store has been found empty or rolled back. Before, it could commit [a file that the store lacked](bugs/an-upload-to-a-wrong-store-was-committed-later.md).
- After a file's removal, a replay of any of the table's earlier commits hears *sequence used*, and not *duplicate*. Before, it could be told that [removed rows were saved](bugs/a-replay-of-removed-rows-was-a-duplicate.md).

[The limits](../docs/limits.md) now give 4 KiB for every key, and not only for a file's first and last. The code already had that limit.

## What was run, read, and not read

The model ran five trials, each once, with test files changed outside the repository:

- The checker missed the early end of a lease, as above, and caught it when the outage was left out.
- The test of power cuts passed with its old workload.
- The two tests of the store lease and the withheld verdict passed with their repairs.
- The dropped case for memory failed because its job waits. It rewrote nothing.
- The dropped check of a restored cluster's export passed.

Every other verdict comes from reading, and so do those on the repairs as they were committed. It did not run the simulator, the chaos tests, Python's tests, the scripts or CI. It took the authors' word for why each simulated seed had failed, and for how often seeds reach a state.

It did not review new test files, the recorded fixtures, or the product's code beyond what a verdict needed. It read only the start of the new code for CI's budget. Tests that went with `tamp top`, templates, `--prefix` and the Prometheus example have no verdict. No existing file of the chaos or ageing tests was changed, though the chaos tests use the checker above.

## Three later changes

The next full run failed in three more tests.

- Two did not expect that a recovery now makes a backup of its own more often, and keeps earlier backups until it is finished. A further model found the change to `TestWhatARehearsalDropsAtOnceIsInItsEpochsBackup` as strict.
  `TestAnOverrideFromAStaleDiskGoesOnFromTheStore` now demands that the backup stays, finishes the recovery, and then demands its expiry as before. Another model later read that change, and found it as strict: the finish deletes only a recovery's own backups, so this one must still expire by itself.
- That model rejected a longer limit in [the test of the background budget](one-budget-for-the-background.md), and proposed an expected failure. Another model later read the result, and found it weaker. The first test's two slow stores were new to every node, and that case was left in neither half. A look then waited 1.84 and 1.36 s. After the budget's next change it waited 0.8 s.

# A review of the tests of level 5

**Problem.** The fixes of level 5 changed many fault tests, checkers and rigs. A changed fault test must be as strict as the old one.
A model that wrote none of those changes reviewed them, from cea13d4a to b6768fad.

**Method.** It read the differences, and compared the names of all tests at both commits.
**Every verdict is by reading alone, unless its row says what was run.** No bug was planted, and no seed of the simulator was run.
The reviewer's own repairs have had no second review. It did not review the lab's benchmarks or the catalog's text scripts, and saw only the names of the catalog's rewritten tests of ranges.

## Weaker, and repaired

| Test | What it had lost | Repair, and what was run |
| --- | --- | --- |
| `python/tests/test_recorded.py` | A new test was written over the file. That removed all eleven tests of reading a file by the store's checksum. | They are back unchanged, and the new test is in `test_recorded_parts.py`. Both files passed. |
| `testEveryOtherRequestFails` | After lost answers it accepted any number of extra objects, with any contents. | Each extra object needs a lost answer, and must be whole. It passed twice on Tamp's store, MinIO and erasure-coded MinIO. |
| `init-once.txtar` | It now fails at the earlier check of the store, so no test expected the refusal of a root that cannot be listed. | `TestNoClusterIsMadeInAStoreThatCannotShowThatItsRootIsEmpty` passed. |
| The estate of `chores/takeover` | All its tests turn the store lease off. They are as strict as they were, but no longer cover a cluster with a lease. | `TestARecoveryUnderAStoreLeaseThatMeetsAFaultLosesNothing` passed. In one trial, all the estate's tests passed with a lease of 10 s. With 30 s, many exceed their time limit of 30 s. |
| `TestARecoveryPausesDeletingInADroppedTable` | It stopped repeating its request, so it missed a retry that resumes a newer table of the same name. | The rig repeats it. The test passed. |

## Weaker, and repaired later

Other models than the one that reviewed made these repairs, and nobody has reviewed them.

| Test | What could pass | Repair, and what was run |
| --- | --- | --- |
| `testEveryOtherRequestFails`, in parts | Each part lost its answer once, where every other request had. | [Each try at a part has its own number](one-write-for-each-name.md), so every other request fails again. |
| The simulator's outage for the store lease | A lease could end with no cause, as at one slow request. With disasters it did not have to return. | Looks must have been hindered for a third of its length, unless the replica stood still or the store was wrong. A planted end at the first failed look was caught, in 1 of 60 seeds. Both demands now hold in a disaster with one history, one store and no rollback. Neither holds in a storm. |
| The simulator's `wentBack` | Once a restore to a past time was planned, any backup could lack any file that never came. | Only a backup that another history made before that restore wrote to the store is excused. That is still more than the files that it gave up. No bug was planted. |
| The simulator's `isSole` | An input could be deleted once a sound rebuild was sent. | It waits for the commit. No bug was planted. |
| `TestARequestThatIsLostInSilenceDoesNotHoldUpTheLinks` | Any write to the shard's folder counted. | A later link must be settled while the request is open. |
| The checker's `EFFECT_WRONG_STORE` | It excused the time bounds below level 5 too. | Chaos records it only once the upgrade may have finished. No such run was made. |

The simulator also judged a new leader's lease just before it noted the election, and so blamed it for the time without a leader. It now notes the election first.

## Outdated by design, with a sound replacement

| Test | Why the replacement is sound |
| --- | --- |
| The checker's `EFFECT_NO_STORE` | Only the time beyond half the lease is an outage, and none if the lease is off. Chaos's lease is 12 s and its store is down for at most 5 s, plus its restart, so `kill-store` normally excuses nothing. |
| The lease is off in `lapse_test.go`, `knows_test.go`, two cases of `chores/backup`, `server/rebuild_test.go` and `rollBackPastAMerge` | Each needs a cluster that serves beside a store that is down or wrong, or a restore that does not wait. Their limits are unchanged. The two files `storelease_test.go` of the shipper and the disasters test such faults with a lease. |
| Engine tests with `--iceberg-blind-appends` | Their assertions are unchanged, and each has a twin for the default. The twin of the test of kills and repeats is smaller: 18 appends from three pyiceberg writers, where the original has 40 from four writers. Other engines meet kills only with blind appends. |
| Erasure: `moveerasure_test.go`, `erased_test.go`, `rewind_test.go`, `delete-rows.txtar` | They wait for the search of the store, and still demand that the file is gone once the rows are called erased. The estate's ledger knows a deletion by its request, since erasure forgets the description. |
| Moves with `--allow-missing`, and the restore of a table that was handed over | They expect the new refusal, and keep their checks of rows and files. |
| Tests of ranges in the API and Python, and consent to remove rows | Warnings became refusals. The ageing model lost an excuse, and so is stricter. |
| `TestRollingBackEveryDiskIsNoticed` | It plants a fault to show that the checker can fail. The store lease would hide that fault, so it is off. |
| Expected failures that became tests | Each has a successor that demands the right answer. |

## As strict

| Change | Why |
| --- | --- |
| `sim/replacer.go` | The writers use only windows 0 and -3600, so "window 0" has the same cells as "from 0". The simulator no longer sends a replacement with a start and no end, and never one without consent. |
| `excuseDisowned` | It demands a cause in the shards' heads, and spares no exported backup. Disowning a whole backup without a fork still fails first. |
| The other additions to [the checker's patch](review-of-the-checkers-false-alarms.md) | The earlier time of a restore needs a fork and a history that may have ended. An outage ends with the recovery. A late joiner never had a marker. Each is narrower than the patch. |
| Short leases in the disasters' rig, twins, chaos and six scripts, and none in chaos's restore drill | No limit or assertion changed. A recovery waits less, and a cluster loses its lease sooner. |
| Lost answers in the simulator, and `PutFresh` in the tests of hedging and retries | The faults are the same, and a new rule forbids writing a link again. |
| Guarded commits and rebuilds in the checker | A conflict needs a cause, and a rebuild excuses only parts in its own cell. |
| `--yes` in the scripts that replace cells | The refused commands have it too, so none fails merely for lack of consent. |
| The disasters' `blockChain` and `unknownAmong` | The first lets only the check of init through. The second waits for the store lease, and demands the same answer. |
| Resuming dropped tables, hashes of inputs, and the replay of released logs | They follow new rules, or check more. |

# How can a large merge be divided without rewriting its files to cut them?

By *slices*: jobs that share their inputs, and each merge one range of keys. Their outputs wait unlisted until one swap lists them all. A large merge now writes its rows 1.00 times, against 1.86.
Lasting cut keys were tried too, and lost.

## The problem

A job takes whole files, and a merge above the full size is divided into jobs by key. So each file that spans a dividing key is first rewritten as two.
With ten runs of 128 MiB files and parts of 1 GiB, most files span one, and such a merge was measured to write 1.78 times its bytes.
The same cause makes two deletes rewrite a whole cell, and makes a job that is too large for its worker cost a further rewrite to shrink.

A listed file must stay whole: readers apply no bounds. That rules out the usual answer, which is to list a file with a narrower range once part of it has been merged.

**The limit** is to write each row once, and to read it once, plus one block or row group of each run at each dividing key.

## The options

| | Slices | Lasting cut keys |
| --- | --- | --- |
| Idea | Each job reads one range of keys from the files that reach it. One step swaps all the inputs for all the outputs. | Every pack ends an output where some files of its cell's largest run begin, so later merges find their runs aligned. |
| Costs | A new state for a committed file, a level, and workers that can read a range | Many small files. Nothing is gained for runs that were imported, or written before the keys were known. |

The commit "Try lasting cut keys" has the second, as 50 lines in the planner, and the next commit removes it. Its keys were half a job of the largest run apart, and no other spacing was tried.

`tamp-lab bench policy --nodes 1 --seed 7` gave these counts, on real sstables with every row read back. Each is one run on a busy machine, with `--no-slices` for the first two designs.
The last two streams ran before the rule of space was changed, which has since taken about 1 off the bytes of `live-flushes`, by cuts and by slices alike.

| Stream | Design | Bytes written for each ingested | Uploads | Reads | Runs at rest | Most runs |
| --- | --- | --- | --- | --- | --- | --- |
| `large-cell --shrink 512`: ten runs that were there first | Cuts | 1.86 | 2,362 | 2,252 | 1 | |
| | Lasting cut keys | 1.86 | 2,298 | 2,248 | 1 | |
| | **Slices**, for 600 idle slots | 1.00 | 1,066 | 10,204 | 1 | |
| `live-flushes --shrink 256`: a thousand flushes of new keys | Cuts | 5.33 | 1,998 | 2,784 | 2 | |
| | Lasting cut keys | 4.98 | 3,050 | 3,850 | 1 | |
| | **Slices** | 4.24 | 944 | 5,707 | 2 | |
| `overwrite-uniform --shrink 256`: 50 GiB, overwritten three times | Cuts | 5.74 | 16,836 | 21,359 | 1 | 50 |
| | Lasting cut keys | 4.24 | 59,472 | 64,148 | 1 | 85 |
| | **Slices** | 4.16 | 5,953 | 30,933 | 1 | 41 |

Lasting keys match slices in bytes only for a cell that is overwritten, and there they need ten times the uploads.
Slices make more reads than cuts, and fewer uploads. S3 charges 12.5 times as much for an upload, so their requests cost 26 to 55% less, if each upload is one request.

Cutting stays for shards below level 5, for workers that take no slices, for deletions and downsampling, and as the way out when slices fail.

## How slices work

1. The leader logs a pack with rising keys that divide it. The first and last slices are open-ended, so each key is in exactly one.
2. A slice's result has its outputs, and the rows and digests that it found in each input which reaches beyond it. These must add up by themselves.
3. The outputs are *staged* in the merge's record, which is replicated state.
4. With the last result, all the staged outputs and drops are checked against the whole inputs, by the function that checks an ordinary job. Then the swap happens, in one version.

The catalog knows only where files begin. Where those keys are too far apart, a slice starts as a job that reads indexes and answers with keys. The same job divides a slice that proves too large, and the finished slices stay.

### What the first design got wrong

| The design said | What was built, and why |
| --- | --- |
| A staged file is *known*, becomes garbage when its merge ends, and each of backups, clones, erasure and recovery needs a rule for it. | **A staged slice counts as an attempt that is still running,** and its token as open. Every one of those already has a rule for such a token. The design had also missed that a backup names files *by token*: a closed token would have had a backup keep outputs that it never listed. |
| A deletion must wait for staged files before it is called erased. | No rule is needed. A staged row is also in a listed input, whose run the merge holds, so the deletion cannot even be done. |
| Each shared file's shares are added up, and only the slices of a file that differs are merged again. | One total is exactly as strong as an ordinary job's check. On a mismatch the merge goes on by cuts, which read whole files and so find a damaged one. |
| Garbage names its successors "from the least of their tokens". | It names them all. The guess was that the other slices' outputs would be checked as *heirs*, which have later tokens. The simulator refuted it in 7 of 300 seeds: an heir may pass on a reading from before the inputs were condemned. |
| Slices solve two deletes at the ends of a cell. | They cover every key, so they would rewrite every file. The planner instead cuts a small file that bridges large ones, which needs no level. Two deletes now rewrite 2 of 14 files. |
| Nothing | A last slice with no outputs must not swap while a move has fenced the store. Nor may the slices of a build that has since been blocked be listed. |

The checker found one more fault. A leader that had been paused for ten minutes concluded that no worker took slices, and discarded the finished ones. Its patience now counts only time in which it runs.

A run on a small disk found another. A narrowed job's halves inherited its refusals, and were split again without being tried: ten files took 41 attempts and were fetched 9.7 times. They now take 9, and are fetched twice.

A test as a user found a third, which the rule of open tokens had missed. After a cold start, `tamp verify` called staged files unknown, since it never asked whether a token was open.
An operator who deleted them, as the manual advises, had the swap list missing files. The inputs were held, so a rebuild mended the table. Verify now leaves out the files of staged slices and of running jobs.

[Late rows](late-rows.md) needed something else again.

### Planted bugs

Each of these was put into the catalog in turn, and its tests failed. Three were also tried in the simulator, which caught each: the token that is not open, the swap that adds nothing up, and the lift that joins its oldest run.

| Bug | Caught by |
| --- | --- |
| A staged token is not open | `TestSlicesAreListedTogetherAndOutlastARestart`, `TestNoBackupOrCloneHasAStagedFile` |
| The garbage names one token | The first of those |
| The swap adds nothing up | `TestSlicesThatDoNotAddUpAreNotListed` |
| Outputs may leave their slice; shares are not checked | `TestASlicesResultIsJudgedByItself` |
| Staged slices outlast a move; a new capability; a blocked build | `TestEveryDoorThatEndsAnAttemptDiscardsTheStagedSlices` |
| The last slice ignores the store's fence | `TestTheLastSliceListsNothingWhileTheStoreIsFenced` |
| Dividing keys are not checked | `TestADividedSliceLeavesTheFinishedOnesAsTheyAre` |
| A lift passes any file; drops tombstones; joins its oldest run | `TestALiftPassesOnlyFilesThatLackItsKeys` |

## How large a slice is

| Aim | Rule | Result |
| --- | --- | --- |
| Few requests | The full size | Ten runs of Parquet write 1.01 times their bytes, against 1.78. |
| One cell keeps idle slots busy | 3 s of work, if most slots are idle | 100 GiB on 600 slots of 50 MiB/s drains in 11 s, on 238 slots at a time. By cuts it takes 36 s. |
| Workers that are stopped lose little | 5% of a slot's observed life | See below. |

The limit for that cell is 3.4 s. What stands in the way is that each slice must fill a file: if files average under half the target size, they are rewritten again. A newest-wins cell that has shown nothing is taken to keep half its rows, which allows 400 slices. They are also uneven.
A backlog of many merges [needed more](one-big-cell.md).

A first rule sliced down to one file whenever no job waited. It made 14,035 reads for a thousand flushes, so the rule now also needs idle slots and a merge that would take 9 s.

If slots are stopped once in L seconds, a job of T seconds loses about T/2L of its time. The leader estimates L from the attempts that were lost lately, and divides any waiting job that is too long.

The streams `preempted` and `preempted-killed` stop three of six workers every 30 s, while they drain 24 cells that would each be one job of 45 s. The merges are real but shrunk, and each then waits in proportion to its bytes.

| Design | Runs | Slot time lost | The same after the first 90 s | Drained in |
| --- | --- | --- | --- | --- |
| Cuts, after three to five lost attempts | 2 | 37%, 37% | Not measured | 380 and 444 s |
| Slices of 8% of a life | 4 | 11 to 15% | 8 and 9%, in the two runs that measured it | 210 to 236 s |
| **Slices of 5% of a life** | 4 | 13 to 17% | 6 to 9% | 220 to 229 s |

The limit is 180 s with nothing lost. The aim of 10% is met only once the leader has learned. The first jobs start before any worker has been stopped, and the three that are lost at 30 s are 7% of the whole trial by themselves.
Avoiding that would mean slicing every long job on every fleet, which costs requests where nothing is ever stopped. The two sizes cannot be told apart in so few runs.

## What is left

- A slice reads whole row groups. If each input is one row group, every slice fetches all of it, and dividing does not help a worker with a small disk. The merge then falls back to cuts.
- The size that fits a worker's disk is forgotten with each merge, so each large merge is first refused twice. A refusal fetches nothing.
- Deletions and downsampling in newest-wins tables are still cut.
- After a recovery or a move, staged outputs stay in the store as a dead worker's uploads do, until an operator removes those.

## Copying blocks

This is independent of the above, and needs no change to the catalog unless a digest cannot be derived.

- **Decide by the next real key, and not by the indexes.** A file's late rows all sort into its first block, so by its index that block overlaps every older file. The merge loop decodes that block, and then copies another input's block whenever its last key is below the next key of every other input.
- **Digests are sums, so the copied part of an input has the file's digest less that of its decoded blocks.** That holds only if all its copied blocks go to one output. So end outputs between inputs where possible, and otherwise decode the shorter side to hash it.
- **A digest that is carried over proves nothing,** so the blocks that were copied or decoded must match the input's index in number, order and checksum, and the output's index is compared with them.
- **Expect little for Parquet with scattered late rows.** With one late row in 10,000, a block of 2,000 rows is touched 18% of the time, but a page of 60,000 rows nearly always. The choices there are smaller pages, which compress worse, or leaving the late rows as a small second run, which every read must open. Measure both as trade-offs.

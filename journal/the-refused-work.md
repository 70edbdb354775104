# What was kept of the work that CI refused

## The problem

CI refused the work that followed be3313b1, for two failures that came by chance. be3313b1 then became a release, and the next round of work was to add no features.
The refused work survived only as one difference from be3313b1, of some 700 files. Its single commits were lost, so the ids that the journal gives for them, such as 308f3643 or 7e0bfdc7, are not in the history. Commit f10050db has all of it, unchanged.

## The options

| Option | Verdict |
| --- | --- |
| Drop it, and redo its fixes | No. It has about a dozen fixes with tests, and the split of the catalog, on which every later change to the catalog would conflict. |
| Keep it whole | No. It has three features, and it changes a released format. |
| Keep it, and take out the features by hand | Chosen |

## What was taken out

[`tamp top`](top.md) with its call, metrics and panel; [settings by prefix and templates](settings-by-prefix.md); and the example that merged Prometheus's blocks. All three are in f10050db.
With templates went a looser rule for creating a table that exists. The lab's scenarios stay, since they are the methods of figures in the manual.

## What it had changed in level 5

It took level 5 for unreleased. A comparison of the catalog's code with be3313b1's, with the renamed receivers masked, found three changes:

| Change | What it would have done | Now |
| --- | --- | --- |
| The record of a job's inputs put a count after the flag that says that rows were deleted. | A record of be3313b1 has that flag and no count, so it would have been misread. | A new flag marks the count and the list of deletions, from level 6. A rebuild treats an older record as one that does not name its deletions. |
| A file kept the offsets of the commit that wrote it. | During an upgrade, replicas of the two releases would have stored different bytes. | From level 6 |
| A repeated creation compared only the policy that it gave. | Those replicas would have given different answers. | Taken out |

Its trial in which workers carried the chain's tail was never in its code, only [in the journal](a-tail-through-workers.md).

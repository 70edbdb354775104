# A review of rebuilds with consent, and of templates

A model that wrote none of it read the changes from be3313b1 to 70c1d206, apart from the catalog's division. It looked for losses and wrong answers, and for fault tests that had become weaker.

## Rebuilds

A rebuild with `--accept-data-loss` could bring back a deleted row in a newest-wins table, although the deletion was named rightly. Say that a merge wrote `a` to one file, and `d` and `m` to another. A deletion took `d` from the second, and `B` from an older ingest. A later merge wrote the keys from `B` to `e`, and was lost with one ingest. Its records showed the deletion only for the older ingest, so the first merge's inputs gave `d` again. The rule against that held only for tables whose files may share a key. It now holds for every earlier merge with several outputs, and `TestConsentBringsBackNoRowOfASiblingThatADeletionShrank` failed without that.

Three guesses before that one were wrong:

| Guess | Why the row stayed away |
| --- | --- |
| The deletion empties the sibling, and no ingest is lost | The rebuild is then exact. |
| The same, with a lost ingest | A job with no output is part of the trace, so its deletion is repeated. `TestConsentBringsBackNoRowOfASiblingThatADeletionEmptied` keeps that so. |
| The deletion is one range over both files | One job then rewrites both, and is among the lost file's ancestors. |

Files and merges name the right offsets in 12 seeds of the simulator, half of them with disasters, and after a salvage and a cluster's restore.

## Templates and levels

Reading found no fault. A repeated creation is refused unless each field of the policy that it gives matches. Imports and restores get no template. The repeat's new rule, the setting of templates, and the storing of offsets and deletions each hold only from level 5. A door sends `unix_seconds` at any level, which is harmless, since the last release looks for unknown fields only at its own door.

## Changed tests

| Test | Finding |
| --- | --- |
| `TestALostFileThatSharesItsKeyIsRebuiltWithNoRowRepeated` | As strict. It now also demands that nothing is removed without consent. |
| `TestConsentKeepsEachSurvivingRowOnceAmongFilesThatShareKeys` | Stricter than the refusal that it replaced, since it counts every row. |
| `TestConsentKeepsARowThatAnUnrelatedFileHasToo` | Weak: the equal row is a whole file, which is rebuilt exactly. `TestAnInexactRebuildKeepsARowThatAnUnrelatedFileHasToo` reaches the rule. |
| `TestARebuildNamesTheOffsetsThatLostAncestorsMayHaveHad` | Stricter: it allows no offsets of a surviving commit. |
| `leftOut` in the tests of old data | The new field is of level 5, so no released fixture can have it. |
| Parquet's rival creation | Below level 5, a policy that is left out must still differ, and the catalog's tests check that. |
| The dispatcher's slices | The bounds are the same, for 200 slots that are not spare out of 228. The spare eighth is a new rule. |

## New checks

The checker judges each creation's answer against its request and its template. The simulator creates tables under templates, and compares traced offsets with those that writers sent. The doors meet a retention that came from a template. The simulator sets templates only at the start, and the checker does not see offsets in traces.

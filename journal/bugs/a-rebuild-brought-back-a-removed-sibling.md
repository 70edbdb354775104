# A rebuild brought back rows of a sibling that had been removed

**Found by** a model, by reading, and then shown by a test. A merge wrote several files, and `remove-file` took one. The others were merged onward, and the store lost that output and some of its ancestors. A rebuild with `--accept-data-loss` brought back rows of the removed file.

**Cause.** The repeat of the first merge has rows of all its outputs. The rebuild looked for the missing sibling's rows in later files, found none, and took them for the lost file's own.

**Fix.** From level 6 a table notes the latest token among its removed files. If a sibling is unaccounted for and its merge is not newer than that, the rebuild refuses unless it has `--undo-deletions`. It cannot cut the sibling's rows out, since the catalog keeps no key of a file that has left.

**Tests.** `TestConsentBringsBackNoRowOfASiblingThatWasRemoved` and `TestConsentBringsBackNoRowOfAKeyThatARemovedSiblingShared`.

**Cost.** The number is for the whole table, so a removal in another cell also makes it ask. At first it did not ask about the lost file's own merge, whose other rows the range of keys cuts off. A test with one hot key showed that to be wrong.

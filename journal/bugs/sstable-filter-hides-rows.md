# A merge wrote a Bloom filter that hid rows from Pebble

**Found** by a model, in a test of the real programs. The engine filtered by a prefix of each key, under the default comparer's name, and one key in 16 had a suffix.

**Cause.** Only one key in 16 was looked up in its input's filter.

**Fix.** Every key is. That costs a merge of files with filters one lookup for each row.

**Test.** `TestOneKeyWithASuffixKeepsAFilterOfWholeKeysOut`.

**A second try.** A model then hid a key that came from `tamp put`, and so had no filter to be looked up in. A key with a suffix could also pass by chance.
A file does not say how its engine splits keys, but the engine's filter admits the prefix that it wants. So an output's filter now has every prefix that the input's admits, or all of them where there was none.
That is right for any engine. An older merge's filter counts as none, so the next merge mends it.

**Cost.** One lookup for each prefix that a key does not share with the last, and 1% of those become entries. Keys that came with no filter add all of theirs: one or two for rising keys, and 13 for random ones of 16 bytes.
Above 8 entries a row the filter is left out, so a table of random keys loses its filters as puts or older outputs come to fill it.

**Tests.** `TestAnEngineOfPrefixesFindsPutKeysThroughEveryMerge`, `TestAKeyWithASuffixThatPassesItsFilterByChanceIsNotHidden`.

**Not chosen.** Leaving the filter out whenever an input has none ends the filters of every table that takes one put, and does nothing about chance.

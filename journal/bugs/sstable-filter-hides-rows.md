# A merge wrote a Bloom filter that hid rows from Pebble

**Found** by a model, in a test of the real programs. The engine filtered by a prefix of each key, under the default comparer's name, and one key in 16 had a suffix.

**Cause.** Only one key in 16 was looked up in its input's filter.

**Fix.** Every key is. That costs a merge of files with filters one lookup for each row.

**Test.** `TestOneKeyWithASuffixKeepsAFilterOfWholeKeysOut`.

**Still open.** A file does not say how its engine splits keys. So if the only keys with a suffix come from an input with no filter, or pass by chance, the output's filter hides them: `TestAPutKeyWithASuffixIsHiddenFromAnEngineOfPrefixes`. Two ways out were weighed and not built. Entering every prefix of each key is right for any engine, but makes the filter of random 16-byte keys about 13 times larger. Leaving the filter out whenever an input has none would end the filters of every table that takes a put.

# A merge spelled out a dictionary of long texts

**Found by** a model that compared two releases.

**How it showed.** Files with 200 texts of 50 kB grew from 10.6 to 84.7 MB.

**Cause.** A dictionary was full at 1 MiB before its entries had been seen to repeat, and always at 6 MiB.

**Fix.** If the inputs' long texts repeat, the dictionary may be as large as theirs together, up to 32 MiB or a sixteenth of the worker's memory.

**Cost.** The job reserves three times that.

**Test.** `TestADictionaryOfLongTextsIsKept`.

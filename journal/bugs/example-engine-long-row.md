# The example engine confirmed a row that made its table unreadable

**Found** by a model, in a test of the real programs. One value of 70 kB committed, and every later scan and merge of its file failed with "token too long".

**Cause.** The example's reader was a `bufio.Scanner`, whose lines end at 64 KiB, and its writer had no such limit.

**Fix.** A line may be as long as its file. Files that were already written read again. The only other scanner, of manifests, has a stated limit and stores nothing.

**Test.** `TestALongRowReadsBack`.

The first pass over the known bugs missed this one. Running every case's script again showed it.

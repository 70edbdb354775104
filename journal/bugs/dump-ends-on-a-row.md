# A dump that ran out of room could pass for a whole one

**Found** by a model, in a test of the real programs. With a limit on file size, `tamp put` committed 16,384 rows of a dump of 50,000.

**Cause.** The scan ends each write inside an object, but a file can take a part of a write.

**Fix.** After a failed write the file is cut back to the middle of an object, and nothing more is written.

**Test.** `TestPutRefusesADumpThatRanOutOfRoom`.

# A seed of the simulator did not replay

Found by CI, and traced by a model.

**How it showed.** `TestASeedReplaysExactly` failed about one time in three, on seed 8. The two runs gave a checkpoint's pieces other numbers.

**Cause.** The sweep for orphans read its tables in the order of a Go map. A read of a table that is on disk draws from the source that also names the simulator's segments, so the order changed their names. Logging each sealed segment showed the first difference, just after "deleted orphans".

**Fix.** The sweep reads tables by rising id.

**Test.** With the fix seed 8 gave one digest in 30 runs, where it had given two within 8 runs, four times of four. So did 200 other seeds of `TestSeeds` and 100 of `TestDisasters`, three runs each.

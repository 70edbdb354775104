# A restore from a lagging copy lost merged rows

**The problem.** A copy of the bucket had a merge's inputs and its commit, but not its output. After a restore with `--allow-missing` the table could not be read, and status did not say so.
`verify` pointed to `remove-file`, whose refusal suggested forcing it. That lost every row that had ever been merged into the file. Producers' sequences stayed, so their replays were ignored.

**The fix.** `tamp salvage` and `tamp table rebuild` merge the surviving ancestors again, and the catalog takes the result only if it matches the record.
A replay of a lost ingest takes its place. Status names each table that lists a given-up file, and the messages lead to the rebuild. All of this needs level 5.

[The design](../rebuilding-lost-outputs.md) has the options, the wrong guesses, the costs and what stays open.

**Tests.** `TestASalvageRebuildsAnOutputThatALaggingCopyLacks` and `TestAReplayTakesThePlaceOfALostIngestAndHidesNoLaterWrite` run real processes. `tableops/rebuild_test.go` has generations, siblings, backups, Parquet and the refusals.
In the simulator, `TestRebuilds` committed 1,353 rebuilds in 400 seeds, and the catalog refused 367 that lacked an ancestor. `TestARebuildThatIsNotComparedIsCaught` skips that comparison, and the checker reports the lost rows.

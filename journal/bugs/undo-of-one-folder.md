# `import --undo --prefix` dropped other folders' imports too

**Found** by a model, in a test of the real programs. The table was gone, with status 0.

**Cause.** The folder was never looked at.

**Fix.** The undo is refused if the table has a file outside the folder.

**Test.** `cmd/tamp/testdata/import.txtar`.

# A file that came back got no stand-in

**Found** by a model, testing [stand-ins](../stand-ins.md) on the real programs. After one load while a file was missing, pyiceberg's `!=` stayed wrong once it was back.

**Cause.** The catalog remembered a file that it could not read as free of faults.

**Fix.** It remembers nothing of such a file, nor of the snapshot that has it.

**Cost.** Each load asks the store for that file again.

**Test.** `TestAFileThatComesBackGetsItsStandIn`.

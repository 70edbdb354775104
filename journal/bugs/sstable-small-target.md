# Files ended far below a small target size

**Found** by a model, in a test of the real programs. At a target of 32 KiB, rows that compress gave 91 files of 7 KB.

**Cause.** A file's size counts its open block before compression, and a block was as large as the target.

**Fix.** A block is at most a quarter of the target, and at least 1 KiB.

**Test.** `TestFilesOfRowsThatCompressComeNearASmallTarget`.

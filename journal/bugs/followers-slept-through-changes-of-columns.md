# Followers kept a dropped column, missed a file or skipped a version

**Found** by a model, in a test of the real programs.

**How it showed.** A follower went on showing a dropped column. One with `value > 0.1` lacked a file that matched once the column was widened. After one `next()` had raised, Python's called the table idle.

**Cause.** Columns change without a new version, and a cursor named only the version. Python moved its cursor before it had made the snapshot.

**Fix.** From level 4 a cursor ends with a hash of the columns. A follower with a filter gets a whole listing when that differs, and one without still gets only changes. Python remembers which cursor its caller last got.

**Not chosen.** The table's revision, which also moves with every cutoff of retention, and would wake every follower for that.

**Cost.** A follower may get one version twice, with other columns. It hears of them within a second.

**Test.** `TestAFilteredFollowerListsAfreshOnceColumnsChange`, `test_a_follower_hears_of_a_dropped_column`, `test_a_follower_gives_a_version_whose_snapshot_once_failed`.

# A restore mishandled the imports since its backup

**Found by** tests of imports beside restores.

| After | What went wrong | Now |
| --- | --- | --- |
| An import, and a restore to before it | The import could not be repeated, and `tamp unneeded` offered its objects, which were the only copy. | The restore forgets the import, and its objects are the user's again. An exported table keeps its paths. |
| A backup, and `tamp import --undo` | The cluster could not be restored to that backup, since the undo's files counted as condemned. | The restore brings the import back. |

Shard 0 knows every imported path, but not which tables the other shards drop. So if paths were taken since the backup, its part of the restore reads those shards too.
It frees only the paths that their tables will not have. Its own past would not do, because a backup's parts are not of one instant.

A table whose import is brought back counts as borrowed, so Tamp never offers its imported objects for deletion. An exported table in another shard may have imported them meanwhile.

The tests are in `internal/proof/disaster/imports_test.go`.

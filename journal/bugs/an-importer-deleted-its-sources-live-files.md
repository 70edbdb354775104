# An importer deleted its source's live files

**Found by** a model that built clones, and left a warning in the docs.

**How it showed.** A cluster imported a clone's export and dropped the table. `tamp unneeded` then listed the parent's live files, and a release deleted them.
The test for that failed in five more ways: through a second importer, with an edited manifest, and with the export of a backup, of an unpaused table, or of a clone's parent.

**Cause.** An import took every object as its own. But only an export that freezes its table gives anything away, and only what no other cluster was promised.

**Fix.** An export says of each table whether its files are borrowed, and a table that has borrowed makes nothing unneeded. Where nothing says, the catalog goes by the path: what Tamp named is borrowed. That covers programs that call `Import`, and the exports of earlier releases.

| Not chosen | Why |
| --- | --- |
| Only the path | A clone's files may be ones that its parent imported, and a cluster that moves could never free its old root. |
| A mark on each file | It would be in every packed record and listing. It would free only a clone's own files, which go with its root. |

**What remains.** A table that an earlier release imported has no mark, and [goes by the path](early-imports-had-no-borrowed-mark.md).

**Test.** `TestAnImporterDeletesNoFileThatAnotherClusterStillUses`, `TestAnImporterMayDeleteTheFilesThatWereHandedOver`.

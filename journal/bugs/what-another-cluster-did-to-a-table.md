# Three commands forgot what another cluster may have done

Found by a model that tested the operator's tools on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A table was handed over, its export ended, and it was dropped. A clone of an older backup passed, and the importer then deleted the clone's files. | Only tables that were still exported counted. | From level 4 a table remembers its hand-over. Once dropped, it counts for as long as it has files. | `TestABackupLendsNoTableThatWasHandedOverAndThenDropped` |
| Repeating a folder's import in a clone, or in the cluster that the table had moved to, doubled its rows. | The copy's ledger has only the paths that were live, and the copy counted as never written to. | From level 4, a table with files that another cluster made takes only such files. | `TestACopyOfAMergedTableDoesNotImportItsSourcesFolderAgain` |
| `remove-file` did not ask, though the lost file's imported originals were in the store. Their release then deleted the last copy. | It looked at garbage and at backups' files, and not at unneeded ones. | It looks at those too. | `TestARemovalAsksAboutImportedOriginalsThatAreUnneeded` |

Each test failed without its fix.

**Not chosen.** Refusing every backup from before an export's end would refuse sound clones after an export that nobody imported. Closing a clone's table if its parent had only dropped imported rows failed the test of every door, which was right: nothing is doubled then.

**Cost.** A clone of a backup that has such a table needs `--allow-missing`. At first that of any named backup did, which the next tester rightly called a bug. A fresh export whose first new runs the source has only imported is refused, if an earlier export had merged files.

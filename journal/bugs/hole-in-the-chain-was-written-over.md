# A hole in the chain was written over

**Found by** a test of backups with no cluster, with one link moved away.

The head is the highest whole link, so a missing link hides all that follows it. Only a restore asked for consent, and only if the link was absent.

| Path | What it did | Now |
| --- | --- | --- |
| An export or a deletion of a backup, with no cluster | Wrote a link after the old head. Once the missing link was back, a restore lacked acknowledged rows. | Refuses |
| `tamp backup list`, and `latest`, with no cluster | Left out the later backups | The list ends with an error, and `latest` is refused. An earlier backup can be named. |
| A restore or a takeover, if the link was damaged | Went back, and only named the link | Needs `--give-up-commits` |
| A takeover by an old disk whose log includes the head | Went back with no word | The same |

A store that its cluster has left hid later backups in the same way, and now says so too.
A damaged last link is still only named, since nothing tells it from a stray object.

The tests are `TestWithNoClusterAHoleInTheChainHidesNoBackupAndIsNotWrittenOver` and `TestATakeoverFromBeforeAHoleInTheChainNeedsConsent`.

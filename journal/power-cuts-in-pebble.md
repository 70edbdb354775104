# Power cuts in Pebble

**Overturned.** Pebble is no longer the log: see [one plain log](one-plain-log.md).

**Problem.** With 2 MiB memtables, the log reuses its write-ahead files, so sound old records lie after a torn tail. A write of half a memtable
or more also takes another path through Pebble. The power-cut test wrote entries of at most 3 kB, and met neither.

**The test.** 150 lives on Pebble's crashable file system, with entries of up to 4 MiB. Each life ends at a random sync, those of its own boot included,
and keeps a random share of what was unsynced.

**Both worries were wrong.** No reused file and no large write was misread. Each record carries its file's number, and a large batch is logged like any other.

**Life 120 failed for another reason**: the log named a manifest that did not exist. At every boot Pebble 2.1.7 writes a new manifest, creates a marker file that names it,
removes the old marker, and only then syncs the folder. So it assumes that a folder's changes reach the disk in order. POSIX does not promise that, and the test's
file system does not do it. We have not seen it on a real disk. A group of three would have recovered the replica; a group of one would have needed its backup.

| Option | Cost |
| --- | --- |
| Require a file system that orders them | A rule that nothing checks |
| **Sync the folder before a marker is created or removed** | Two more syncs for each marker that moves, and none for a write |

With that, the same 150 lives pass, with 346 reuses of a file. A second test takes 16 cuts at each sync of one boot, and failed at its 53rd without the change.

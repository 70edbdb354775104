# Keeping Pebble from rewriting the log

**Overturned.** Pebble is no longer the log: see [one plain log](one-plain-log.md).

**Problem.** Entries can arrive at 50 MB/s, and each is dead a few seconds later, when a snapshot covers it. Every byte that Pebble
compacts meanwhile competes with the log's syncs for the disk. Each write also has to carry the term, the vote and the sync count.
The usual place for those is one fixed key, but then every flushed table spans from its entries to that key, so all tables overlap and
must be merged.

**Options.** Put the state under a fixed key, or right after the last entry, so that keys only rise and the last state found at boot counts.
Cross that with Pebble's default options and ours (16 MiB memtables, no compression, one level, no stall on the L0 count).

`BenchmarkLayouts` (commit 09a218e, since removed) wrote 6,000 incompressible entries of 100 kB at 50 MB/s, dropping the front every 2,500.
Three rounds on 8 cores and a virtual ext4 disk, both shared with other work; in the third the load average was over 170.

| State key | Options | Disk bytes per byte logged | Write p99, ms | Longest write, ms |
| --- | --- | --- | --- | --- |
| Fixed | Default | 4.03 / 4.03 / 4.01 | 5.2 / 5.0 / 9.4 | 52 / 10 / 66 |
| Fixed | Ours | 3.48 in all | 5.4 / 5.5 / 26.9 | 11 / 17 / 81 |
| Trailing | Default | 2.19 / 2.19 / 2.18 | 5.0 / 5.2 / 19.9 | 14 / 17 / 79 |
| **Trailing** | **Ours** | **2.17 in all** | 5.8 / 5.7 / 10.4 | 16 / 54 / 64 |

In one quieter run, the shipped log gave p50 0.55 ms, p99 1.7 ms and a longest write of 4.4 ms.

**Choice.** The trailing state. It costs a few lines (a write that moves the end backwards must delete the states past it), and takes
the disk's load from 3.5 or 4 times the log's rate to 2.2, near Pebble's floor of 2: the write-ahead log and one flush. On a volume capped
at 125 MB/s that is the difference between fitting 50 MB/s and not. We did not measure on a capped volume.

**Wrong guesses.** We expected the options to matter most, and the difference to show in p99. The key did nearly everything, and this disk had
so much bandwidth to spare that the latency columns show only the neighbours' noise. The options stay as a guard against write stalls, with
no measured gain. Our own segment files would write each byte once; we did not build them, because atomic truncation and telling a torn tail
from damage would then be ours to get right.

**What Pebble's source and the tests taught.**
- `Commit` hands a failed sync to `Logger.Fatalf`. `ApplyNoSyncWait` with `SyncWait` returns it, so the node can exit with a sentence.
  A failure while Pebble rotates its write-ahead log or writes its manifest still panics. That is loud, and acknowledges nothing.
- A failed flush is only reported to a listener and retried, until writes stall. The node treats any background error as fatal.
- On a bad checksum Pebble flips each of 327,680 bits in turn, to name the damage. With blocks of 256 KiB, chaos showed a boot held up for 13.7 s. Blocks are now 16 KiB,
  but an entry is never split, so by that rate a damaged entry of 1 MiB takes about a minute to find. No option turns the search off.
- Without its manifest marker, a store opens as new. We refuse that unless the folder is empty.
- `vfs.File.Write` may change the slice that it is given, and the in-memory one does under `-race`. That broke decoding a snapshot while storing it.
- An iterator skips deleted ranges, so reading the log does not check it all. [A boot once missed damage there](a-late-start.md#damage-that-a-boot-did-not-see).
- Damage to the last write cannot be told from a torn write. It reads as an older disk, which the sync marker or the boot protocol must catch anyway.

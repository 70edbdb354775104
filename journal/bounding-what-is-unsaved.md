# Bounding what is unsaved

A commit is acknowledged from the disks, and reaches the store some seconds later. If the coordinators could not write there, but somebody could list, that gap grew without limit. A test showed a commit that was a minute old in no table and no salvage after a restore.

| Option | Outcome |
| --- | --- |
| Workers carry the log to the store | [Tried earlier](a-tail-through-workers.md). Workers could forge it, and signing needs keys on every disk. |
| The store lease ends when saving stops | Not built. It also stops reads and merges, which risk nothing. |
| Apply the commit, and withhold its answer | Not built. A listing, a producer's offset or the verdict of a duplicate would tell the writer that the commit is safe. |
| **Hold the commit before the log, and refuse new ingests with the reason** | Chosen. No stored format changes, so it needs no level. |

**The length** is two store leases, and at least twice `--ship-every` and 20 s. Without that floor, a lease of 3 s made writers wait within the 10 s that a change is allowed to take. An outage of the store for all ends the lease first, so the bound adds no wait to that. A slow store that takes under a minute for a link never meets it.

A tester did meet it with 5 s for each request: the leader gave up a link and then a claim after 2 s each, and began a turn after both, which takes about seven requests. Writes stopped for 22 s. A write is now also waited for twice as long as the last two reads took.

**The age** comes from the outbox, which every replica keeps, so a new leader knows it. A restart replays the log in a moment, and so would make every change look new. Each change is therefore also dated by the catalog's age, which is in the log. A snapshot has that date only if it has the unsaved entries too, which is up to 256 KiB of them. A replica that starts from any other counts its unsaved changes as overdue until the next link. That costs a new leader one round trip to the store, or 7 s after a power cut of all.

**A salvage's room** is counted exactly, with the commits that are queued or in flight. Load alone does not fill it while the store keeps up, since a link leaves early at half of it.

**What never waits.** Links need only commands of the chain, so the bound cannot hold up its own end. A full store takes no link until something is dropped, so what frees room passes while it is full. At first every change did, and a tester lost six tables and six imports that way. Settings and credentials pass, since they are how an operator mends the cause.

**Copied data folders** save nothing until a takeover, so the bound holds for them too. A rehearsal that wants to write for longer turns the store lease off.

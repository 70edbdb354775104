# Restoring one table

**Decision, which stands.** `tamp table restore` is an ordinary producer that copies objects. The catalog has no rule for it beyond the flag that
an unfinished import already had. Only this was built.

**Problem.** The only way back from a bad merger or a wrong drop was to restore the whole cluster.

| Option | Why not |
| --- | --- |
| Let the new table share the old files | Two owners for one object need counts of references, across shards that share no log |
| Copy, and keep the progress in a local file | The command could not be repeated from another machine, and a kill between the commit and the note would double a batch |
| **Copy, as a producer whose sequence counts the batches** | |

The producer's name says which backup and table it copies. So the commit is the note of progress, and a repeat finds where to go on.
The price is the copy, and that the size of a batch must not change while a restore is unfinished.

A restore of 8,000 small files took 3.9 s against a local store, on a busy virtual machine.

On a secured cluster of three, 12 restores of 4,500 files were killed with `kill -9` 65 times at random moments, 18 times together with a coordinator, and repeated.
Every scan in between was refused or whole, each table ended with the same rows and sequence as the original, and `tamp verify` found nothing.

# What a replica remembers for followers

**Decision, which stands.** For a table that is being followed, a replica remembers where it changed, not what changed, and answers from the present state.

**Problem.** A reader that caches a listing had to fetch all of it for each commit: 143 ms at 200,000 runs, against 2.6 ms at 1,000.

**Options.** Only the last was built; the others were turned down on paper.

| Keep | Cost |
| --- | --- |
| A replicated log of added and removed runs | Every table pays in memory and snapshots, followed or not. A slow reader gets runs that are long gone. |
| Old images, compared page by page | No work at commit, but each answer visits every page, and each image keeps dead pages alive. |
| **The spans that changed, on one replica, for followed tables** | 48 bytes a change, and one nil check for other tables. |

The history says where, never what. An answer reads those spans from the present image, so a run that came and went costs nothing.
Building the changes of ten jobs took 5.3 µs at 10,000 runs and 4.6 µs at 1,000,000; whole listings took 4.9 ms and 325 ms (`BenchmarkFollow`, a busy machine).
Through the client, catching up with one commit took 0.6 ms at 1,000 runs and 2.2 ms at 200,000. The growth is the client's copy of its slice,
which is the price of listings that never change.

**Livelock.** The usual protocol answers "too old, list again". If a listing takes longer than the history lasts, the reader never catches up.
Here the whole listing is the answer to the same call, the history starts in the same step as its image is taken, and the history grows with the table.
So every call gives a version, and a reader falls back only when the changes outnumber the runs.

**Cursors.** A bare version is not enough: after an override or a restore the same number can name other contents, and a dropped name starts from 0.
The cursor has the incarnation and the table's id too.

**Given up.** A reader that changes node lists afresh once, unless somebody already follows the table there.

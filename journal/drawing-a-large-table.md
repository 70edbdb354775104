# Drawing a table of 2 million files

**Partly overturned.** A table is still sketched in one pass over its packed pages. The plots' history is now [kept by the members](the-last-hour.md), not the browser.

**Problem.** The dashboard draws a table's cells and runs, and must stay quick on the largest table. The only call that showed runs was the
listing. It sends every file, does not say which runs a job holds, and cannot be asked for "the cells with the most runs", which are the
ones that an operator is looking for.

**Options.**

| Option | Cost | Verdict |
| --- | --- | --- |
| Read the listing in the browser, and stop early | Not built | Shows only the first cells, which are the oldest and have long been merged |
| Keep an index of cells by depth | Not built | Every commit would pay for a page that is seldom open |
| One pass over an image, decoding each run | 233 ms median, 414 ms worst | Built first, in 0daf854 |
| The same pass, comparing packed cells, with each page prefetched | 100 ms median, 110 ms worst | Kept |

Each figure is of 9 HTTP calls during `tamp-lab bench scale --tables 100000 --files 3500000 --big-files 2000000 --rate 2000 --slots 600 --listings 20`.
The machine was shared, with a load average of 52 and 64 on 32 cores, so the ratio is rough. A table of one cell takes 2.7 ms, against 2.5 ms
with no sketch. The answer is about 30 KB for the large table.

I had guessed 40 ms for the first version. Its worst case mattered: a node that relays a read gives a replica 400 ms before it tries the next.
The pass is still linear, so by extrapolation a table of about 8 million runs would meet that limit, and one of 40 million the last replica's 2 s.
Opening the page on a member that holds the table avoids both.

**History is kept in the browser.** The nodes give cumulative histograms, and the page subtracts each member's last reading. So nodes store nothing for
the page, and an unwatched cluster pays nothing. The price is that plots start empty. Prometheus is there for history.

**What the browser test and its screenshots found.**

- With a shard's quorum lost, the page said "No table has a backlog" beside a backlog of 71, because only leaders rank tables. It now says what it lacks.
- In the same state a relayed read failed with gRPC's bare "connection refused" for whichever replica came last. The node now names the shard and the likely cause.
- A badge that said "0 leader", for shard 0, read as "no leaders". It says "leads 0".

# The design tier, at the first release

These runs had a lighter workload than today's: a job's ten files in one call, and keys of 16 bytes. [Performance](../../docs/performance.md) has the current figures.

100,000 tables, 20 million live files, 20,000 slots, 20,000 jobs/s with their ingests, and 10,000 listings a second, metadata only. Three coordinators and the lab each had one of [these machines](scaling.md).

**Give this load six shards and huge pages.** On small pages, a few windows miss their target with three shards or six.

```sh
echo always > /sys/kernel/mm/transparent_hugepage/enabled    # on each coordinator
tamp init a:7400,b:7400,c:7400 --shards 6 --metadata-only
tamp-lab bench scale --cluster a:7400,b:7400,c:7400 --duration 32m --json > soak.json
scripts/plot-soak < soak.json > journal/first-release/soak.svg    # for a running cluster, first fill in each window's disk_mib
```

Once deleting had begun, one node was killed and started with an empty folder. It has caught up when each shard has applied what another node had a second before.
After the load, all were killed, their page caches were dropped, and they were started again. Each run below kept the full rate with no throttling, and passed [its checks](../../internal/proof/lab/README.md).

![Commit p99, memory, the data folder and files over 32 minutes](soak.svg)

| Measure | Target | The soak: 32 minutes, 785a7ce | 13 minutes, e836e1f | Three shards and small pages: 14 minutes, e836e1f |
| --- | --- | --- | --- | --- |
| Commit p99 in the worst 10 s before the kill | 250 ms | 209 ms; the median is 94 | 79 ms | **Missed** in 5 windows of 72, at worst 416 ms |
| The same after it | | 334 ms | 76 ms | 227 ms |
| Heap for each live file | 150 bytes | 112 | 112 | 120 |
| A node's peak RSS, with garbage and verdicts | 16 GiB | 8.2 GiB | 7.8 GiB | 8.3 GiB |
| Memory, disk and p99 level off | | Yes, once the 10-minute delete delay has passed | | |
| An empty node catches up | 60 s | 23 s | 20 s | 45 s |
| The slowest commit of the run | 1 s | 468 ms | 462 ms | 823 ms |
| Cold restart, until every shard commits | 20 s | 19 s, and 17 s when repeated | 9.4 s | 6.6 s |
| Listings, p99 | | 131 ms | 54 ms | 264 ms |
| From an ingest being due to its job's start: p99, and worst | | 319 ms; 1.3 s | 119 ms; 0.6 s | 573 ms; 2.5 s |

The soak's 19 s is read from the nodes' status; its first shard took 5 s. The other restarts are timed by creating 64 tables. A restart's time depends on how much log follows the snapshots.

With six shards and small pages, 3 windows of 47 missed, at worst 291 ms; that run, of 785a7ce, was stopped there. [Go's collector is the cause](../big-state.md#slow-windows-were-gos-collections).

The margin is small, and depends on the machines, which grew slower over these two hours. In the runs below, e836e1f did no better than the final code. The first window, in which the load begins, missed in two of the six.

| Runs of 60 s, in turn | CPU for each job, µs | Commit p99 in the worst window, ms |
| --- | --- | --- |
| A tenth of the state, 033eaa9 | 521 / 559 | 537 / 238 |
| All of it | 564 / 590 | 258 / 140 |
| All of it, e836e1f | 578 / 578 | 148 / 186 |

So a job costs at most 1.08 times as much at the full size, against a target of 1.3. That is for all three nodes, with the listings.
The tenth has the same load, and adds `--tables 10000 --files 2000000 --big-files 200000`.

# Scale and sizing, at the first release

These runs had a lighter workload than today's: a job's ten files in one call, and keys of 16 bytes. [Performance](../../docs/performance.md) has the current figures.

Unless a section says otherwise, figures here are metadata only, with three replicas and real syncs, from separate virtual machines: AMD EPYC, 8 cores and 32 GiB each.
Their traffic went through software tunnels that took up to 2 of those cores, and a one-core test ran up to 2.2 times faster on one machine than on another. [The design tier](design-tier.md) has a page of its own.

## The scaling curve

Nine coordinators commit 390,000 jobs/s, against a target of 100,000. On `cycle` they do **2.3 times** the best rate of three, and 2.2 times that of the fastest three. That **misses** the target of 2.4. All are medians.

![Jobs a second for 3, 6 and 9 coordinators](scaling.svg)

Two lab machines load every three coordinators, with [a common start](../../internal/proof/lab/README.md). Each lab has its own 4,000 tables. Each run has a new cluster and fresh seeds, at commit c54f448, and passed [its checks](../../internal/proof/lab/README.md).

```sh
tamp init a:7400,b:7400,c:7400 --shards 12 --metadata-only
tamp-lab bench cycle  --cluster ... --start-at ... --slots 4800 --connections 20 --duration 20s --listings 200
tamp-lab bench commit --cluster ... --start-at ... --slots 2400 --connections 20 --jobs 600000
scripts/plot-scaling < journal/first-release/scaling.md > journal/first-release/scaling.svg
```

| Nodes | Shards | `cycle`, jobs/s | CPU for each job, µs | `commit`, jobs/s | Bottleneck |
| --- | --- | --- | --- | --- | --- |
| 3 | 3 | 61,847; 63,724; 53,924 | 169 | 138,105 / 134,453; 135,562; 134,634 / 158,332 / 144,508 | The busiest shard's loop, which has one core |
| 3 | 6 | 89,345; 99,927; 75,910 | 154 | | The busiest machine's CPU |
| 3 | 9 | 74,527 / 89,482 / 85,123 / 92,046; 89,872 / 100,854 / 100,346; 89,257 / 89,558 / 87,897 / 91,070 / 90,339 | 162 | | The same |
| 3 | 12 | 98,471 / 96,029; 91,529 / 100,975; 96,917 / 88,351 | 151 | | The same |
| 6 | 6 | 73,339* | 211 | 277,104 / 282,352 / 288,912 | The busiest shard's loop |
| 6 | 18 | 163,663 / 172,208 / 180,075 | 167 | | The busiest machines' CPU |
| 9 | 9 | 129,927 | 208 | 402,819 / 337,837 / 388,936 | The busiest shard's loop |
| 9 | 27 | 180,075 / 210,103 / 234,484 | 177 | | The busiest machines' CPU, and their hot shards |
| 9 | 36 | 223,274 / 202,833 / 227,058 | 183 | | The same |

A rate is all the labs' jobs over the slowest lab's time. The runs of 3 nodes used the same nine machines as three clusters, whose figures are parted by semicolons. At one moment, one of them ran up to 1.3 times as fast as another.
The run marked * is from 6827410, which still slowed the ingests of a table whose jobs waited.

The bottlenecks are read from CPU use, and from what more shards change. Where CPU is named, the busiest machine had 5.7 to 6.7 cores busy, and its host's work for it counts against the 8 too. Elsewhere none had over 5.1.
Nine fall short of three times because a job costs a fifth more CPU, and because tables are placed by hash, so the writers pile up at the busiest shards. In every `cycle` run of nine, those throttled ingests, and the slowest job started 8 to 21 s after it was due.
[The journal](../scaling-out.md) has the options.

**The labs were not the limit.** Their machines had at most 5.0 cores busy. The fastest three did no better on `cycle` with their slots spread over six labs (98,736, with 9 shards), and each lab did more for three coordinators than for nine.

## A burst across three zones

Real files: 40,000 jobs at 500 a second, for 600 worker processes on eight machines, four of them with only 2 cores. The three coordinators were 2 ms apart, with disks capped at 3,000 operations and 125 MiB a second,
and `tamp store` had a machine of its own. After 32 s, the leader of shard 0 was cut off and lost power. It came back 10 s later. The coordinators ran commit 35bf431.

```sh
tamp-lab bench burst --cluster ... --start-at ... --window 5s --jobs 5000 --rate 62.5 --worker-processes 75 --slots 75 --tables 500 --listings 125    # on each of the eight
```

| Measure | Promise | Labs of 8 cores | Labs of 2 cores |
| --- | --- | --- | --- |
| Commit p99 | 3 s | 14 ms | 16 to 70 ms |
| The same in the worst 5 s | | 22 ms | 844 ms |
| The slowest commit | | 1,025 ms | 1,024 ms |
| Start of a job, p99 | | 43 ms | 305 ms |
| The slowest start | 1 s, and 2 s more for the failover | 1,038 ms | 1,226 ms |

Every commit over 300 ms came in the 5 s of the failover; the lab does not say when the slowest start came. No attempt was redone, and all 28.9 million rows matched the model. The coordinators kept 0.5 to 1.3 cores busy, and peaked at 0.5 GiB.

## A shard without a quorum

With more nodes than replicas, one shard can lose its majority while others keep theirs. Its calls wait, and the other shards go on.
A node stays in service, and passes [its probe](../../docs/monitoring.md), unless it reaches no shard or hears of a node that reaches more.
A client whose call has waited 1 s for the lost shard is told to try another node, in case that one reaches it.

- [Credentials](../../docs/security.md) go on working, and a revocation takes effect. Making a credential needs shard 0.
- One client holds at most 8,192 unanswered calls, or 8 MiB of them. If that many wait for a lost shard, its other calls wait too.
- Calls that need every shard wait: listing all tables or jobs, changing settings, acknowledging a revocation, and backups.

`go test ./client -run Shard -v` checks these on real processes on one machine, with one shard for each node:

| | 6 nodes | 9 nodes |
| --- | --- | --- |
| Slowest start of a job, over every pair of a worker's node and a shard | 17 ms | 12 ms |
| Jobs that one slot took from each shard, when one had ten times the others' backlog | 6 from each | 6 from each |
| From a killed leader's restart until each node led one shard again | 5.0 s | 5.0 s |
| With half the shards lost, the slowest of 403 rounds of ingest, job and listing in the others | 27 ms | not run |

## Sizing

Measured, on each of three nodes that all hold every shard:

| Load | Cores busy | Live heap | Peak RSS | Data folder |
| --- | --- | --- | --- | --- |
| 1 million files, 4,000 tables, 500 jobs/s, 1,000 listings/s; one minute, all on one machine | 1.0 | 0.2 GiB | 0.6 GiB | 0.1 GiB |
| [The design tier](design-tier.md), after 10 minutes | 3.6 to 4.3 | 4.8 to 6.0 GiB | 8.2 GiB | 3.9 to 5.8 GiB |

The first row is `tamp-lab bench scale --tables 4000 --files 1000000 --big-files 100000 --slots 600 --rate 500 --listings 1000 --duration 60s`.
CPU grows far more slowly than the load, because a busier node makes larger batches.

The rest is **derived** from those runs and from the layout of the catalog. With 16-byte keys and names of a few bytes, a replica's state is about:

| For each | Bytes |
| --- | --- |
| Live file | 110, plus what its two keys have over 32 bytes, its name and its blob |
| Replaced file, until the delete delay ends | 17, plus its name |
| Job or ingest, for the verdict memory | 16 |

So with the default 10 minutes and 10 inputs, each job a second holds 120 KB. A node holds *replicas ÷ nodes* of the whole.
Give it three times its state and 1 GiB more in memory, since the log since the last snapshot is there too, and the heap [grows between collections](../heap-growth.md). Give it as much disk.
From about 1 GiB of state, set Linux's transparent huge pages to `always`; at the design tier they halved the commit p99.

| Load | State | Coordinators | Shards |
| --- | --- | --- | --- |
| 1 million files, 500 jobs/s | 0.2 GiB | 3 of 2 cores and 4 GiB | 3, the default |
| 20 million files, 20,000 jobs/s | 4.3 GiB | 3 of 8 cores and 16 GiB | 6 |
| 20 million files, 45,000 jobs/s | 7 GiB | 3 of 8 cores and 24 GiB | 12 |
| 40 million files, 85,000 jobs/s | 14 GiB | 6 of 8 cores and 24 GiB | 18 |
| 60 million files, 110,000 jobs/s | 18 GiB | 9 of 8 cores and 24 GiB | 36 |

The last three rows are half of [the curve's](#the-scaling-curve) `cycle` rates, which were measured on a small state with few listings. Add nodes in threes: each three hold the same shards.
For throughput, give each node of 8 cores three or four shards, which gave 1.4 to 1.7 times the default's rate. With two or more, a slow node can also [hand its shards over](../../docs/architecture.md).

Shards are fixed at `tamp init`, so choose them for the load to come. [Members can be added later](../moving-seats.md). One table cannot use more than one shard, whose leader works on one core.
To measure your own machines, point the lab at [a running cluster](../../internal/proof/lab/README.md).

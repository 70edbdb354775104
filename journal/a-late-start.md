# A late start

**Outcome, which stands.** The one late start of the fifth audit most likely came from a stalled disk, and not from Tamp. That is inferred, not proved.

**Problem.** In [the fifth audit](audit.md#the-fifth-audit), one job started about 90 ms past promise 9's 1 s, while the writers caught up after the faults.
No shard granted anything for half a second of that wait. The load average reached 263, and the race tests shared the disk. The history has since been lost.

**Finding.** The likeliest cause is a stall of the one disk that held all three logs, on top of starved cores. That is an inference from 96 runs, and no proof about that one.

- Only a stalled disk or a delayed sync made a start late: in 8 of 42 such runs, and in none of the other 54. In each of the 8, a node's write to its log lasted for 89% or more of the slowest start.
- Starved cores alone gave up to 726 ms. Around those starts, the longest time without any grant was 251 ms (13 runs examined), half of the audit's.
- Under a stalled disk, all shards stop together for nearly the whole wait (6 runs examined). In the audit they stopped for half of it, which fits a stall of 0.5 s plus the 0.3 to 0.7 s that starvation costs.
- A stall holds up ingests too, so it seldom catches a job that is already due unless there is a backlog. That fits one late job, during the catching up.
- With no disk fault, the simulator and a reading of the grant path found nothing in Tamp that comes near 1 s.

## The runs

These were for diagnosis, and none is left out. Each had one of three virtual machines of 8 cores to itself; their speed varied by a third over the hour.
A quiet one carries `--rate 150`, or 500 with `--fan-in 2`, with 40% of its CPU to spare. The default load saturates it while catching up. With 32 spinners that load averaged 237 to 253 jobs/s, close to the audit's 214.

Each cell has `slowest_start` in ms for seeds 548969266 (the audit's) / 2813545823 / 917085359. Bold is a violation, with its number of late jobs. A dash means that no start was clear of faults, and a dot that the seed was not run.
† marks a run that ended early, on [another fault](#damage-that-a-boot-did-not-see). The old code is be25f4f with the lab's probes from 3677e3d. The new is 2e25ae1 unless a commit is named.
Runs with faults last 40 or 60 s. Calm ones have only `fail-collector`, and last about 30 s.

| Machine | Load | Faults | Old | New |
| --- | --- | --- | --- | --- |
| Quiet | 150/s | All | 16 / 21 / – | 14 / 3† / –, and 2 / · / · with a capped disk |
| | 150/s | Calm | | 10 / · / ·, and 5 / · / · with a capped disk |
| | 150/s | Kills and damaged disks | | 3 / 10 / 50; 8f31e61: 4 / 5 / 84 |
| | 500/s, 2 inputs | All | | 6 / 27 / – |
| | 500/s, 2 inputs | All but slow disks | | c0b9074: 9 / 1† / 2; 8f31e61: · / 11 / · |
| | 500/s, 2 inputs | Calm | | 6 / · / · |
| | Default | All | 257 / 105 / 29† | 154 / 10† / –†; 8f31e61, on a slower machine: 306 / 313 / 359 |
| | Default | Calm | | 100 / 109 / 157; 8f31e61: 128 / 104 / 127 |
| 64 spinners, load average up to 112 | 150/s | All | 326 / 541 / 463 | 320 / 415 / 378 |
| | 150/s | Calm | 372 / · / · | 295 / · / · |
| | 500/s, 2 inputs | Calm | | c0b9074: 240 / · / · |
| | 500/s, 2 inputs | All but slow disks | | 8f31e61: · / · / 726 |
| 32 spinners, up to 115 | Default | All | 137† / 331 / 351 | 91† / 351 / 344 |
| Two writers that sync, flat out | 150/s | Calm | | 499 / · / · |
| Bursts of 192 MiB | 150/s | All | 17 / 35 / 24 | 8 / 2† / 38 |
| | 150/s | Calm | 394 / 19 / 389 | 12 / 684 / 13 |
| Bursts of 320 MiB | 150/s | Calm | 47 / **1,149 (1)** / 898 | 993 / 350 / **1,140 (1)** |
| Bursts of 128 MiB | Default | All | 196† / 411 / 420 | 448 / 534 / 389 |
| Bursts of 256 MiB | Default | All | **2,248 (38)** / · / **2,436 (57)** | 902 / · / 952 |
| 32 spinners, bursts of 192 MiB | Default | All | 75† / **2,399 (81)** / · | 658† / · / · |

For bursts, the disk is capped at 250 MiB/s, and another process writes and syncs that much, resting 3 s in between. At 192 MiB the lab's own syncs took up to 0.7 s.
With all faults at 150/s, few starts are clear of a fault's allowance, so those rows say little.

Ten more calm runs at 150/s (seed 2813545823) delayed every sync of every node for three spells of 3 s, unknown to the checker:

| Added to each sync | 100 ms | 200 ms | 300 ms | 400 ms | 600 ms |
| --- | --- | --- | --- | --- | --- |
| Old | 484 | 608 | 904 | **1,103 (22)** | **1,207 (5)** |
| New | 303 | 605 | 903 | 811 | **1,203 (3)** |

A job waits for the entry under way and then for its own. We guessed that the third sync was a claim that had lost to another door's, but the histories show one entry that took two syncs.
A grant must be synced before it is sent (promise 4), so Tamp cannot hide such a stall. It can only report it.

## The grant path

| Suspect | What it can cost |
| --- | --- |
| A shard is silent for 200 ms | Its slots go to other shards, and its own jobs wait for its next report, at most 50 ms after it wakes. |
| A claim loses to another door's | One entry, before the slot is free again |
| A claim or its answer is lost | 300 to 700 ms until it is resent, but only after a loss |
| Backoff after a failover | It starts again, but only for jobs that have failed three times. |
| A grant to a worker that has just frozen or died | A lease. It is [not promised](../docs/guarantees.md#what-is-not-promised), and the audit's faults had ended half a minute before. |
| An offer smaller than the work | Up to ten entries: see below. Chaos leaves a hint for each job, so it was not the audit's cause. |

Simulator seeds 6000001 to 6020000 timed 27,294 starts, and the slowest with no fault to allow for took 163 ms. With no faults and three times the slots they timed 82,794, and it took 192 ms.

### A fault found on the way

One hint stands for a whole stretch, so its offer began at one job and tripled with each entry. The simulator never had enough slots to show it. For 500 jobs in one cell, 600 idle slots behind one door and three seeds, the last start took:

| Syncs of up to | 1 ms | 4 ms | 25 ms | 100 ms |
| --- | --- | --- | --- | --- |
| Before, ms | 28 to 63 | 44 to 78 | 337 to 415 | **1,040 to 1,086** |
| c0b9074, ms | 1 to 2 | 3 to 7 | 11 to 19 | 96 to 114 |

No throttling was reported, so that broke promise 9. An offer now counts the jobs in the next stretch or, if its end is out of sight, in the table's backlog, up to 512.
A hint for each job would be exact, but every follower would pay for it. `TestABackfillOfOneCellStartsOnTimeOnSlowDisks` fails without the change.

## Is the report of a slow log honest?

Since bb77e23 a leader reports throttling once an entry has waited 450 ms. Of two entries that together pass 1 s, one waited that long.

- **It excuses nothing.** The checker allows only for injected faults and for refused polls, and this refuses none. The new code's late starts above were reported as throttling, and were still violations.
- **It was silent at 500 jobs/s on healthy disks**, in all 13 runs that slowed no disk, two of them with 64 spinners. In the other runs without a competing writer or an added delay, every report but one followed `slow-all-disks`.
- **That one was false.** Under 64 spinners, a leader lost both followers while an entry was already waiting, and reached 450 ms before it resigned. Since 81881b7 it reports only while a majority replies.
  The simulator showed the false report in 4 of 40 cuts before, and in none after. No chaos run here has that commit.
- A majority that still replies, but is catching up or too starved to run its loops, would be reported too. No run showed that.

## Damage that a boot did not see

Of the 53 runs that damaged a disk before 8f31e61, 11 failed, old and new alike, because the node stopped soon after its boot. A boot read only the log's live entries, so damage among dropped ones
was first met when Pebble rewrote their table, and any such error stops the node. A boot now has Pebble read every table (`CheckLevels`), and the shard is set aside and recovers from its peers.

That adds 45 ms for 300 MB of 100 kB entries, and 170 ms for entries of 1 kB, from the page cache. A lone replica now refuses to boot on such damage, which it might have outlived.
`TestDamageAmongDroppedEntriesIsFoundAtBoot` fails without the change. None of 8 later runs failed, but three of those had only kills and damage, which the earlier code passed too.

## What cannot be known

- Whether the disk stalled in that second. The probes came later, and a seed fixes the faults but not the timing. The audit's seed gave late starts here only under a stalled disk, and not at the same moment.
- Whether starvation alone did it. It came within 274 ms of the bound here, and the audit's neighbours were real programs, not spinners.
- Whether Tamp has a rare stall of its own that these runs never met. If one comes, [the probes](../internal/proof/chaos/README.md#who-was-held-up) will say who waited for what.

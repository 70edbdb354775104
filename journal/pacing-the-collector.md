# Pacing the collector

**Decision, which stands.** The collector bounds its requests in flight, not its rate, so it slows as the store does.

At 500 jobs/s, 5,000 files a second become garbage. The collector has to keep up with that without taking the store from the
workers, and has to find orphans quickly without listing a million objects again and again.

Every figure here is one run on 16 cores of a 32-core machine that other work was overloading (load average 50 to 180), against
`tamp store` on one shared disk. Trust the shapes more than the numbers.

## Deleting: a bound on requests in flight, not a rate

Our first thought was a duty cycle: rest as long as each round took. The store's own limit ruled that out. It unlinks about as many
files a second as the burst makes, so resting half the time would have left half the garbage for afterwards.

| Delete requests in flight (`BenchmarkDeleteFromARealStore`, 16,000 objects) | 1 | 4 | 16 | 64 |
| --- | --- | --- | --- | --- |
| Files/s | 2,728 | 5,673 | 6,750 | 5,608 |

Four gets most of what there is, so we took it. A fixed rate would be wrong for every other store, and needs a setting. A bound
slows by itself when the store does. The duty cycle is kept for listing, which is never urgent.

In a burst of 10,000 jobs, 98,620 files were left at the end and took 46 s to go, which is 2,100 a second. We guessed that the cause was the
round's shape: it checks outputs, then deletes, then logs, and nothing overlaps. Timing the phases in a quieter burst of 8,000 jobs showed
otherwise. A round of 8,000 files spent 50 to 160 ms checking and 1.1 to 1.8 s deleting and logging, and the store was exact 9 s after the burst.
The first run had shared its cores with a load of about 150. So we did not build the pipeline: it could gain a tenth at most.

Without a store, at 20,000 jobs/s of 8 inputs and a 2 s delay, garbage stayed level at 410,000 to 480,000 files, which is under 3 s of it.
That held for 4,000 skewed tables and for 100,000 even ones.

## Garbage that waits for a link

A busy shard's garbage waited up to 5 s for a link, and then went all at once. The shard now asks for one when 300 removals wait.
`burst --tables 1 --jobs 12000 --delete-delay 1s` ran on the model of S3, with ranges that split in 0.2 s, on four cores. There were three alternating runs, and other work shared the third's cores.

| | Files left at the last commit | Seconds until they were gone | Jobs/s until then |
| --- | --- | --- | --- |
| Before | 34,340; 46,090; 17,200 | 4.5; 7.1; 3.0 | 382; 312; 285 |
| An early link (chosen) | 21,350; 20,420; 16,800 | 2.5; 2.7; 2.5 | 339; 351; 296 |
| And 256 checks and 8 deletes in flight | 12,180; 12,140; 10,940 | 2.2; 2.5; 2.2 | 358; 350; 161 |

So garbage goes sooner, but no gain in jobs/s shows, since those cores are the limit. The last row was left out until a larger machine shows that it does not crowd out writers.
Before, the last garbage went at 5,700 to 8,800 files a second, wait included, and 1,000 jobs/s make 10,000. So a round's checks and deletes, which do not overlap, may be the next limit on one table.

## A file that will not go

The log of garbage is trimmed from the front, so one object that the store refuses to delete would block its table for ever. Skipping it
silently would leak it. We reuse the state made for missing outputs: the record is held, counted and retried. That must not happen in an outage, when
everything fails, so a round in which nothing was deleted changes nothing and backs off. That rule alone lets one unwritable table fill every
round and look like an outage, so each table gets a share of a round.

## Orphans

| Option | Cost | Time to go |
| --- | --- | --- |
| List everything on a fixed timer | 1,000 requests a pass at a million files, idle or not | The timer |
| List each closed token's prefix | One request a token; a store on a file system reads the whole folder for each | At once, but later uploads are never found |
| List tables with a lease that closed uncommitted, and everything now and then | Follows the failures; two requests an hour for a small idle cluster | A second for a dead worker's files; the rest waits for the full sweep |

We built only the last. The hint is kept by every replica as it applies, so it survives a failover, and it is no part of the state: losing it costs
time only. The full sweep rests ten times as long as it worked, so one rule fits a test cluster and a large one.

## What we got wrong

- A report names garbage records by number. After an override the numbers are issued again, so a report delayed in a door could have dropped
  records that were still waiting, and the sweep would then have deleted their files before the delay or under a pin. We found this by reading,
  not by a test. Reports now carry the incarnation.
- We first judged multipart uploads as orphans. An upload that was abandoned, tried again and committed has a live path, and would have stayed as long as the
  file. Uploads now go when their token is closed.
- We planted six faults to see whether the tests would notice: no output check, failed deletes ignored, open leases ignored, pins ignored,
  no backoff, and the incarnation ignored. The last passed. The test with a second cluster could not reach that rule, because the sweep lists only its own folder. It
  now has a test of its own.

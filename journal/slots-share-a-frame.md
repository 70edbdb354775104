# Slots that one response woke share the next frame

**Decision, which stands.** A client sends once every slot that the last response woke has run, so their calls share a frame with no timer.

## The problem

A client has ten slots and one stream. One response grants several jobs, each slot wakes, and a metadata-only
merge is done in about a microsecond. The first slot to finish wakes the sender, which on a free core runs before
the second slot has. `go test ./worker -bench Job` (60 clients of 10 slots, against a node in another process that
answers at once) showed 1.03 jobs in a frame: "send whatever is waiting" batched nothing. A timer would fix that
and add its delay to every real commit.

## Options

1. **Send at once.**
2. **Yield once** (`runtime.Gosched`) before taking the queue. In `412f9eb`; removed in `924a659`.
3. **Count.** Each goroutine that is handed an answer adds one, and takes it off when it runs. Whoever reaches
   zero wakes the sender. A slot does so before its merge, so a long merge holds nobody up. At 128 queued calls
   the sender is woken regardless.

The workers' CPU for a job of 8 inputs, `GOMAXPROCS=4`, AMD EPYC. First on a busy machine, two runs each:

| | Jobs a frame | µs, `GOGC=100` | µs, `GOGC=400` |
| --- | --- | --- | --- |
| At once | 1.0 | 45, 48 | 29, 29 |
| Yield | 4.0 to 4.2 | 38, 39 | 23, 25 |
| Count | 7.5 to 9.2 | 37, 37 | 22, 23 |

Then on an idle one, medians and ranges of four alternating runs:

| | Yield | Count |
| --- | --- | --- |
| Jobs/s alone, `GOGC=100` | 138,000 (131 to 143) | 142,000 (130 to 169) |
| Jobs/s alone, `GOGC=400` | 237,000 (232 to 258) | 264,000 (255 to 277) |
| `tamp-lab bench commit --jobs 400000`, 16 cores: jobs/s | 32,900 (30.6 to 34.5) | 34,600 (33.8 to 36.4) |
| The coordinators' µs a job there | 123 (117 to 129) | 114 (109 to 116) |

## Choice

Count. It gains little in the client, but the doors read half the frames, and the coordinators spent 7% less.
It is about fifteen lines, and it does not depend on where the scheduler puts a goroutine that yields.

## Wrong guesses, and what is left

- I expected one yield to let all the woken slots run. It goes to the global queue, where an idle core takes it at once.
- I expected the client's own bookkeeping to matter, and planned to reuse each slot's context between jobs. In the
  profile, allocation and garbage collection came first, and 68% of the 5.3 KB allocated for a job is the decoded
  response. The lease and its context are 4%. So each job has its own context, and a lost lease cannot cancel the next job.
- The aim was 150,000 jobs/s on 4 cores. With Go's default `GOGC` it is missed by 5%, because a heap this small is
  collected all the time. A library should not set that; the lab does. Grants that stay packed until a merger
  reads them would remove most of the allocation, at the price of a second form of `Job` in the API. Not tried.
- The first comparison on the real cluster ran at a load average of up to 158, and gave 11,500 to 28,100 jobs/s
  in no order. It is not evidence.

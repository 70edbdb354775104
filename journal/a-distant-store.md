# A distant store for the lab

**Decision (stands).** The lab has its own S3 store in memory, with a model of a cloud's latency, bandwidth and limits. The model was fixed before any tuning against it.

## The problem

Every figure of real files was measured on `tamp store`, which answers in under a millisecond and refuses nothing. A throwaway probe with S3's documented limits gave
158 jobs/s for one table, where `tamp store` gives over 1,000. Work on that gap needs a store that every run can repeat.

| Option | Why not |
| --- | --- |
| A proxy that delays `tamp store` | It writes no S3 code twice. But a backfill of 20 MB files makes tens of gigabytes a second, which only copies that share their bytes can stand in for, and the store's own CPU was already the largest share of a run. |
| MinIO behind that proxy | The same, and one more program to install. |
| A store in memory, for only the requests that Tamp's client makes | Chosen. It is about 600 lines. |

## What is assumed

- AWS documents the two rates, and that it adds capacity gradually under load. It does not say how. The model's split at the median of recent keys is a guess. It has the property that matters: keys that only rise gain nothing.
- That each key of a batch delete counts as a write is what other clients' authors report. The batch is admitted on credit, which is the worse case for other writers.
- Whether a refused request is charged to the allowance is unknown. Here it is not.

## A first check

`burst --jobs 3000 --tables 1 --worker-processes 10 --store distant`, one run on a busy machine: 151 jobs/s, and 137 until the garbage was gone. The roofline is 167:
3,500 writes over 11 PUTs and 10 deleted keys. The bill was $0.18, or $6.65 for a million files retired, of which writers paid 84%.

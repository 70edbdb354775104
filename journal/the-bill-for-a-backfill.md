# The bill for a backfill

## The problem

A job of ten 20 MB files cost $0.00029 in requests, and at most $0.00006 in CPU. Each file took two parts, a start, a completion and a look-up.

## The limit

At S3's prices a write costs 12.5 reads. A job needs a PUT for each of its ten inputs and two outputs, and a GET for each: $0.000065.

## What changed

`tamp-lab bench backfill --jobs 1500 --seed 71 --listings 20` ran once on each side. The store is the model of S3, and writers and workers are stand-ins that repeat the real client's requests.

| | Writers | Workers | Coordinators | All, for each job |
| --- | --- | --- | --- | --- |
| Parts of 16 MiB (d11e688a) | $0.306 | $0.127 | $0.0035 | $0.00029 |
| **One PUT up to 32 MiB, and equal parts of up to 32 MiB** | $0.075 | $0.089 | $0.0040 | **$0.00011** |

The writers' gain is all from the one PUT, and the workers' from the larger parts. That is 39% of the bill, and 1.7 times the limit. The median ingest took 283 ms in place of 350, since it waits for one answer and not four.
A body is sent from where it lies, so larger parts need no memory. One that can only be read in order needs up to 32 MiB, where it needed 24.

With real bytes and real workers (`bench metrics --arrival live --cells 10 --deep-cells 0 --tables 7 --seed 71`), writers' and workers' requests fell from $0.00110 to $0.00082. Nine in ten of those files were under 16 MiB already, and one PUT for each is 61% of what is left.

Python's files of 10 to 32 MiB took at least three writes through pyarrow, and take one through botocore.

## What is left

- **Outputs** of 134 and 48 MB take ten writes, where two would do. But one connection to S3 carries about 90 MB/s, so the larger would take 1.5 s in place of 0.3, in a job of 1.75 s. Parts of 16 MiB took 0.19 s. These times are by arithmetic, since stand-ins do not wait for their uploads.
- **Coordinators** made 236 PUTs for 1,500 jobs, and 201 for ten, so nearly all are of the cluster's start. Their listings are the looks that guard deleting and the store lease. They are 2% of this bill, and were left alone.
- **Python** looks each upload up, for 8% of a PUT's price, because pyarrow does not show the answer's checksum. Its files of over 32 MiB still go in pyarrow's parts of 10 MiB.

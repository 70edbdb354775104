# Python's uploads, and opening wide files

**Decision.** Python signs its writes itself, and sends them over botocore's connections with botocore's keys. A file of over 32 MiB goes in parts again. Regular expressions read the usual page headers and column chunks of another writer's file.

## The problem

Two fixes after the sixth release cost more than was thought. One [sent every upload through a botocore client](bugs/python-repeated-an-upload-under-its-name.md). The other [hides another writer's statistics](bugs/python-believed-a-false-count-of-nulls.md) and [counts the values in its pages](bugs/python-stopped-at-an-empty-page.md). Both guarantees had to stay.

## Uploads

These are seconds against `tamp store`, on six cores of a busy machine. The range is of three runs. The first and the last row alternated, and so did the first three in an earlier round. Each upload includes the look at its size.

| | 100 of 2 KB, in turn | 1,000 of 2 KB, from 24 threads | 20 of 2 MiB | 3 of 20 MiB | One of 128 MiB | The first of a process |
| --- | --- | --- | --- | --- | --- | --- |
| The sixth release, through pyarrow | 0.49 to 0.75 | 0.85 to 1.05 | 0.29 to 0.35 | 0.63 to 0.66 | 0.26 to 0.36 | 0.01 to 0.04 |
| A botocore client, 219536b0 | **4.9 to 5.2** | 2.8 to 3.4 | 0.37 to 0.51 | 0.40 to 0.48 | 0.84 to 0.89 | 0.14 to 0.17 |
| botocore's signer and connections, `TCP_NODELAY`, and parts | 0.39 to 0.51 | 1.44 to 1.59 | 0.35 to 0.40 | 0.41 to 0.45 | 0.33 to 0.37 | 0.04 to 0.08 |
| **The same with our own signer** | 0.39 to 0.50 | 1.06 to 1.45 | 0.37 to 0.40 | 0.41 to 0.44 | 0.32 to 0.36 | 0.05 to 0.08 |

- **The worst cost had not been seen,** since only many threads had been timed: [each small upload waited 40 ms](bugs/each-small-python-upload-waited-40-ms.md).
- **The client** took 1.2 ms of CPU for each request, and its signer 0.3 ms more than ours.
- **Parts** let eight threads compute the MD5 and send, and the store hash in parallel too. One lost answer ends an upload in parts, so the repeat, under another name, takes one request.

Two cases are still slower than the sixth release. From 24 threads Python uses less CPU than pyarrow did, but holds the GIL for most of it, chiefly in `urllib3` and the standard library's parser of headers. A file of 2 MiB takes 4 ms more, for its MD5, which is the one checksum that every server checks. An HTTP client of our own was not tried.

## A wide imported file

The file has 501 columns and 50 row groups, so 25,050 chunks and 50,100 pages. These are CPU seconds, from single runs on a busy machine.

| | Opening it | A read by key, from a new snapshot |
| --- | --- | --- |
| The sixth release, which believed pyarrow's files | 0.09 | 0.18 to 0.19 |
| Reading each field in Python | 0.85 to 1.0 | 1.1 |
| **Regular expressions for the usual forms** | 0.2 to 0.3 | 0.46 to 0.48 |

A match takes about 1 µs, where Python took 10 to 15 µs for the same fields. Whatever does not match takes the old way, and a test with spoiled bytes holds the two to the same result. Everything after a chunk's statistics is now hidden with them: it is all hints, and one pattern then serves.

**That is not the sixth release's speed.** What is left is the check itself, at about 3 µs for each page, and it ends once a merge has rewritten the file. Options that were not built:

| Option | Why not |
| --- | --- |
| Change `created_by`, so that pyarrow ignores the statistics | It does so only for some types |
| Remember the result for each file | It helps only later snapshots of one process, and needs a bound on memory |
| Check only the columns that are read | The mended footer must exist before pyarrow chooses them |

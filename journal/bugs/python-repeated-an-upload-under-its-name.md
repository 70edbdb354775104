# Python repeated an upload under its name

**Found by** a model that tested the unchanged programs.

**How it showed.** With `AWS_REQUEST_CHECKSUM_CALCULATION=when_required`, which an error message advised, a used connection stalled and was closed. The PUT was sent again under its name, and committed. On 16-drive MinIO, the late first request then destroyed 8 of 195 such files.

**Cause.** pyarrow's libcurl sends a request again if a used connection gives no byte and the body can be rewound. Only checksum trailers had prevented that, and no setting does.

**Fix.** pyarrow no longer uploads. Every upload goes through one client of botocore's, which tries once, or through a program's s3fs. That also removed the search for a store that refuses trailers, and the choice of library by size.

**Cost.** Measured on four cores against `tamp store`: the first upload of a process takes 0.2 s more, to load botocore. 1,000 uploads of 2 KB from 24 threads take 3.5 s, where they took 1.1 to 1.4 s. A file of 128 MiB takes 0.8 s, where it took 0.25 s, since it now goes in one request with an MD5. Most of that [was won back](../python-uploads-and-wide-files.md).

**Test.** `test_no_key_is_written_again_when_a_used_connection_closes`.

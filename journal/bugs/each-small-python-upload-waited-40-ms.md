# Each small upload from Python waited 40 ms

**Found by** a model that timed uploads one after another. No release had it.

**How it showed.** 1,000 uploads of 2 KB to `tamp store` took 50 s, where the sixth release took 3.5 s.

**Cause.** Uploads use a pool of connections of their own, for pyarrow's trust and proxy. botocore's client turns on `TCP_NODELAY`, but a pool that is made by hand lacks it. The body then waited for the acknowledgement of the headers, which the store's system delays.

**Fix.** The pool sets that option. [More was changed](../python-uploads-and-wide-files.md) for the other costs of uploads.

**Cost.** None.

**Test.** `test_a_small_body_does_not_wait_for_its_headers_to_be_acknowledged`.

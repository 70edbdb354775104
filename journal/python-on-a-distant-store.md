# Python on a distant store

**Problem.** A scan made five requests for each file of 2 KB: a HEAD and a GET to check it, and then through the relay another HEAD, the footer and the rows.
And pyarrow gave up after five tries, where Go waits out throttling for two minutes.

## Small files

The check has fetched a file of up to 1 MiB whole, so a dataset now keeps those bytes, smallest files first, up to 64 MiB. It also opens 24 files at once, not 16.

| 200 files of 1.8 KB, 30 ms a request; three alternating runs on a busy machine | Requests | Seconds |
| --- | --- | --- |
| Before | 1,000 | 4.4 to 4.7 |
| After | 400 | 0.7 to 0.8 |
| `tamp scan` | 200 to 205 | 0.3 to 0.4 |

The roofline of two requests, 24 at once, is 0.5 s. With 16 it would be 0.75, so keeping gives nearly all of the gain. A table of small files no longer starts the relay.

| Tried or weighed | Outcome |
| --- | --- |
| Give pyarrow the size, by `make_fragment(file_size=)`, to spare the HEAD | Tried. A fragment's `open()` asks anyway: only a scan uses the size. |
| Fetch with botocore, in one request | Not built. It would be a second way to read, with its own way of finding keys, and cannot serve a program's own filesystem. |
| Keep the bytes in the relay | Not built. It forgets the oldest first, and a scan begins with those. |

Rows in memory found an old crash: pyarrow dereferences a dataset's filesystem, which a union lacked if its first fragment was a buffer.

## Retries

pyarrow's strategies cannot tell throttling from other errors. So the package's own clients try once, and one function repeats by Go's rules, from the code in pyarrow's message.
One table of refusals tests both languages. Python does not pace or hedge. pyarrow loses an error's code if its text is longer than the range that was asked for, and that counts as a server's error.

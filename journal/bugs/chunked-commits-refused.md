# Small commits were refused with 429 if they came in chunks

**Found** by a model, with 32 HTTP writers of one credential that sent no `Content-Length`. The last release took them all.

**Cause.** [The bound on requests](requests-decoded-before-the-check.md) counted such a body as the largest, 16 MiB, so 4 were read at once and only 8 could wait.

**Fix.** It gets room for 256 KiB first, from a budget of its own, and for 16 MiB only if it is longer. While it waits it counts with the bytes that have come.

**Test.** `TestBodiesInChunksAreNotRefusedForASizeThatTheyLack`.

**Cost.** Bodies in chunks may take up to 128 MiB more of a node's memory.

# A long filter looked like an outage

**Found** by a model, in a test of the real programs.

**How it showed.** With 2,000 UUIDs in `where`, Python tried every node for its whole timeout.

**Cause.** The filter went in the URL, and a node takes 64 KiB of headers.

**Fix.** `ListFiles` has a second route, a `POST`, which Python uses for a query of over 7,000 bytes.

**Cost.** Such a filter needs one node of this release.

**Test.** `test_a_long_filter_is_listed`.

# Entries that overlap

**Problem.** A leader cut an entry only when the last had committed. Of the 3.3 ms from one cut to the next in `commit`, the followers' write was 1.5. The rest was
planning, two network hops and waits for a core. At 500 jobs/s, a result that came just after an ingest's entry waited for all of that entry and then its own.

# A deletion took rows that its author had not named

**Found** by a model, in a test of the real programs. `!=` with a UUID deleted every row of 16 plain bytes, `level < 'warn'` on an Enum deleted errors, and a `time64[ns]` scalar deleted its neighbour.

**Cause.** Bytes were compared with whatever text came, categories by their texts, and Python had two encoders, of which one cut nanoseconds.

**Fix.** The cluster reads a UUID's text as 16 bytes for a column of that width, and refuses it for bytes of any length. It refuses a value of another width, a number that would round to 0, and text for a marked number. A comparison or a range of keys is refused where the categories' order and their texts' order choose different rows.
Python's keys and predicates both go through `_literals.py`. Reading it for the same kind of fault found a float above 2^53, a series of times, a duration against a timestamp, and a key with no zone.

*Not chosen:* to compare by the categories' order. DuckDB sees them as text, and the same predicate prunes its files, so it would lose rows.

**Cost.** Some filters that gave an answer are refused, with the cure.

**Test.** `python/tests/test_literals.py`.

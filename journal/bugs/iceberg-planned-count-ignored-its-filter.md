# A planned count ignored its filter

**Found** by a model, in a test of the real programs.

**How it showed.** With planning by the catalog, pyiceberg's `scan(filter).count()` gave 1,000 where 10 rows matched.

**Cause.** A task had no `residual-filter`. The field is optional, but pyiceberg then takes every row to match.

**Fix.** Each task repeats the scan's filter.

**Cost.** A plan grows by the filter's length for each file.

**Test.** `TestEachTaskOfAPlanRepeatsItsFilter`.

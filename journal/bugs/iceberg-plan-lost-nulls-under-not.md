# A plan for NOT (x < 10) left out nulls and NaNs

**Found** by a model, from Iceberg's specification of expressions. No engine was shown to lose rows.

**Cause.** The catalog turned the filter into `x >= 10`, as SQL would. Iceberg's logic has only two values: `x < 10` is false of a null and of a NaN, so its negation is true of both.

**Fix.** A negated comparison also passes nulls. On a column of floats it chooses every file, since Tamp's predicates have no test for NaN.

**Cost.** Such a filter on floats prunes no file.

**Test.** `TestAFilterNeverChoosesFewerRowsThanItShould`.

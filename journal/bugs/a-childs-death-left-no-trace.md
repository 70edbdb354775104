# A child's death left no trace

**Found** by a model. [Three processes were found dead](the-last-checks.md#left-untraced) on an overloaded machine, and the reports had only the ends of their logs.

**Cause.** Chaos and the benchmarks did not print the exit status, and a child whose parent's pipe closed exited in silence. The cause of those deaths is still unknown.

**Fix.** Every such report has the status or the signal, and that exit says why.

**Test.** `TestTheEndOfAChildIsToldWithItsSignal`.

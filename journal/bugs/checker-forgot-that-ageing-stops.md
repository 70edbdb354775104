# The checker forgot that runs do not age while their shard is down

**Found** by a model, in 6 of 25,000 fresh seeds of the simulator, each a "late job start".

**Cause.** An outage put off a cell's quiet time or its purge, as the manual says it does. The checker took the wait for over, and timed the job from a later change to the cell, after the outage. So the outage excused nothing. Timing purges made it more frequent.

**Fix.** A wait that seems to have ended before the last change is lengthened by the outages and failovers within it, and by no more. With only the checker changed, the same six runs pass.

**Test.** `TestAnExcuseCoversOnlyWhatItExplains`, "the quiet time stands still for an outage, and no longer".

**It then hung.** `--safety-only` records an outage that never ends, and the checker put the wait off by one step after another. A model found it when a run of chaos never got its verdict. Such a wait now ends at no time; the same test has the case.

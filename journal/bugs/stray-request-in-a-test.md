# A fake store judged a request that was not its test's

**Found** by a model, in one run of CI: `TestBodiesKeepTheirMD5UnlessTheServerChecksCRC32C` saw a request with no MD5.

**Cause.** Inferred, not shown. By reading, each of that test's own requests has one, and clients in other packages go on dialling the ports of nodes that were killed.

**Fix.** The fake refuses unsigned requests before its test sees them. The client signs all of its own.

**Test.** None of its own: the race is with other processes.

# A test's store lost its port to another test

**Found** by a model, in a run of CI on a busy machine: "address already in use".

**Cause.** The store picks a free port by binding and closing it, since versitygw takes no listener. Anything could take the port in between.

**Fix.** On `127.0.0.1` it now holds the port as [local clusters do](../local-cluster-ports.md).

**Test.** None of its own: the race is with other processes.

# A forked process crashed or hung at its exit (partly open)

**Found** by a model, in a test of the real programs. Parent and child had both read, and the child called `sys.exit()`. The last release hangs too.

**Cause.** As the AWS SDK shuts down, it joins threads that only the parent has.

**Fix.** A process that was forked after the store was in use does not shut the SDK down. Once Python has ended, it flushes C's streams and calls `_exit` with its status.

**Cost.** Such a process runs no exit handlers of C libraries.

**Test.** `test_a_forked_process_that_has_read_exits`.

**What did not work.** Leaving out only pyarrow's handler: a static destructor joins the same threads.

**Without glibc.** Other C libraries tell no handler the status. There the fork has `sys.monitoring` report how its outermost frame ends. `test_a_fork_exits_without_glibc` hides `on_exit` to show it. It has not run on macOS or musl.

Python 3.11 lacks `sys.monitoring`, so there the fork traces that frame, unless a debugger already does. That slows its calls (`test_a_fork_of_python_3_11_exits_without_glibc`).

**Still open.** An embedded or interactive Python's status does not follow from that frame (`test_a_fork_of_an_embedded_python_exits_without_glibc`).

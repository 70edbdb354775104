# A process never ended while a daemon thread kept reading

**Found** by a model, in a test of the real programs. The last release ended at once.

**Cause.** At exit the package waited for a pause in pyarrow's calls to Python, and a thread that tried again left none.

**Fix.** With [the relay](python-polars-hangs-on-a-stream.md) there are no such calls, and no wait.

**Cost.** The relay's.

**Test.** `test_a_process_ends_though_a_daemon_thread_goes_on_reading`.

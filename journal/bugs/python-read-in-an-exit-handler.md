# A read in an exit handler called a sound file corrupt

**Found** by a model, in a test of the real programs. It took a handler that was registered before `tamp` was imported.

**Cause.** The package ends its reads at exit, since pyarrow's threads would hang the process. Handlers run in reverse order, so that came first.

**Fix.** Reads are ended when Python frees its handlers, which is after it has called them all.

**Cost.** pyarrow's own handler, which shuts its S3 client, is moved to just after that.

**Test.** `test_an_exit_handler_reads_whenever_it_was_registered`.

**What did not work.** With pyarrow's handler left in its place, the read failed with "S3 subsystem is finalized".

# Past 1,000 unfinished uploads, none was ever aborted

**Found** by a model, in a test of the real programs. Every sweep logged "Invalid uploadId marker".

**Cause.** versitygw refuses the markers that it gave itself.

**Fix.** The backend cuts versitygw's whole list into pages.

**Test.** `TestUploadsAreListedPageByPage`.

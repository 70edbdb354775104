# A test of exports held the wrong link

Found by CI, under the race detector, and traced by a model from its log.

**How it showed.** `TestAnExportThatListsALaterVersionThanItMarkedSettlesThatToo` failed once: the export timed out while marking, and not while settling its listing.

**Cause.** The test took the first link that arrived after `tamp table show` had the mark for the mark's link. On a slow machine that can be the link of the pause before it. The store then refused the mark itself, and the export was right to say so.

**Fix.** The test reads each link's entries. What it demands of the export, and its timeout, are unchanged.

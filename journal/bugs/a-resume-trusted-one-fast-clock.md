# A resume of retention trusted one fast clock

**Found by** a model that set one machine's clock 40 days ahead, in a cluster of three real processes.

**How it showed.** On that machine a table with a retention of 30 days looked stalled. `tamp resume --retention` there dropped all of its rows, none over 10 days old.

**Cause.** The leader's own steps wait for most members' clocks. But a caller's cutoff was compared only with the clock of the node that it asked, which may be the caller's own.

**Fix.** A caller's cutoff that drops more is held to the same confirmed time, with the 10 minutes that it always had.

**Cost.** Setting retention asks the members for their time, at most every 30 s. A lone member whose store's clock is over 10 minutes slow, or that has not reached its store since it started, refuses it.

**Test.** `TestACutoffThatOnlyTheCallersNodeAgreesWithIsRefused`.

# A restore finished an upgrade unasked

**Found by** a model, which restored a cluster between the steps of an upgrade. The new cluster was at the newest level, and nothing had said so. The last release then refused its folders, and every restore from that store, even of its own backup. So an operator who restored because the new release misbehaved could never leave it.

**Cause.** A restore's genesis had the highest level that the empty nodes knew.

**Fix.** The plan of a restore gives the history's level, and [the genesis takes that](../../client/init.go). Status then asks for `tamp upgrade finish`, as it did before the loss.

**Left.** A history below level 5 still rises to level 5, without which a restore would not wait out the old cluster's store lease. The steps of that upgrade now say so. A clone still starts at the newest level.

**Test.** `TestEachReleasesChainRestores`.

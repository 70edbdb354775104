# A mended replica kept its damaged trail

**Found by** a model, by reading. A test on real nodes then showed it.

**How it showed.** In a long outage of the store, a replica lost its snapshot and [its trail](a-short-disk-or-a-copy-lost-the-unshipped-log.md), and was mended from another. It then looked sound, but could not have been rebuilt. After the same on each member in turn, damage to every catalog would have lost the commits since the outage began.

**Cause.** A replica whose log led to the copy went on from its own trail, without reading it.

**Fix.** It reads that trail first, and keeps it if it is sound and starts at a link. Otherwise it takes the donor's too, and keeps the longer. Both end at the same entry.

**Options.** Always taking the donor's would let a donor with a short trail replace a whole one.

**Cost.** Such a mend reads the trail once, and may copy it.

**Limits.** Nothing reads a trail beside a sound catalog, so its damage shows only at a copy or a rebuild. A rebuild needs one replica whose trail is whole.

**Tests.** `TestACopyMendsTheTrailToo`, `TestAMendedReplicaKeepsATrailThatIsLongerThanTheDonors`.

# A longer `--iceberg-keep` lost a load's manifests

**Found** by a model, in a test of the real programs.

**How it showed.** After the time was raised from 20 s to an hour, a new load's scan failed 34 s later.

**Cause.** The load shared manifests in the folder of the earlier, shorter edition.

**Fix.** A load shares nothing with an edition of a shorter time, and begins again if the time has grown since its edition was granted.

**Cost.** All manifests are written again once after a raise.

**Test.** `TestALoadSharesNoManifestOfAShorterEdition`.

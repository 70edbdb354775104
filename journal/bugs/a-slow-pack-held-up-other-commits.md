# A slow pack held up the commits of other packs

**Found by** a model, with a store that held back a large table's uploads. A small table of the same shard had its file stored at once, and did not commit until the others were.

**Cause.** A flush uploaded all of its packs, and only then sent any commit.

**Fix.** The packer reports each commit's files as soon as their own packs are stored. Commits that share one pack still go together.

**Test.** `TestASlowPackHoldsUpNoCommitOfAnother`.

**Cost.** A flush sends one batch of commits for each pack, and not one in all.

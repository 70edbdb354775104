# An override raced a member that was still starting

**Found** by a model, when `secure.txtar` failed on a loaded machine. The script overrides as soon as status says that n1 waits only for n3.

**Cause**, from reading. A member loads its shards one by one, and status names only whom the loaded ones wait for. So a later shard may have yet to hear from n2, and refuses the override. An operator can meet the same refusal.
Eight copies of the script on three cores, under the race detector, did not show it: they failed earlier, at `tamp init`.

**Fix.** An override gives each shard up to 10 s to hear from enough disks. So a refusal for too few disks now takes that long. The script is unchanged.

**Test.** `TestAnOverrideWaitsForAMemberThatIsStillStarting`.

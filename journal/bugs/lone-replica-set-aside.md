# The only replica was set aside for a damaged member file

**Found by** a model, damaging the folders of real processes.

**How it showed.** An added member with one replica, `--join` and one flipped bit in `member` renamed its sound log to `log.corrupt`, which the manual said could be deleted.

**Cause.** Two addresses in `--join` were taken for proof of other replicas.

**Fix.** A node that would join as the only holder of a shard changes nothing. It exits if its folder is damaged, and goes on waiting if that is empty, since the disk may only be unmounted.
`tamp node add` no longer replaces a damaged folder either. It costs nothing.

**Test.** `TestALoneReplicaIsNotSetAsideForADamagedMemberFile`.

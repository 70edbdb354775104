# A refused deletion deleted its rows

**Problem.** A cluster that runs on copied data folders saves nothing to the store. Asked to delete rows, it logged the deletion, then failed to save it, and answered with a refusal.
A refusal means that nothing has changed, but the rows went.

**Cause.** `Service.promise` follows a change that must be in the store before it is acknowledged. It turned "this shard cannot save" into a refusal, after the change had applied.

**Fix.** There are two parts.

- From level 5 the catalog refuses a deletion, a change of an export's mark and an Iceberg edition before they apply, if the shard cannot save.
- A call that fails after it has changed something never answers with a refusal. Clients then say that the outcome is unknown. That covers a shard that loses its store between the two steps, and level 4.

A revocation and the cancelling of a deletion had the same fault. They still apply, since they prevent harm even if they hold only in this cluster, and now get the second answer.
So does a change of downsampling below level 4 whose own undoing fails, and a `tamp upgrade finish` that only some members have stored.

**The option that lost.** The door could check the phase first, with no new level. But it would need a read of the shard on each such call, and a gap would remain between the read and the entry.

**Cost.** One switch on the command's type, for commands other than results and grants.

**Test.** `TestWhatAClusterOnCopiedDisksRefusesChangesNothing`.

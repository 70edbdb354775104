# One flipped bit undid the local store's last writes

**Found by** a model, which flipped a bit of the last object after a clean stop. Up to 39 acknowledged writes were undone, with no message.

**Cause.** A bad last frame was always taken for one that a crash had torn, although the census showed that it had been synced.

**Fix.** Below the census's size, a frame with a rotten object is served as any other is, and a bad head is logged as damage.
The sixth release's census counted a torn tail too, so trusting that would have served a write that was never acknowledged. The census now counts only whole frames, and has a mark that says so.

**Tests.** `TestDamageInALastFrameThatWasSyncedUndoesNothingInSilence` and `TestATornFrameIsNotTakenForSyncedAtALaterStart`.

## Two more, from reading the same code

- After a failed sync and a restart, the last frame was served from the kernel's cache, which no later sync saves. A start now writes that frame again. The test is `TestAStartAfterAFailedSyncServesOnlyWhatTheDiskHas`.
- Each start began the hour of a deleted object's bytes anew, so hourly restarts kept them for ever. A start now counts from when the object was written. That can rewrite each segment once, up to an hour early. The test is `TestRestartsDoNotKeepADeletedObjectsBytes`.

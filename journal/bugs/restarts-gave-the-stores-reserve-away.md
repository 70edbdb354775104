# Restarts gave the store's reserve away

**Found by** a model that tested the unchanged programs.

**How it showed.** Another program kept the disk of `tamp store` full. After about 20 restarts of the store, every delete failed, for good.

**Cause.** Each start began a new segment, which on a full disk took a whole piece of the reserve, 4 MiB, even for one tombstone. When that segment was removed, the other program got its room.

**Fix.** A start on a full disk goes on writing to the last segment, if that ends with a whole frame and still has its room. Emptying a segment can still lose pieces to the other program, with or without restarts, but it never takes those that deletes need.

**Cost.** None.

**Test.** `TestRestartsOnAFullDiskDoNotGiveTheReserveAway`. `TestPowerCutsLoseNothingAndBringNothingBack` now also starts on a full disk.

# A busy store passed for a distant one

**Found by** a model that measured a burst of small files.

**How it showed.** A burst with no fault left 170 to 610 orphans in `tamp store`, until the next sweep.

**Cause.** A late upload of a merge gets a second copy, under another name, and the loser is an orphan. A store that answers within 5 ms gets no copies, since lateness there means a queue. But that was judged by the latest 128 writes alone. In a burst, or on a disk with slow syncs, none of those is so quick.

**Fix.** Any read or small write that is answered within 5 ms marks the store as close for ten minutes. A copy is then sent only after 2 s, when the request has probably stalled. That alone left 78 to 92 orphans on six crowded cores: workers that start in the burst had seen no answer under 6 to 20 ms in their first two seconds. So `tamp store` is also known by its name. Another close store can still get those few copies. A distant store still gets its copies, and their orphans are the price of a short tail there.

**Cost.** In a close store, a stalled upload holds its job for 2 s, where it was twice the usual time.

**Test.** `TestABusyStoreThatIsCloseGetsACopyOnlyOfAStalledUpload`.

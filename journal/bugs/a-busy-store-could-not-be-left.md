# A busy store could not be left

**Found by** a model, running `chaos --ageing --move-store` on a loaded machine. For a minute each move was refused, with the advice to add `--old-store-gone`, though the store was taking links.

**Cause.** A move first read every shard's head in the old store at once, and gave that 5 s.

**Fix.** If the reading is merely slow, the link that the move asks for next decides.

**Cost.** A store that hangs is reported after 25 s, and not 5.

That run still failed on the loaded machine, now because no try ended in time. With 3 shards in place of 24, its moves ended.

**Test.** `TestAStoreThatIsSlowToListIsNotTakenForGone`.

## Traced

That run was repeated on four cores, which took 85 s for its 30 s of load, with a line at each step of the move.

- A try that met an election was refused, again with the advice to add `--old-store-gone`. It now fails as any call with no leader does, and the client repeats it (`TestAMoveThatMeetsAnElectionDoesNotAdviseGivingUpTheStore`).
- The checks before the files took 9 to 15 s, and the first look for the files had not ended after 20 s. It needs three such looks.
- Each try lasts only as long as its client's call. The client leaves a node that seems silent, and the next starts from nothing.

Listing a folder for as few as two files, in place of five, was tried and did not help. So this is still open. It needs a move whose progress is in the log. The tries that failed changed nothing.

# A busy store could not be left

**Found by** a model, running `chaos --ageing --move-store` on a loaded machine. For a minute each move was refused, with the advice to add `--old-store-gone`, though the store was taking links.

**Cause.** A move first read every shard's head in the old store at once, and gave that 5 s.

**Fix.** If the reading is merely slow, the link that the move asks for next decides.

**Cost.** A store that hangs is reported after 25 s, and not 5.

That run still failed on the loaded machine, now because no try ended in time. With 3 shards in place of 24, its moves ended.

**Test.** `TestAStoreThatIsSlowToListIsNotTakenForGone`.

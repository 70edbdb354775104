# Garbage waited for a link that never came

**Found by** the simulator, as seed 20099089 of `TestDisasters` at dc786b82, and traced by a model. Five files stayed for a minute with no fault.

**Cause.** They were condemned in the entry that named a link, after that command. So they waited for the next link. But all of that entry counts as part of its own link, and the shard was idle from then on.

**Fix.** From level 4, such a condemnation asks for its link.

**Cost.** One more link, in that rare order.

**Test.** `TestGarbageThatIsCondemnedJustAfterACutAsksForItsLink`.

Seed 20065158, in which a shard began an epoch "although node 4 has kept its marker", is a false alarm. That node was cut off from its birth, so it had no marker in that shard, and the other two were rebooted.

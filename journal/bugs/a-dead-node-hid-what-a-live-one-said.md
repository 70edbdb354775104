# A dead node hid what a live one had said

**Found** by a model, when `recall-spares-a-namesake.txtar` failed under the race detector on a loaded machine. With four of six members down, the live ones answered a revocation with "shard 1 did not".
For two minutes, the command's error named only failed connections and a reset stream.

**Cause.** At its deadline the Go client reported the last try's trouble, whichever node that was. The script passed only if the deadline happened to fall just after a live node's answer.

**Fix.** A failure to reach a node no longer replaces a node's own explanation. So the explanation may be as old as the call. The script is unchanged.

**Test.** `TestADeadNodeDoesNotHideWhatALiveOneSaid`.

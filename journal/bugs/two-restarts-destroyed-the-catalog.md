# Two clean restarts destroyed the catalog

**Found by** a model, from a chaos run whose override met a damaged donor though no disk had been damaged. With no store, two restarts then lost 190,000 acknowledged files in 4 runs of 4. After a replica's copy, one was enough.

**Cause.** Opening a snapshot moves its slabs' runs into the tree, which frees stored pages. The node then held the pieces of the opened state, and not those that the file names, so its sweep deleted a piece of its only snapshot.
The simulator took the same set for the snapshot's. Replicas mend each other, so no check of answers saw it.

**Fix.** Decoding returns the manifest's set, `State.Named`. A start, a copy and a rebuild hold that. The simulator fails unless it equals the set of the checkpoint that was written.

**Cost.** A few pieces stay until the next snapshot.

**Test.** `TestASnapshotKeepsThePiecesThatOpeningItFrees`.

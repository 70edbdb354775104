# Taking over

**Problem.** An override, a restore, a start on copied folders and a move each had their own checks of the store, and their own flag to lift them. Five known ways to lose data lay between those checks.
The chain gives one rule: a shard may extend only a chain that is its own past. What was left to decide is how an operator makes another history its past.

## Replacing a shard's state

| Option | Why not |
| --- | --- |
| Give each member the state as its first snapshot, as a restore used to | It serves only empty disks. The head can also change between two members' inits, and then they start from different states. |
| Install a snapshot under a new Raft timeline, as an override does | It needs a second way into the boot protocol, which is the part that took longest to get right. |
| Log the difference between the two states | That is a second encoding of everything in the catalog, and must follow each new field. |
| **Log the head's snapshot in pieces, and swap it in with one more command** | Chosen. Raft knows nothing of it, and a member that copies another half-way gets the pieces in that snapshot. |

The cost is that the swap loads the state on the shard's loop. At first the pieces were part of one message, which every digest encoded again. With two million files in one shard, on three members that shared four cores, that caused five elections,
after which the takeover started again from its first piece, and `tamp init --restore` took 27 s. With a running sum of the pieces there was no election, and it took 19 s. Each figure is of one run, with metadata only.

A restore then needs no code of its own in the node. The cluster is born empty and closed, and the takeover gives it its state.

## The takeover claims nothing

The design had the takeover claim a turn and then read the head. That needs a second shipper, or a mode in the first. Instead the takeover only reads and adopts, and the shard stays closed until its ordinary shipper has claimed, read again and settled a checkpoint.
If a late link has landed in between, the shard loses again, and the takeover repeats, up to three times. So no rule relies on the procedure, and it can run on any node.

## Going back

A restore of a backup first loads the head, makes that a backup, drops every run, and then gives each table the runs of the past. Starting from the past and adding what the head had was tried on paper first.
It has to rebuild every later backup's hold on its files, whereas a drop does that already. The revived files are then taken out of the garbage and of the records of kept files. A seeded test goes back to each of 25 states, and checks that no file is both live and garbage, or forgotten.

One trap: the ledger of imported paths still knew an import that going back had undone, so its repeat would have been told that every run was present. Such entries are now spoilt, and the repeat is refused.

## Moves

The first plan had no fence, since a seal stops writes too. But a seal must be final, or an image from the middle of a move takes it back. So a move that found a file missing after its seal could only wait, with writes stopped.
The fence stays for the last look, and it keeps backups from beginning too. The simulator had found backups whose links were only in the old store.

A store that was down at the move was to get its seal later. A late link needs a turn, and that turn can outrank the new store's if the buckets are replicated, or are one under two addresses.
It gets a note instead, which names the last link, and says nothing once the chain has gone past that.

A takeover between a move's decision and its seal went on in the new store, and left the old one unmarked. The simulator found two ways in which both stores were then in use.
If another copy had won the old store meanwhile, the takeover is now refused. Otherwise it leaves the same note there, so that older disks cannot go on in it.

## What went wrong

- An emptied store took a shard's checkpoint if that shard had no files, so a revocation could be acknowledged on a disk that was only not mounted. A shard that has a backup now waits for an operator if the store has none of its chain.
- A revocation settled only in shard 0 left a restored shard's copy vouching for the credential. It is now settled in every shard.
- After an override the next cold start does not count as one, since the override has already made every path new. A takeover had to record the members' lives again, or an image taken just after it would have shared its tokens.
- The simulator found a takeover that waited for ever on a halted shard whose sibling had lost again, and a shard that lacked files for which `--allow-missing` did nothing.
- A copy that had only just started could be moved before it had found itself out, because that was decided only once the store had answered. Each member on a copy now asks by itself.
- A test passed by chance. If the real bucket was copied over a rehearsal's, the head there was the cluster's own whenever its turn sorted higher, and the move went ahead. It is now refused for any foreign link that the present store lacks.

# Levels, and a frozen catalog for the first release's log

**Decision (stands).** Entries and snapshots say their level. Level 0 replays only on `internal/legacy/level0`, a frozen copy of the first release's catalog.
The first entry of level 1 converts that state through a snapshot. The live catalog has no branch for level 0, only a loader.

## The problem

Several verdicts had to change, and an old log must still replay as it did. Verdicts are not all of it: a logged `Collected` names garbage by record numbers,
and how many records a drop makes depends on the bytes of the packed runs. A catalog that packs otherwise would call other files deleted.
`TestAnOldCollectedNamesTheSameGarbage` passes on the first release's catalog and on the frozen one.

| Option | Why not |
| --- | --- |
| Branches on the level in the live catalog | The page layout is part of the old meaning, so it could never change. |
| Each node replays its own log and converts at boot | Replicas' committed tails differ, so they would convert different states, and an uncommitted old entry could commit afterwards. |
| Demand a clean stop with a final snapshot | The first release cannot be told to make one, and a crashed cluster must open too. |
| A frozen copy, converted at one entry | Chosen. It costs about 3,700 lines that nobody may touch, with messages of their own. |

## Details that were not obvious

- No command raises the level. An entry's first byte is its level, and a protobuf message never starts with a byte below 8. So an override's entry raises it too.
- A shard with no snapshot cannot know its level until its first entry, so it holds both empty states. This needed no new field in the genesis.
- A leader converts before its entry commits, since it plans on the live catalog. Its term's first entry has committed by then, so no old entry can follow.
- A read at level 0 converts a copy. Status does so once only: converting after each batch would make a replica that catches up quadratic.
- Level 0 kept a deadline for garbage, and level 1 keeps the time of removal. What was due stays due, and the rest waits one whole delay from the upgrade.

The test of three real folders (`internal/proof/compat/cluster`) has snapshots at different entries, a member that is behind and a write with no majority.
Its log holds a write to an exported table and a change of sort order, both of which today's catalog would refuse.

## Level 3 freezes levels 1 and 2 as well

Level 2 had been added by 35 branches in the live catalog, so that its upgrade could roll. That kept level 1's bugs alive until an operator finished,
which was three of the known issues, and every later change would have had to work at both levels.

| Option | Why not |
| --- | --- |
| More branches | The chain replaces stamps and backups. A rolling upgrade would need both designs in one program, deleting from one store. |
| A bridge release that ends with a snapshot | Old folders and backups would no longer open directly. |
| Freeze again, and stop all members once | Chosen. The copy has its own messages, public ones too, so the live ones can change. |

- The first frozen catalog imported the live API's messages. That would have tied every later change of the API to it, so both now use a frozen copy.
- Conversion goes by way of level 2: its rise cancels jobs that would reorder rows, and assumes that every reader was told the delete delay. Skipping that for a cluster at level 1 would have kept those bugs.
- Messages are carried to the live ones by field number. A test compares the two sets of descriptors, so a field cannot be deleted or renamed without a decision on its old data.
- Level 1 kept no name for an import. No rule can tell its manifest from another, so it gets a name that none has, and an operator must end it and repeat it.
- Cutting the copy down could change what it does. So the real release first recorded 64 logs with a hash of the state after their entries, and the copy must match them.

# Levels, and a frozen catalog for the first release's log

**Decision (stands).** Entries and snapshots say their level. Level 0 replays only on `internal/core/level0`, a frozen copy of the first release's catalog.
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

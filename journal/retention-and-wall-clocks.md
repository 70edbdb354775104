# Letting a wall clock remove data

**Decision, which stands.** A cutoff moves by at most a tenth of the retention period at once. A clock that jumps further stalls retention and drops nothing.

**Problem.** Nothing else in Tamp trusts a wall clock. Retention must, and a leader whose clock reads five years ahead would empty every table
in one pass, and then refuse all writes. Shard time cannot stand in: it stops whenever the shard is idle.

**Options**, compared by argument and not by measurement.

| Rule | A jump of years | Fault |
| --- | --- | --- |
| Never pass the newest window, less the period | Drops what the data itself calls old | A table that is no longer written never empties, and one window in the future defeats it |
| Move at most twice as fast as monotonic time | Drops nothing at first | Unnoticed for one period, it has dropped everything |
| Ask the other members' clocks | Drops nothing | They usually share a time source, and one node has nobody to ask |
| **Move at most a tenth of the period at once; otherwise stall** | Drops nothing | A longer outage stalls it too, until an operator repeats the command |

**Choice.** The last, since its failure keeps data. The logged cutoff is the witness, so it is logged every hundredth of the period even when nothing expires.
The first cutoff has no witness, so the caller gives it and the node checks it against its own clock.

The leader moves the cutoff with an ordinary `AlterTable` that names the revision. So a decision that is delayed past a change of period is refused,
and the log needed no new command. The price is that revisions rise by themselves, and an operator's change can meet a conflict; `tamp pause` tries again.

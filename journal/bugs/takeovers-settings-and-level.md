# A takeover kept the loser's settings, and raised the level

**Found by** a model, on the real programs.

| What happened | Cause | Now | Test |
| --- | --- | --- | --- |
| A stale copy's `backups-kept` replaced the saved one, and backups expired. | The highest version won, though versions do not order two histories. | The history of shard 0 decides. A longer delete delay or count of backups among the lost changes stays. | `TestATakeoverGoesOnWithTheSettingsOfTheHistoryThatItAdopts` |
| In a rolling upgrade, a takeover adopted a later release's state, which the old members could not apply. | Nothing compared the levels. | It is refused until the upgrade is finished. | `TestATakeoverFinishesNoUpgrade` |

**Cost.** The loser's other unsaved changes to the settings must be repeated, as the manual says.

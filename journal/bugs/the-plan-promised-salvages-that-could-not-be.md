# The plan promised salvages that could not be

**Found by** a model. A takeover's plan showed no rows at risk, though it lost a replacement of cells, a write whose upload was gone, or writes that there had been no room to remember.

**Cause.** The forecast only counted the listed writes, and took each for saved.

**Fix.** All their rows now count as at risk, and those three kinds are named as lost. To run the salvage's own forecast would be exact, but it needs both histories in one process, and up to 32 MiB of lists in one message. A second copy of its rules is what had failed for rebuilds. So the plan overstates.

**Tests.** `TestAForecastPromisesNoSalvageThatCannotBe`, and the takeover among the accidents of `internal/proof/disaster`.

**Cost.** The plan shows rows at risk that a salvage then mostly brings back.

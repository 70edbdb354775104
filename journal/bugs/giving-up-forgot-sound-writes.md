# Giving up forgot sound writes that it never named

**Found by** a model that tested the unchanged programs.

**How it showed.** A salvage stopped at a sequence that had been used again. The operator put that upload again and gave up, as the runbook says. Five later writes of another writer were forgotten too, and four were never named.

**Cause.** The runbook's own put made the later ones need `--as-newest`, and giving up took any obstacle.

**Fix.** A write that an option would let in is forgotten only if the table's first obstacle, which the operator has seen, named that option. The client's own retry never counts as having seen it. The report names each write that is forgotten, up to 1,000.

**Cost.** Giving up may take a second command.

**Test.** `TestGivingUpOneWriteForgetsNoneThatAnOptionWouldLetIn`.

# A table with the most producers could not be restored

**Found by** a model. `tamp table restore` failed at every repeat for a table with 100,000 producers, which is the limit.

**Cause.** A restore commits under a producer of its own, and that counted towards the limit.

**Fix.** From level 6, the producers of restores have a limit of their own.

**Test.** `TestATableWithTheMostProducersTakesThatOfItsRestore`.

**Cost.** None.

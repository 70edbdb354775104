# An old Python writer repeated an append for ever

**Found by** a model that ran the second release's package against upgraded nodes.

**How it showed.** After `tamp upgrade finish`, each repeat of an earlier sequence raised `NoVerdictError`, whose advice is to repeat it.

**Cause.** That package takes a kind of verdict that it does not know, here *sequence used*, for no verdict.

**Fix.** In a batch, that verdict comes with a refusal of the same reason. The old package looks at the refusal first, and raises `RefusedError`. The new one looks at the verdict.

**Rejected.** *Duplicate* for old clients, which is the wrong answer that the new kind ended. A header to ask for the new kind, which every HTTP caller would have had to learn.

**Cost.** An old writer's true replay of a sequence from level 1 is still an error, since Tamp cannot compare it.

**Test.** `TestABatchAlsoRefusesASequenceThatIsUsed`.

# Removing uploads was not in the log of changes

**Found by** a model that tested the unchanged programs.

**How it showed.** No line said who had run `salvage --remove-uploads --yes`.

**Cause.** Its call was marked as one that only reads.

**Fix.** It is logged.

**Cost.** A call that only counts is logged too.

**Test.** `TestChangesAreLoggedWithTheirCredential`.

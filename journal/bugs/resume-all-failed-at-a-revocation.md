# `credential resume --all` failed with "the name is taken"

**Found by** a model that tested a real secured cluster after an override.

**Cause.** It listed a credential whose revocation then came back from the store. That one's refusal cancelled the others.

**Fix.** With `--all`, such a credential is passed over, as it would be if the listing had been later.

**Test.** `TestScripts/resume-meets-a-revocation`.

# A rebuild took a damaged ancestor for sound

**Found by** a model. With a bad page in one ancestor, the rebuild took neither a replay nor consent. With a flipped bit in an imported one, consent committed a value that nobody had written.

**Cause.** Only an ancestor's footer was read before the merge, and nothing was compared with its record.

**Fix.** Each ancestor is read whole and compared with its mark, and one that differs counts as lost. An imported file has no mark if its store has a checksum of it, and a bad copy gets a good checksum of its own. So if nothing else can explain a mismatch, the rebuild refuses and names the ancestors without marks. If another ancestor is lost too, such damage still cannot be seen.

**Tests.** `TestAnAncestorWithOtherRowsCountsAsLost`, `TestAReplayStandsInForADamagedAncestor` and `TestConsentTakesNoMismatchThatOnlyDamageCanExplain`.

**Cost.** A rebuild reads each ancestor once more.

# A writer could change a table's version column and types, by naming a JSON key twice

**Found by** a model that tested the guards on real processes.

**How it showed.** With `"version":null` after the true `version`, the change passed as an added column, and Python then returned overwritten rows.
With a second `columns`, workers quarantined sound files.

**Cause.** The check parsed the text, but the writer's own text was stored. Go and Python read a repeated key differently.

**Fix.** A writer's options are stored as the check read them, written out anew. Both parsers refuse a repeated key, and say that an admin must set the options again.
So a table that already has such options gives an error, and no longer other rows.

**Cost.** None measured.

**Tests.** `TestAWritersOptionsAreStoredAsTheyWereJudged`, and Python's `test_options_with_a_repeated_key_are_refused`.

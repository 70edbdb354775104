# A rebuild's advice doubled rows

**Found by** a model. After consent, the command said to write the lost ancestors' rows again. An operator who did so turned 600 rows into 862.

**Cause.** The merge had several outputs, and the sound ones still had most of those rows.

**Fix.** The command says to write only the rows that the table lacks. A range of keys would not do: files can share a key, and in a newest-wins table a row that is written again would hide later writes.

**Tests.** `TestTheAdviceAfterALossRepeatsNoRow`.

**Cost.** None.

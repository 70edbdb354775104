# A tab-separated list was read with its tabs in the keys

**Found** by a model, in a test of the real programs. Deletes were confirmed, and deleted nothing.

**Cause.** The comma was tried first, and a tab beside the key's name passed for padding. A one-cell title with the key's name passed for the heading.

**Fix.** The separator that gives the most cells wins. A line with more columns under a one-cell heading is refused as a rival, and so is an unquoted tab in a file of one column.

**Test.** `TestReadsRowsAsPeopleSaveThem`, `TestRefusesWhatItWouldHaveToGuess`.

# A retention silently shortened a table's windows

**Found by** a model, in a trial of [settings by prefix](../settings-by-prefix.md).

**How it showed.** `tamp table retain` demanded `--window-length`, and took any length in silence. A table with windows of a week then counted them as an hour long. With a period of 5 days, it dropped each on its sixth day and not its thirteenth.

**Cause.** The command knew a table's length only if its windows were tied to a column.

**Fix.** The table's stored length is the default. A shorter one needs `--yes`.

**Test.** `TestScripts/window-lengths`.

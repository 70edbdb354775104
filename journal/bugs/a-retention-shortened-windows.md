# A retention silently shortened a table's windows

**Found by** a trial of settings by prefix.

**How it showed.** `tamp table retain --prefix` demanded `--window-length`, and gave that length to every table. A table with windows of a week then counted them as an hour long. With a period of 5 days, it dropped each on its sixth day and not its thirteenth.

**Cause.** The command knew a table's length only if its windows were tied to a column.

**Fix.** The table's stored length is the default. A shorter one is refused with `--prefix`, and needs `--yes` for a named table.

**Test.** `TestScripts/window-lengths`.

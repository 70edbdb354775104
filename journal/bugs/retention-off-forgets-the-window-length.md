# Turning retention off forgets the length of windows

**Found by** a model that tested the unchanged programs.

**How it showed.** After `tamp table retain t off`, a range that began inside a week gave no rows and no refusal.

**Cause.** The table keeps a length only if the request gives one, and `off` gives none.

**Fix.** At level 4 the catalog keeps the length. `off --window-length` gives another, and 0 there says that no range can start inside a window.

**Test.** `TestTurningRetentionOffKeepsTheLengthOfWindows`.

# A reading of an heir or of a backup's file counted in a later turn

**Found** by a model, by reading the code.

**How it showed.** In a test, a backup's file was found sound while another held its inputs. The turn then changed, as it does after a move, and the file was damaged. The inputs went.

**Cause.** What was seen in the store counts only within one turn, but the collector's memory of sound heirs and sound files of backups was never cleared for that.

**Fix.** A round in a new turn begins with no such memory.

**Test.** `TestAReadingOfABackupsFileInAnEarlierTurnDoesNotCount`.

**Cost.** Those files are read once more in each turn.

# Held files waited minutes after the mend

**Found by** a model that tested the unchanged programs.

**How it showed.** The store took 14 s over one answer about a missing output. Its two inputs were still held 45 s after it was put back.

**Cause.** A pass rested for ten times as long as it took, whatever it had done.

**Fix.** A round earns rest for at most 100 ms of each file, or of each 256 KiB that it read.

**Cost.** None.

**Test.** `TestOneSlowAnswerDoesNotPutOffTheNextTryOfAFewHeldFiles`.

# A copy onto itself recorded the checksum of no bytes

**Found** by a model, in a test of the real programs. The sound file was then quarantined.

**Cause.** versitygw sums the object with one read into an empty buffer.

**Fix.** The backend sums the file itself. A record that earlier releases left is known by its missing algorithm, and counts as no checksum.

**Test.** `TestACopyOntoItselfRecordsTheTrueChecksum`.

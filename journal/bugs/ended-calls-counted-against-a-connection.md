# Calls that had ended still counted against their connection

**Found by** a model that read [the bound on unfinished requests](requests-decoded-before-the-check.md), and then by a test on a real node. No release has it.

**How it showed.** A connection with an open session made one call of 8 MiB after another, and each was refused unread. The node closed it after 264 MiB, though it held none of them.

**Cause.** Bytes were counted for the whole connection, and those that no handler took were forgotten only when it had no calls. With a session that is never. Calls that a client abandoned half way were counted in the same way.

**Fix.** Bytes are counted for each stream, and forgotten when either side ends it.

**Cost.** The node also looks at the headers of the frames that it writes to clients, and keeps a map of their streams. Not timed.
gRPC does not export a stream's number, so it is read by reflection. If a later version renames the field, every test of a server fails.

**Tests.** `TestCallsThatHaveEndedDoNotCountAgainstAConnectionWithASession` and `TestAStreamCountsUntilEitherSideEndsIt`. `TestWhatASessionHasHandedOverDoesNotCountAgainstItsConnection` guards the stream's number.

# Retries filled a leader that awaited its first look

**Found by** a model, on the real programs. After a cold start with the store down, writers repeated large commits, and the leader ran out of memory.

**Cause.** It kept up to 65,536 requests that waited for the look, or for a link, whatever their size.

**Fix.** Each list holds about 8 MiB. Past that the leader skips a report's number, so that the door sends the request again. The first fix dropped it in silence, and a second model showed that it was then never answered (`TestADoorHearsOfARequestThatFoundNoRoomToWait`).

**Test.** `TestWithheldRequestsAreBoundedInBytes`.

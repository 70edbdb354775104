# Two bad requests were carried out

**Found by** a model, as a tester of the HTTP API on a real cluster.

**How it showed.** `PATCH /v1/tables/a` with `"table": "b"` in its body altered `a`. A poll with a wait of 70 s waited, where the manual says that it is refused.

**Cause.** The generated routes overwrite the body's field with the path's. The door cut the wait down.

**Fix.** The gateway notes the body's table, and refuses a call that is about to be made for another, on every route. The check of a poll has the limit.

**Cost.** A worker that asked for over 60 s must ask for less.

**Tests.** `TestAFileIsIngestedListedAndCollectedOverHTTP` and `TestAPollThatWouldWaitTooLongIsRefused`.

# A range that the server cut short was taken for the object's end

**Found** by a model, by reading, and then shown against a fake server.

**Cause.** The reader trusted the length of a 206.

**Fix.** It goes by the size in `Content-Range`, and asks for the rest.

**Test.** `TestARangeThatTheServerCutsShortIsNoEnd`.

# A credential for some tables

**Decision, which stands.** Every request of a limited caller passes one function, which denies whatever it does not list. Only this was built.

The other way was a check in each handler, where a new call is open until someone remembers it. Closing by default showed its cost at once: when sessions
began to receive their requests undecoded, the function did not know the new type, and limited credentials could open none. The test that walks every call
failed. That is the right way to fail.

- **Imports and table restores are denied,** even for the team's own tables. An import can name any object in the bucket, and later have it deleted.
- **Writers get no blocks of tokens,** since a block is good for any table. Each ingest takes two round trips.
- **Each pool of workers has its own clock for fair shares.** With one clock, a table that joined a small pool just after a large pool had moved it
  would wait until the small pool's other tables had caught up.
- **The store's keys are not limited.** Credentials for each prefix would tie Tamp to one vendor's token service.

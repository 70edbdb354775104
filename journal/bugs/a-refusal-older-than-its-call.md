# `BeginIngest` denied a table that had just been made

**Found by** models, as testers of the Go client and of the core: eight goroutines made tables on first use through one client.

**How it showed.** About once in 1,000 tables, `BeginIngest` got "not found" in the goroutine whose `CreateTable` had just returned.

**Cause.** A table's writers share one call to begin, and the first to wake took its refusal, though it might have joined after that call was judged.

**Fix.** Only the writer that made the call takes its error, and the others make their own. `CreateTable` also forgets what the client knew of the name.
Forgetting alone would not do, since another client may make the table.

**Cost.** None: the other waiters already asked again.

**Test.** `TestAWriterHearsNoRefusalThatIsOlderThanItsCall`.

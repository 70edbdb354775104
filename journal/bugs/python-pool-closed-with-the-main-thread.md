# Python opened no table once the main thread had ended

**Found** by a model, in an exit handler, and in a thread that nobody joined. `dataset()` raised "cannot schedule new futures after interpreter shutdown". The last release read there.

**Cause.** This release opens a table's files in a `ThreadPoolExecutor`, and Python closes those when the main thread ends. A flush of several files had the same limit before.

**Fix.** All four users share a pool that then runs the work in its caller.

**A second try.** A model found that a pool which was in use when the main thread ended refuses in other words, which were not caught (`test_a_pool_that_began_before_the_main_thread_ended_takes_more_work`).

**Test.** `test_a_table_is_written_and_read_once_the_main_thread_has_ended`.

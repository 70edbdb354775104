# `duckdb()` leaked its connection, and a thread for each core

**Found by** a model that tested the Python package against a real cluster.

**How it showed.** A loop used up the threads of its machine.

**Cause.** The connection held a relation that held the connection, where Python cannot see the cycle.

**Fix.** The dataset is registered, and the view is made in SQL.

**Cost.** The dataset shows in the connection, beside the view.

**Test.** `test_a_connection_is_freed_with_its_view`.

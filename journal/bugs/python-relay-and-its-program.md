# Python's relay and its program disturbed each other

**Found** by a model, on the real programs, as it tried the relay. A fork's keys became its parent's. A fork, or a pickle, did not get over a killed relay. A program that waited for all its children never ended.
By reading, another user could also have listened at a dead relay's port, been sent keys, and had an answer unpickled.

**Cause.** The relay had one environment for all callers, was the program's child, and counted as alive while its process id existed. Nothing kept its port.

**Fix.** A fork with other keys starts its own relay. The relay detaches itself, and counts as dead once it refuses a call. The program keeps the port bound, which only the same user can share.

**Test.** `test_a_forks_keys_do_not_become_its_parents`, `test_a_forked_process_replaces_a_relay_that_is_killed`, `test_a_relay_that_is_killed_is_replaced`, `test_the_relay_is_no_child_to_wait_for`, `test_nobody_else_can_listen_at_a_dead_relays_port`. The last has no second user, and tries an ordinary listener.

[The relay's keys](python-relay-read-with-other-keys.md) needed more.

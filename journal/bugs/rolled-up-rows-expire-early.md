# The roll-up example made rows expire up to 23 hours early

**Found** by a model, by reading.

**Cause.** It moved a day's rows to the day's first window. Retention with `--window-length 1h` drops that window once its own hour is old enough.

**Fix.** The example and the manual use the day's last window. Rolling a day up again moves rows that were rolled before.

**Test.** `examples/rollup`, which checks the windows.

# The metrics example lost a quiet tenant's samples

**Found by** a model that tested the unchanged programs.

**How it showed.** A tenant's table was restored while the tenant sent nothing. The ingester caught up, the operator ran `trust-offsets`, and the tenant's next sample was committed over the gap. The table had 2 of its 5 samples, for good.

**Cause.** An ingester learned of a restore only when a commit to that table was refused.

**Fix.** `ListOffsets` can list the tables whose offsets are in doubt. The ingester asks before each flush, and reads the log again for those that are behind. A first fix had only told the operator to use `-replay`, which also brings back dropped tenants. That is still needed for a quiet tenant whose whole table a recovery has lost, since nothing is left to tell it from a dropped one.

**Cost.** One more call for each flush, which visits no table while none is in doubt. While a shard is down, one flush in 30 s begins a second late.

**Test.** `TestAQuietTenantGetsItsSamplesBackAfterARestore`.

# A store's slow clock stopped a lone member's retention for good

**Found** by a model, reading the code, and then shown in a test on virtual time. The fix for fast clocks caused it.

**Cause.** The cutoff waited for the store's clock, and so fell far behind the member's own, which counts as a jump. The advice was `tamp resume --retention`, after which it stalled again.

**Fix.** The cutoff follows the time that is confirmed, whatever the member's own clock says. The table is still reported, and the warning now says how far the clocks differ.

**Cost.** Rows stay longer by that difference. With two clocks, nothing says which is right.

**Test.** `TestASlowStoreDelaysRetentionWithoutStoppingIt`.

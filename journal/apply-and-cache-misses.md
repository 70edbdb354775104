# The apply waits for memory, so it prefetches

**Decision (stands).** The apply looks at commands a batch ahead and prefetches what they need, its hot maps are flat, and a coordinator asks for huge pages.

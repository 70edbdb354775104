package rules

// LeastSkip is the fewest counters that a cold start skips. That is two months of the busiest shard's tokens.
const LeastSkip = 1 << 40

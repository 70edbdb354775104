package rules

// A node stops reading a session that has too much unanswered. Calls for lost shards stay so, and a client must
// still get others through. So for each shard the node reads this much more, which a client uses only for that shard.
const (
	// ShardReserveCalls counts once for renewals, and once for other calls.
	ShardReserveCalls = 128
	// ShardReserveBytes is the size of those other calls.
	ShardReserveBytes = 128 << 10
)

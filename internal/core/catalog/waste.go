package catalog

// waste counts the tokens of clients that closed without a commit: pins, ingests that came to nothing, and the unspent
// tokens of blocks. Each leaves a verdict, and no backlog holds back whoever makes them. Only admission reads the counts,
// so they are not stored, and start afresh when a snapshot is loaded.
type waste struct {
	sinceMs int64
	// Each is of one verdict memory: the one that began at sinceMs, and the one before.
	recent, earlier wasteCounts
}

type wasteCounts struct {
	all     int
	byOwner map[uint64]int
}

// Beyond this many, further owners count only towards the total.
const maxWasteOwners = 1 << 16

func (w *waste) add(owner uint64, tokens int) {
	r := &w.recent
	if r.byOwner == nil {
		r.byOwner = map[uint64]int{}
	}
	if r.all += tokens; len(r.byOwner) < maxWasteOwners || r.byOwner[owner] > 0 {
		r.byOwner[owner] += tokens
	}
}

func (w *waste) advance(timeMs, memoryMs int64) {
	if timeMs-w.sinceMs >= memoryMs {
		*w = waste{sinceMs: timeMs, earlier: w.recent}
	}
}

// WastedTokens returns about how many remembered verdicts are of clients' tokens that committed nothing: in all, and of one owner.
func (rd *Reader) WastedTokens(owner uint64) (all, ofOwner int) {
	w := &rd.leases.waste
	return w.recent.all + w.earlier.all, w.recent.byOwner[owner] + w.earlier.byOwner[owner]
}

// A shard does not rest while it has more than these pages of verdicts to forget, or 512 KiB.
const restingVerdictPages = 64

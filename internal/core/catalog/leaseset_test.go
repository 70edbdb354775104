package catalog

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/table"
)

func TestLeasesAreFoundByClaimsOfOneHashAndByDeadline(t *testing.T) {
	// The last word that mix takes can undo any difference that the first made.
	claimOf := func(session uint64) ClaimID { return ClaimID{session, table.MixWord(2, session)} }
	if claimOf(1).hash() != claimOf(2).hash() {
		t.Fatal("the claims do not collide")
	}
	var set leaseSet
	open, random := map[uint64]*lease{}, rand.New(rand.NewPCG(1, 0))
	for nowMs := range int64(3000) {
		counter := 1 + random.Uint64N(20)
		switch l := open[counter]; {
		case l == nil:
			open[counter] = &lease{counter: counter, job: &Job{}, claim: claimOf(counter), deadlineMs: nowMs + random.Int64N(200)}
			set.add(open[counter])
		case random.IntN(2) == 0:
			l.deadlineMs = nowMs + random.Int64N(200)
			set.noteDeadline(l)
		default:
			set.remove(l)
			delete(open, counter)
		}
		overdue := slices.DeleteFunc(slices.Sorted(maps.Keys(open)), func(counter uint64) bool { return open[counter].deadlineMs > nowMs })
		if got := slices.Sorted(slices.Values(set.overdue(nowMs))); !slices.Equal(got, overdue) {
			t.Fatalf("at %d, %v are overdue, not %v", nowMs, got, overdue)
		}
		for counter := range uint64(21) {
			if set.find(counter) != open[counter] || set.findClaim(claimOf(counter)) != open[counter] {
				t.Fatalf("at %d, lease %d is not found as it should be", nowMs, counter)
			}
		}
	}
}

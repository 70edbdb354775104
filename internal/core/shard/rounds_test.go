package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The grant that starts a large merge carries its first round of parts. Members refuse a message of over 16 MiB,
// so an entry with many such grants could never commit.
func TestManyLargeMergesStartInEntriesOfBoundedSize(t *testing.T) {
	const cells, files = 24, 60
	l, _ := newLone(t, 0)
	key := func(n int) []byte { return fmt.Appendf(nil, "%04000d", n) }
	for i := range 2 * cells {
		token := l.do(t, beginIngest("t")).GetLease().GetToken()
		run := &tampv1.Run{Window: int64(i / 2)}
		for n := range files {
			first := 4*n + 2*(i%2) // Each file overlaps two of the cell's other run.
			path := fmt.Sprint(rules.Prefix("tamp", rules.MaxShards, token), n)
			run.Files = append(run.Files, &tampv1.File{Path: path, Bytes: 1 << 30, Rows: 2, MinKey: key(first), MaxKey: key(first + 3)})
		}
		result := rules.ResultOf(&tampv1.CommitRequest{Token: token, Runs: []*tampv1.Run{run}})
		wantCommitted(t, l.do(t, &wire.Command{Op: &wire.Command_Result{Result: result}}))
	}
	var claims []uint64
	for range cells {
		claim := l.claim()
		claim.GetClaim().Poll.HonoursCuts = true
		claims = append(claims, l.send(claim))
	}
	for range 2 * cells {
		l.Advance(l.now)
		for _, p := range l.leader.proposed {
			if len(p.data) > 3*entryLimit.Bytes {
				t.Fatalf("an entry has %d bytes", len(p.data))
			}
		}
		l.sync(time.Millisecond)
	}
	for _, id := range claims {
		if l.outcomes[id].GetLease() == nil {
			t.Fatalf("claim %d got %v", id, l.outcomes[id])
		}
	}
}

package overview

import (
	"strings"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestStatusWarnsOnceDeletingIsAMinuteBehind(t *testing.T) {
	all := []*tampv1.ShardStatus{{GarbageLagMs: 9000, GarbageOverdueMs: 900_000, GarbageBytes: 1 << 40}, {Shard: 1, GarbageLagMs: 90_000, GarbageBytes: 1 << 30}}
	if got := garbageWarnings(all[:1]); got != nil {
		t.Errorf("garbage that a pin keeps gave %q", got)
	}
	if got := strings.Join(garbageWarnings(all), ""); !strings.Contains(got, "1m30s in shard 1, with 1.0 GiB") || Sum(all).GetGarbageLagMs() != 90_000 {
		t.Errorf("got %q, and the totals %v", got, Sum(all))
	}
}

package overview

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestOneWarningSaysWhatKeepsTheHistoryFromTheStore(t *testing.T) {
	for want, chains := range map[string][]*tampv1.ChainStatus{
		"": {nil, {UnsettledMs: 4000, Trouble: "it is claiming"}},
		"The last 12s of changes, 3.0 KiB of log, are only on the coordinators' disks. If all those disks are lost now, so are these changes, even acknowledged ones. The cause: no route.": {
			{Late: true, UnsettledMs: 9000, UnsettledBytes: 1024}, {Late: true, UnsettledMs: 12_000, UnsettledBytes: 2048, Trouble: "no route"},
		},
		"(n2) has continued the history of shard 1 since 1970-01-01T00:01:00Z": {
			{Phase: chainstate.Halted, LostShards: []uint32{1}, Late: true}, {Phase: chainstate.Lost, Rival: &tampv1.Rival{Writer: "n2", SinceUnixMs: 60_000}},
		},
		"Reads and writes wait in shards 0 and 1. The store lease has ended: no route.": {
			{NoStoreLease: "the store lease has ended: no route"}, {NoStoreLease: "the store lease has ended: no answer"}, {StoreLeaseLeftMs: 1},
		},
		"notes.txt": {{Faults: []string{"notes.txt: it is no part of the chain"}}},
	} {
		var all []*tampv1.ShardStatus
		for id, chain := range chains {
			all = append(all, &tampv1.ShardStatus{Shard: uint32(id), Chain: chain})
		}
		if got := chainWarnings(all); len(got) != min(1, len(want)) || !strings.Contains(strings.Join(got, ""), want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

package shard

import (
	"bytes"
	"testing"

	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAShardServesAtLevel3WhateverItsGenesis(t *testing.T) {
	const want = wire.BaseLevel
	for named := range uint32(want + 1) {
		for entries := range 2 {
			s := NewState(&tampv1.Genesis{Incarnation: 1, Level: named}, 0, segment.NewMemory(), legacy.Opener{})
			for range entries {
				if _, err := s.Replay(wire.EncodeEntry(&wire.Entry{TimeMs: 1})); err != nil {
					t.Fatal(err)
				}
			}
			var saved bytes.Buffer
			if _, err := s.freeze().WriteTo(&saved); err != nil {
				t.Fatal(err)
			}
			loaded, err := Decode(&saved, segment.NewMemory(), legacy.Opener{})
			if err != nil {
				t.Fatal(err)
			}
			if before, after := s.Current().Reader().Level(), loaded.(*State).Current().Reader().Level(); before != want || after != want {
				t.Errorf("a genesis of level %d and %d entries gives level %d, and %d after a snapshot", named, entries, before, after)
			}
		}
	}
}

// A takeover's segments have no live item until its last entry, which cannot be applied without them.
func TestDamageToAPinnedSegmentCounts(t *testing.T) {
	_, _, follower := ledTrio()
	follower.catalog.Reader().Pager().Pin(segment.Info{ID: 7, Bytes: 1}, []byte{0})
	if follower.SetDamaged([]segment.ID{7}); !follower.Status().Damaged {
		t.Error("the replica will not mend itself")
	}
}

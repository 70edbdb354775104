package shard

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func largestBlock(owner uint64) *wire.Command {
	return &wire.Command{Owner: owner, Op: &wire.Command_TakeBlock{TakeBlock: &tampv1.TakeBlockRequest{Count: rules.MaxBlockTokens}}}
}

func pinOf(table string, owner uint64) *wire.Command {
	return &wire.Command{Owner: owner, Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: table}}}
}

func TestWhoeverWastesTokensIsTheOneRefused(t *testing.T) {
	l, _ := newLone(t, 0)
	const waster, other = 7, 9
	for blocks := 0; l.leader.admit(largestBlock(waster)) == nil; blocks++ {
		if blocks > 100 {
			t.Fatalf("%d blocks were released unused, and it gets more", blocks)
		}
		block := l.catalog.Apply(&wire.Entry{Commands: []*wire.Command{largestBlock(waster)}})[0].GetLease()
		l.dispatcher.Settle(largestBlock(waster))
		l.catalog.Apply(&wire.Entry{Commands: []*wire.Command{{Owner: waster, Op: &wire.Command_Release{Release: &tampv1.ReleaseRequest{Token: block.GetToken()}}}}})
	}
	for _, cmd := range []*wire.Command{largestBlock(other), pinOf("t", waster)} {
		if refusal := l.leader.admit(cmd); refusal != nil {
			t.Errorf("%v got %v", cmd, refusal)
		}
	}

	l.leader.doors = []*doorLink{{member: 1, heardAt: l.now, shortage: &wire.Shortage{Reason: "is short", LargeTableFiles: math.MaxUint32}}}
	if got := l.leader.admit(pinOf("t", waster)).GetRefusal().GetReason(); !strings.Contains(got, "without a commit") || l.leader.admit(pinOf("t", other)) != nil {
		t.Errorf("with memory short, the waster's pin got %q, or another's was refused", got)
	}

	memory := int64(l.catalog.Settings().GetVerdictMemoryMs())
	if !l.catalog.HasDeadline() {
		t.Error("the shard's time stands still, so it never forgets the verdicts")
	}
	for range 2 {
		l.catalog.Apply(&wire.Entry{TimeMs: l.catalog.TimeMs() + memory + 1})
	}
	if refusal := l.leader.admit(largestBlock(waster)); refusal != nil || l.catalog.HasDeadline() {
		t.Errorf("once they are forgotten, it gets %v, or the shard does not rest", refusal)
	}
}

func TestBlocksThatWaitForTheLogCountAsUnspent(t *testing.T) {
	l, _ := newLone(t, 0)
	for tokens := 0; l.leader.admit(largestBlock(7)) == nil; tokens += rules.MaxBlockTokens {
		if tokens > 200_000 {
			t.Fatalf("%d tokens were admitted for one entry", tokens)
		}
	}
}

func TestWithoutCredentialsALeakUnderManyNamesStopsNobodyElse(t *testing.T) {
	l, _ := newLone(t, 0)
	name := uint64(0)
	for i := range 24 {
		table := fmt.Sprint("leaky", i)
		l.do(t, createTable(table))
		name += 2
		for leak := pinOf(table, wire.AnonymousOwner(name)); l.leader.admit(leak) == nil; {
			l.catalog.Apply(&wire.Entry{Commands: []*wire.Command{leak}})
		}
	}
	if refusal := l.leader.admit(pinOf("t", wire.AnonymousOwner(name+2))); refusal != nil {
		t.Fatal(refusal)
	}
}

func TestKnownBugALeakOfLeasesStopsOthersInItsOwnTable(t *testing.T) {
	l, _ := newLone(t, 0)
	for leak := pinOf("t", wire.AnonymousOwner(2)); l.leader.admit(leak) == nil; {
		l.catalog.Apply(&wire.Entry{Commands: []*wire.Command{leak}})
	}
	var err error
	if refusal := l.leader.admit(pinOf("t", wire.AnonymousOwner(4))); refusal != nil {
		err = errors.New(refusal.GetRefusal().GetReason())
	}
	known.Bug(t, err)
}

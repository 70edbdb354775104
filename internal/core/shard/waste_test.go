package shard

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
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

	memory := int64(l.catalog.Reader().Settings().GetVerdictMemoryMs())
	if !l.catalog.Reader().HasDeadline() {
		t.Error("the shard's time stands still, so it never forgets the verdicts")
	}
	for range 2 {
		l.catalog.Apply(&wire.Entry{TimeMs: l.catalog.Reader().TimeMs() + memory + 1})
	}
	if refusal := l.leader.admit(largestBlock(waster)); refusal != nil || l.catalog.Reader().HasDeadline() {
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

// leak takes pins of a table, for each owner in turn, until none of them gets one.
func (l *lone) leak(table string, owners ...uint64) {
	for granted := true; granted; {
		granted = false
		for _, owner := range owners {
			if pin := pinOf(table, owner); l.leader.admit(pin) == nil {
				l.catalog.Apply(&wire.Entry{Commands: []*wire.Command{pin}})
				granted = true
			}
		}
	}
}

func anonymousOwners(first, n uint64) (owners []uint64) {
	for i := range n {
		owners = append(owners, wire.AnonymousOwner(2*(first+i)))
	}
	return owners
}

func TestALeakOfLeasesStopsNoOthersInItsOwnTable(t *testing.T) {
	for _, leakers := range []uint64{1, 600} {
		l, _ := newLone(t, 0)
		l.do(t, createTable("other"))
		l.leak("t", anonymousOwners(2, leakers)...)
		for _, table := range []string{"t", "other"} {
			if refusal := l.leader.admit(pinOf(table, wire.AnonymousOwner(2))); refusal != nil {
				t.Errorf("beside %d that leak, another client got %v", leakers, refusal)
			}
		}
	}
}

func TestALeakUnderEverNewNamesLeavesRoomForOtherTables(t *testing.T) {
	l, _ := newLone(t, 0)
	l.do(t, createTable("other"))
	l.leak("t", anonymousOwners(2, 100_000)...)
	if reason := l.leader.admit(pinOf("t", wire.AnonymousOwner(2))).GetRefusal().GetReason(); !strings.Contains(reason, `table "t"`) {
		t.Errorf("a new name got %q", reason)
	}
	before := l.catalog.Reader().OpenLeases()
	if l.leak("other", wire.AnonymousOwner(2)); l.catalog.Reader().OpenLeases()-before < 20_000 {
		t.Errorf("another table got only %d leases", l.catalog.Reader().OpenLeases()-before)
	}
}

func TestJobsStartHoweverManyLeasesClientsHold(t *testing.T) {
	l, _ := newLone(t, 0)
	apply := func(cmd *wire.Command) *wire.Outcome {
		return l.catalog.Apply(&wire.Entry{Commands: []*wire.Command{cmd}})[0]
	}
	var blocks []*tampv1.Token
	for l.leader.admit(largestBlock(0)) == nil {
		blocks = append(blocks, apply(largestBlock(0)).GetLease().GetToken())
		l.dispatcher.Settle(largestBlock(0))
	}
	for _, table := range []string{"a", "b", "c"} {
		l.do(t, createTable(table))
		l.leak(table, 0)
	}
	// A block's tokens become leases with no admission.
	for _, block := range blocks {
		for i := range uint64(rules.MaxBlockTokens) {
			token := proto.CloneOf(block)
			token.Counter, token.TableId = block.GetCounter()+1+i, uint64(l.catalog.Reader().Table("t").ID())
			apply(&wire.Command{Op: &wire.Command_Renew{Renew: &tampv1.RenewRequest{Token: token}}})
		}
	}
	if open := l.catalog.Reader().OpenLeases(); open < 500_000 {
		t.Fatalf("only %d leases are open", open)
	}
	if reason := l.dispatcher.Throttle(0); reason != "" || l.leader.admit(beginIngest("t")) == nil {
		t.Errorf("jobs got %q, or an ingest was let in", reason)
	}
}

package shard

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func createTable(name string) *wire.Command {
	return &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: name, Format: "f"}}}}
}

func TestAShortageStopsLargeTablesFirstAndNeverAMajorityThatHasRoom(t *testing.T) {
	l, tokens := newLone(t, 1)
	l.do(t, createTable("small"))
	file := &tampv1.File{Path: rules.Prefix("tamp", l.catalog.Reader().Table("t").ID(), tokens[0]) + "0", Bytes: 1, Rows: 1}
	result := rules.ResultOf(&tampv1.CommitRequest{Token: tokens[0], Runs: []*tampv1.Run{{Files: []*tampv1.File{file}}}})
	l.do(t, &wire.Command{Op: &wire.Command_Result{Result: result}})

	l.replica = newTrio()[0].replica // The leader asks it only who holds the seats.
	large, all := &wire.Shortage{Reason: "is short", LargeTableFiles: 1}, &wire.Shortage{Reason: "is short"}
	for _, c := range []struct {
		shortages []*wire.Shortage // Of the members that are up.
		refused   string
	}{
		{[]*wire.Shortage{all, nil, nil}, ""},
		{[]*wire.Shortage{nil, all}, "t small "},
		{[]*wire.Shortage{all, large, nil}, "t "},
		{[]*wire.Shortage{all, all, nil}, "t small "},
	} {
		l.leader.doors = nil
		for i, s := range c.shortages {
			l.leader.doors = append(l.leader.doors, &doorLink{member: uint64(i + 1), heardAt: l.now, shortage: s})
		}
		var refused strings.Builder
		for _, table := range []string{"t", "small"} {
			if l.leader.admit(beginIngest(table)) != nil {
				refused.WriteString(table + " ")
			}
		}
		if refused.String() != c.refused {
			t.Errorf("%v: refused %q, want %q", c.shortages, refused.String(), c.refused)
		}
	}
}

func TestWhoeverLeaksPinsIsTheOneRefused(t *testing.T) {
	l, _ := newLone(t, 0)
	l.do(t, createTable("other"))
	pin := func(table string, owner uint64) *wire.Command {
		return &wire.Command{Owner: owner, Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: table}}}
	}
	for leak := pin("t", 7); l.leader.admit(leak) == nil; {
		l.catalog.Apply(&wire.Entry{Commands: []*wire.Command{leak}})
	}
	for want, cmd := range map[string]*wire.Command{`table "t"`: pin("t", 7), "this credential": pin("other", 7)} {
		if reason := l.leader.admit(cmd).GetRefusal().GetReason(); !strings.Contains(reason, want) {
			t.Errorf("got %q, want it to name %s", reason, want)
		}
	}
	if refusal := l.leader.admit(pin("other", 8)); refusal != nil || l.dispatcher.Throttle(0) != "" {
		t.Errorf("another table got %v, and jobs %q", refusal, l.dispatcher.Throttle(0))
	}
}

func TestWithoutCredentialsAClientThatLeaksOverManyTablesIsTheOneRefused(t *testing.T) {
	l, _ := newLone(t, 0)
	tables := []string{"a", "b", "c", "d"}
	for _, table := range tables {
		l.do(t, createTable(table))
	}
	by := func(client uint64, cmd *wire.Command) *wire.Command {
		cmd.SetOwner(wire.AnonymousOwner(client))
		return cmd
	}
	apply := func(cmd *wire.Command) *wire.Outcome {
		return l.catalog.Apply(&wire.Entry{Commands: []*wire.Command{cmd}})[0]
	}
	const leaker, other = 2, 4
	var leaked *tampv1.Token
	for i := 0; l.leader.admit(by(leaker, beginIngest("a"))) == nil; i++ {
		leaked = apply(by(leaker, beginIngest(tables[i%len(tables)]))).GetLease().GetToken()
	}
	if reason := l.leader.admit(by(leaker, beginIngest("t"))).GetRefusal().GetReason(); !strings.Contains(reason, "this client holds") {
		t.Errorf("the client that leaks got %q", reason)
	}
	if refusal := l.leader.admit(by(other, beginIngest("a"))); refusal != nil {
		t.Errorf("another client got %v", refusal)
	}
	renew := &wire.Command{Op: &wire.Command_Renew{Renew: &tampv1.RenewRequest{Token: leaked}}}
	if outcome := apply(by(other, renew)); outcome.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_RENEWED {
		t.Errorf("a lease that was passed to another client got %v", outcome)
	}
}

func TestAShortageStopsLargeDeletionsFirstAndNeverARepeat(t *testing.T) {
	l, _ := newLone(t, 0)
	deletion := func(request uint64, keyBytes int) *wire.Command {
		key := make([]byte, keyBytes)
		return &wire.Command{Op: &wire.Command_DeleteRows{DeleteRows: &wire.DeleteRows{
			Table: uint64(l.catalog.Reader().Table("t").ID()), Deletion: &tampv1.Deletion{Request: request, Cells: &tampv1.Cells{}},
			Filter: &tampv1.RowFilter{Keys: []*tampv1.KeyRange{{MinKey: key, MaxKey: key}}},
		}}}
	}
	repeat, small, large := deletion(1, 3000), deletion(2, 10), deletion(3, 3000)
	if outcome := l.do(t, repeat); outcome.GetDeletion() == nil {
		t.Fatal(outcome)
	}
	for shortage, want := range map[*wire.Shortage][3]bool{
		nil: {},
		{Reason: "is short of memory", LargeTableFiles: 1}: {false, false, true},
		{Reason: "is short of memory"}:                     {false, true, true},
	} {
		l.leader.doors = []*doorLink{{member: 1, heardAt: l.now, shortage: shortage}}
		for i, cmd := range []*wire.Command{repeat, small, large} {
			if refusal := l.leader.admit(cmd).GetRefusal(); strings.Contains(refusal.GetReason(), "is short of memory") != want[i] {
				t.Errorf("%v: deletion %d got %v", shortage, i, refusal)
			}
		}
	}
}

package retention

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const day = 24 * time.Hour

var start = time.Unix(1_800_000_000, 0)

type fakeShard struct {
	stalled uint64
	sync.Mutex
	catalog *catalog.Catalog
}

func (*fakeShard) Leads() bool { return true }

func (s *fakeShard) SetStalled(tables uint64) { s.stalled = tables }

func (s *fakeShard) Inspect(_ context.Context, f func(*catalog.Reader)) error {
	s.Lock()
	defer s.Unlock()
	f(s.catalog.Reader())
	return nil
}

func (s *fakeShard) apply(cmd *wire.Command) *wire.Outcome {
	s.Lock()
	defer s.Unlock()
	return s.catalog.Apply(&wire.Entry{Commands: []*wire.Command{cmd}})[0]
}

func (s *fakeShard) Alter(_ context.Context, req *tampv1.AlterTableRequest) error {
	if refusal := s.apply(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: req}}).GetRefusal(); refusal != nil {
		return fmt.Errorf("%v", refusal)
	}
	return nil
}

func TestCutoffsFollowTheClockButNotItsJumps(t *testing.T) {
	const tables, seconds = tablesPerVisit + 1, 30 * 24 * 3600
	s := &fakeShard{catalog: catalog.New(0, 1, nil)}
	for i := range tables {
		spec := &tampv1.TableSpec{Name: fmt.Sprint(i), Format: "f"}
		id := s.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}}).GetTable().GetId()
		r := &tampv1.Retention{Seconds: seconds, Cutoff: start.Unix() - seconds}
		if err := s.Alter(t.Context(), &tampv1.AlterTableRequest{Table: spec.Name, Id: id, Retention: r}); err != nil {
			t.Fatal(err)
		}
	}
	for _, step := range []struct {
		clock, moved time.Duration
		stalled      bool
	}{
		{time.Minute, 0, false},
		{2 * time.Hour, 2 * time.Hour, false},
		{5 * 365 * day, 2 * time.Hour, true},
		{-365 * day, 2 * time.Hour, false},
		{3 * day, 3 * day, false}, // The clock is right again, after a weekend's outage.
		{7 * day, 3 * day, true},
	} {
		_, err := pass(t.Context(), s, start.Add(step.clock), start.Add(step.clock))
		if step.stalled && s.stalled != tables || !step.stalled && s.stalled != 0 {
			t.Fatalf("at %v, %d tables are reported as stalled", step.clock, s.stalled)
		}
		for table := range s.catalog.Reader().TablesAfter(0) {
			if got := table.Retention().GetCutoff(); got != Cutoff(&tampv1.Retention{Seconds: seconds}, start.Add(step.moved)) || (err != nil) != step.stalled {
				t.Fatalf("at %v, table %d has moved by %d s, with %v", step.clock, table.ID(), got-Cutoff(&tampv1.Retention{Seconds: seconds}, start), err)
			}
		}
	}
}

func TestAFirstCutoffNeedsTwoClocksToAgree(t *testing.T) {
	for skew, refused := range map[time.Duration]bool{0: false, time.Minute: false, -time.Minute: false, time.Hour: true, -365 * day: true} {
		r := &tampv1.Retention{Seconds: 3600, Cutoff: Cutoff(&tampv1.Retention{Seconds: 3600}, start.Add(skew))}
		if err := CheckCutoff(r, start); (err != nil) != refused {
			t.Errorf("a caller's clock that is off by %v gives %v", skew, err)
		}
	}
}

func TestAPeriodCountsFromAWindowsEnd(t *testing.T) {
	const aDay = 24 * 3600
	r := &tampv1.Retention{Seconds: aDay, WindowSeconds: aDay}
	// The window's last row is written just before a day has passed, and must stay for a day.
	if cutoff := Cutoff(r, start.Add(2*day)); cutoff != start.Unix() {
		t.Errorf("two days after a window's start the cutoff is %d s past it", cutoff-start.Unix())
	}
	if moved := Next(At(r, start), start.Add(time.Hour)); moved.GetWindowSeconds() != aDay || moved.GetCutoff() != start.Unix()+3600-2*aDay {
		t.Errorf("an hour on, the retention is {%v}", moved)
	}
}

func TestNothingExpiresAfterALossOfHistoryUntilRetentionIsSetAgain(t *testing.T) {
	s := &fakeShard{catalog: catalog.New(0, 1, nil)}
	s.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}}})
	table := s.catalog.Reader().Table("t")
	retain := func() {
		request := &tampv1.AlterTableRequest{Table: "t", Id: uint64(table.ID()), Revision: table.Info().GetRevision(), Retention: At(&tampv1.Retention{Seconds: 100}, start)}
		if err := s.Alter(t.Context(), request); err != nil {
			t.Fatal(err)
		}
	}
	retain()
	s.apply(&wire.Command{Op: &wire.Command_Reincarnate{Reincarnate: &wire.Reincarnate{Incarnation: 2}}})
	if _, err := pass(t.Context(), s, start.Add(time.Minute), start.Add(time.Minute)); err == nil || s.stalled != 1 || table.Retention().GetCutoff() != start.Unix()-100 {
		t.Fatalf("the retention is {%v}, with %d tables stalled and the warning %v", table.Retention(), s.stalled, err)
	}
	retain()
	if _, err := pass(t.Context(), s, start.Add(time.Minute), start.Add(time.Minute)); err != nil || table.Retention().GetCutoff() != start.Unix()-40 {
		t.Fatalf("once resumed, the retention is {%v}: %v", table.Retention(), err)
	}
}

package retention

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAFastClockDropsNoLiveWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, answers := time.Now(), 0
		clock := NewClock(func(context.Context) ([]time.Time, int) { return []time.Time{time.Now(), time.Now()}[:answers], 2 })
		s := &fakeShard{catalog: catalog.New(0, 1, nil)}
		id := s.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}}}).GetTable().GetId()
		r := &tampv1.Retention{Seconds: 3600}
		if err := s.Alter(t.Context(), &tampv1.AlterTableRequest{Table: "t", Id: id, Retention: At(r, began)}); err != nil {
			t.Fatal(err)
		}
		if _, err := confirmedPass(t.Context(), s, clock, began.Add(time.Minute)); !errors.Is(err, errUnconfirmed) {
			t.Fatalf("with no other clock, the pass gave %v", err)
		}
		// It runs twice as fast as the others, which fall silent for a while.
		for _, answers = range []int{2, 1, 0, 0, 2, 2, 2, 2, 2, 2, 2, 2} {
			time.Sleep(time.Minute)
			_, _ = confirmedPass(t.Context(), s, clock, began.Add(2*time.Since(began)))
			if got := s.catalog.Reader().Table("t").Retention().GetCutoff(); got > Cutoff(r, time.Now()) || s.stalled == 0 && got != Cutoff(r, time.Now()) {
				t.Fatalf("after %v the cutoff is %d s ahead", time.Since(began), got-Cutoff(r, time.Now()))
			}
		}
		if s.stalled != 1 {
			t.Error("nothing reports the clock")
		}
	})
}

func TestASlowStoreDelaysRetentionWithoutStoppingIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storeTime := func() time.Time { return time.Now().Add(-time.Hour) }
		clock := NewClock(func(context.Context) ([]time.Time, int) { return []time.Time{storeTime()}, 1 })
		s := &fakeShard{catalog: catalog.New(0, 1, nil)}
		id := s.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}}}).GetTable().GetId()
		r := &tampv1.Retention{Seconds: 3600}
		if err := s.Alter(t.Context(), &tampv1.AlterTableRequest{Table: "t", Id: id, Retention: At(r, time.Now())}); err != nil {
			t.Fatal(err)
		}
		var err error
		for range 180 {
			time.Sleep(time.Minute)
			_, err = confirmedPass(t.Context(), s, clock, time.Now())
		}
		if lag := Cutoff(r, storeTime()) - s.catalog.Reader().Table("t").Retention().GetCutoff(); lag != 0 {
			t.Errorf("the cutoff is %d s behind the store's clock", lag)
		}
		if s.stalled != 1 || err == nil || !strings.Contains(err.Error(), "1h0m0s ahead") || strings.Contains(err.Error(), "resume") {
			t.Errorf("%d tables are reported, with %v", s.stalled, err)
		}
	})
}

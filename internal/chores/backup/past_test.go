package backup_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A table gains a row every 700 ms, and is merged now and then. Checkpoints and trims go on meanwhile.
func TestEveryTimeWithinTheDeleteDelayGivesItsRows(t *testing.T) {
	const delay, gap = 3 * time.Minute, 700 * time.Millisecond
	for _, fault := range []string{"none", "answers are slow", "the store is down", "the leader crashes", "the power is cut"} {
		t.Run(fault, func(t *testing.T) {
			options := onebox.Options{Members: 3}
			if fault == "answers are slow" {
				options.ChoreLag = gap
			}
			if fault == "the store is down" { // Commits go on for longer than a store lease.
				options = options.WithoutStoreLease()
			}
			inWorldOf(t, options, func(t *testing.T, w world) {
				w.Do(&wire.Command{Op: &wire.Command_CopyCluster{CopyCluster: &wire.ClusterRecord{Version: 9, Settings: delayOf(w, delay)}}})
				var times []time.Time
				const rows, faultAt = 500, 400
				for row := range rows {
					switch {
					case row == faultAt && fault == "the store is down":
						w.Store.Before(func(onebox.Request) error { return onebox.ErrDown })
					case row == faultAt && fault == "the leader crashes":
						w.Crash(w.Leader(w.Shard))
					case row == faultAt && fault == "the power is cut":
						w.Stop()
						time.Sleep(10 * time.Second)
						w = w.in(w.Image().Start(t))
					case row == faultAt+50:
						w.Store.Before(nil)
					}
					if w.Ingest(1); row%20 == 19 {
						w.Merge()
					}
					time.Sleep(gap / 2)
					times = append(times, time.Now())
					time.Sleep(gap / 2)
				}
				w.must(chores.Settle(t.Context(), w, w.Shard))
				// Nothing may fall due while the times are read.
				w.Stop()
				checked, now := 0, time.Now()
				var present *table.Image
				w.Look(w.Shard, func(c *catalog.Reader) { present = c.Table(w.Name).Image() })
				for i, at := range times {
					if now.Sub(at) >= delay {
						continue
					}
					past, err := w.alone().LoadTableAt(t.Context(), w.chain, 2, w.Name, at, "")
					w.must(err)
					if got := int(past.Info().GetRows()); got != i+1 || catalog.CondemnedOf(past.Image, present) != "" {
						t.Errorf("after row %d, at %v, the table had %d, or a file is condemned", i+1, at, got)
					}
					checked++
				}
				if checked < 200 {
					t.Errorf("only %d times were read", checked)
				}
			})
		})
	}
}

func delayOf(w world, delay time.Duration) (settings *tampv1.Settings) {
	w.Look(w.Shard, func(c *catalog.Reader) { settings = proto.CloneOf(c.Settings()) })
	settings.DeleteDelayMs = uint64(delay.Milliseconds())
	return settings
}

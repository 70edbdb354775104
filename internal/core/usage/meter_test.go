package usage

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

func (m *Meter) of(id wire.TableID) *Counts {
	if counts := m.Find(id); counts != nil {
		return counts
	}
	return m.Begin(id, fmt.Sprint(id))
}

func everyTable(string) bool { return true }

func TestTheWindowCoversTheLastMinuteOrSinceTheRestart(t *testing.T) {
	var m Meter
	began := 100 * time.Second
	m.of(9).Commits++
	m.Restart(began)
	for now := began + time.Second; now <= began+5*time.Minute; now += time.Second {
		m.of(1).Commits++
		m.SetTime(now)
		r := m.Read(now)
		tables, _ := r.Sum(everyTable)
		if r.Window < min(Window, now-began) || r.Window > min(Window+period, now-began) || len(tables) != 1 || tables[0].Commits != r.Window.Seconds() {
			t.Fatalf("after %v, a window of %v has %v", now-began, r.Window, tables)
		}
	}
	if total := m.Totals().Commits; total != 301 {
		t.Errorf("the total is %v", total)
	}
}

func TestAReadingNeverChanges(t *testing.T) {
	var m Meter
	m.of(1).Commits++
	r := m.Read(time.Second)
	m.of(1).Commits++
	m.SetTime(time.Hour)
	if tables, _ := r.Sum(everyTable); tables[0].Commits != 1 {
		t.Errorf("it has %v", tables)
	}
}

func TestAmongAMillionTablesMemoryIsBoundedAndTheBusyOnesAreExact(t *testing.T) {
	const tables, busy, large = 1_000_000, 2_000_001, 2_000_002
	var m Meter
	for id := range wire.TableID(tables) {
		*m.of(id + 1) = Counts{Commits: 1, IngestedBytes: 1000}
		if id%100 == 0 {
			m.of(busy).Commits++
		}
		if id == tables/2 {
			m.of(large).IngestedBytes += 1 << 30
		}
	}
	named, sum := m.Read(time.Second).Sum(everyTable)
	found := map[wire.TableID]float64{}
	for _, table := range named {
		sum.Add(&table.Counts)
		found[table.ID] = cmp.Or(table.Commits, table.IngestedBytes)
	}
	if len(named) > maxTables || found[busy] != tables/100 || found[large] != 1<<30 || sum.Commits != tables+tables/100 || sum != m.Totals() {
		t.Errorf("%d tables are named, the busy one has %v and the large one %v, and the sum is %v", len(named), found[busy], found[large], sum)
	}
}

func TestRequestsFollowTheSizesOfFiles(t *testing.T) {
	for _, c := range []struct {
		count func(*Counts)
		want  Counts
	}{
		{func(c *Counts) { c.Uploaded(3, 3*partBytes) }, Counts{UploadWrites: 3}},
		{func(c *Counts) { c.Uploaded(1, partBytes+1) }, Counts{UploadWrites: 4, Reads: 1}},
		{func(c *Counts) { c.Uploaded(1, 100); c.Packed(4) }, Counts{UploadWrites: 0.25}},
		{func(c *Counts) { c.ReadInput(2, 8<<20, false) }, Counts{Reads: 4}},
		{func(c *Counts) { c.ReadInput(2, 8<<20, true) }, Counts{Reads: 2}},
		{func(c *Counts) { c.Merged(2, 10) }, Counts{MergedBytes: 10, MergeWrites: 2, Reads: 2}},
	} {
		var got Counts
		if c.count(&got); got != c.want {
			t.Errorf("got %+v, want %+v", got, c.want)
		}
	}
}

package catalog

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
)

// describeTables has all that a restore takes from a backup.
func describeTables(c *Catalog) string {
	var text strings.Builder
	for t := range c.Reader().TablesAfter(0) {
		if t.state.Dropped {
			continue
		}
		h := t.state.WholeHeader()
		h.Collected, h.Held, h.Condemned, h.Released, h.Kept, h.KeptRecently = 0, nil, nil, 0, 0, 0
		fmt.Fprintln(&text, h, t.state.Size, t.state.Pairs, c.Reader().Table(t.state.Spec.GetName()) == t)
		for run := range t.Runs {
			fmt.Fprintf(&text, "%q\n", run.Record)
		}
	}
	fmt.Fprintln(&text, len(c.state.tables.byName), maps.Collect(c.state.tables.ledger.entries.All))
	return text.String()
}

func wantRestorable(t *testing.T, present, past *Catalog) {
	t.Helper()
	want, _ := liveIn(past)
	head := reloaded(t, present)
	if err := head.Offline().Rewind(past); err != nil {
		t.Fatal(err)
	}
	// It is now fit only to be frozen, so what is checked is the state that a replica would adopt.
	adopted, err := Load(bytes.NewReader(snapshotOf(t, head)))
	if err != nil {
		t.Fatal(err)
	}
	if got, _ := liveIn(reloaded(t, adopted)); !maps.Equal(got, want) {
		t.Fatalf("the restore has the files %v, not %v", got, want)
	}
}

func TestAnyLaterStateLeadsBackToTheStartOfEachEpochWhoseTagIsUnsettled(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		c := newBackedUp()
		s := &scrambler{Rand: rand.New(rand.NewPCG(seed, 1)), c: c.Catalog}
		starts := map[uint64]string{}
		for life := range uint64(4) {
			for range s.IntN(150) {
				s.next()
			}
			if life == 3 {
				break
			}
			c.Catalog = reloaded(t, s.c)
			before := c.Reader().Backups().GetLast()
			if c.do(c.coldStart(life + 1)); c.Reader().Backups().GetLast() > before {
				starts[c.Reader().Backups().GetLast()] = describeTables(c.Catalog)
			}
			s.c = c.Catalog
		}
		for hold, want := range starts {
			past := reloaded(t, s.c)
			if err := past.Offline().BackToEpoch(hold); err != nil {
				t.Fatal(err)
			}
			if got := describeTables(past); got != want {
				t.Fatalf("seed %d: tag %d has\n%s\nand its epoch began with\n%s", seed, hold, got, want)
			}
			wantRestorable(t, s.c, past)
		}
	}
}

func TestTheWayBackGoesOnceItsTagIsSettled(t *testing.T) {
	t.Parallel()
	c := newBackedUp()
	c.do(c.beginIngest(2 * tidyRunsPerEntry))
	c.do(c.coldStart(1))
	first := describeTables(c.Catalog)
	// The second epoch begins with a drop half tidied.
	c.do(c.dropCommand())
	c.do(c.beginIngest(1))
	c.do(c.cutNext())
	settle := &wire.Settled{Name: c.Reader().Chain().LastNamed(), Count: c.Reader().Chain().GetNamed()}
	c.do(c.coldStart(2))
	c.dropAll()
	if past := reloaded(t, c.Catalog); past.Offline().BackToEpoch(1) != nil || describeTables(past) != first {
		t.Error("the first tag is not of its epoch's start")
	}

	c.do(c.ofChain(&wire.ChainStep{Step: &wire.ChainStep_Settled{Settled: settle}}))
	if past := reloaded(t, c.Catalog); past.Offline().BackToEpoch(1) == nil || past.Offline().BackToEpoch(2) != nil {
		t.Error("the state should lead back only to the second tag")
	} else if live, _ := liveIn(past); len(live) != 1 {
		t.Errorf("the second tag has %d files", len(live))
	} else {
		wantRestorable(t, c.Catalog, past)
	}
	c.do(c.cutNext())
	if c.settle(); undoing.of(c.state.parts).save() != nil {
		t.Error("something is left once both are settled")
	}
}

package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func chainStepOf(c *Catalog, step *wire.ChainStep) {
	step.Tenure = c.Reader().Chain().GetTenure()
	c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Chain{Chain: step}}}})
}

func cutLink(c *Catalog) {
	chainStepOf(c, &wire.ChainStep{Step: &wire.ChainStep_Cut{Cut: &wire.Cut{Name: fmt.Sprintf("turn-%08x", c.Reader().Chain().Next())}}})
}

func settleLastLink(c *Catalog) {
	chainStepOf(c, &wire.ChainStep{Step: &wire.ChainStep_Settled{Settled: &wire.Settled{Name: c.Reader().Chain().LastNamed(), Count: c.Reader().Chain().GetNamed()}}})
}

func agreeLastLink(c *Catalog) {
	chainStepOf(c, &wire.ChainStep{Step: &wire.ChainStep_Agreed{Agreed: &wire.LinkDigest{Count: c.Reader().Chain().GetNamed()}}})
}

func passTheDelay(c *Catalog) {
	c.Apply(&wire.Entry{TimeMs: c.Reader().TimeMs() + 2*c.Reader().DeleteDelay().Milliseconds()})
}

// condemnAll lets the delay pass, and takes all garbage as far as the collector.
func condemnAll(c *Catalog) {
	passTheDelay(c)
	c.Apply(&wire.Entry{Commands: c.Reader().Condemnations(1000)()})
	cutLink(c)
	settleLastLink(c)
	agreeLastLink(c)
}

func deletable(c *Catalog) (removals int) {
	for _, g := range collect.OpenGarbage(c.Reader().DueGarbage(10)) {
		for range g.Due {
			removals++
		}
	}
	return removals
}

// importAndDrop makes garbage of so many files, with paths of some length.
func importAndDrop(c *backedUp, files, pathBytes int) {
	req := &tampv1.ImportRequest{Table: "t", Id: rules.MaxShards}
	for i := range files {
		path := fmt.Sprintf("old/%s-%d-%d", strings.Repeat("x", pathBytes), c.Reader().Table("t").state.Version, i)
		req.Runs = append(req.Runs, &tampv1.Run{Files: []*tampv1.File{{Path: path, Bytes: 1, Rows: 1}}})
	}
	c.do(&wire.Command{Op: &wire.Command_Import{Import: req}})
	c.do(dropOf(c, &tampv1.Cells{}))
	c.finishTidying()
}

func TestGarbageReachesTheCollectorOnlyOnceItsCondemnationIsSettledAndAgreed(t *testing.T) {
	c := newBackedUp()
	importAndDrop(c, 1, 1)
	early := &wire.Condemn{Table: rules.MaxShards, Through: 1, Incarnation: c.Reader().Incarnation()}
	c.do(&wire.Command{Op: &wire.Command_Condemn{Condemn: early}})
	for i, step := range []func(*Catalog){
		passTheDelay, cutLink, settleLastLink, agreeLastLink,
		func(c *Catalog) { c.Apply(&wire.Entry{Commands: c.Reader().Condemnations(10)()}) }, cutLink, settleLastLink,
	} {
		step(c.Catalog)
		c.do(&wire.Command{Op: &wire.Command_Collected{Collected: collectedThrough(c.Catalog, 1)}})
		revivable := len(slices.Collect(c.Reader().Table("t").Uncondemned)) > 0
		if deletable(c.Catalog) > 0 || c.Reader().GarbageFiles() != 1 || revivable != (i < 4) {
			t.Fatalf("after step %d: %d removals to delete, %d files of garbage, revivable %t", i, deletable(c.Catalog), c.Reader().GarbageFiles(), revivable)
		}
	}
	if agreeLastLink(c.Catalog); deletable(reloaded(t, c.Catalog)) != 1 {
		t.Error("it never does")
	}
}

func TestSteadyCondemningDoesNotKeepGarbageWaitingForALaterLink(t *testing.T) {
	c := newBackedUp()
	condemnMore := func() {
		passTheDelay(c.Catalog)
		c.Apply(&wire.Entry{Commands: c.Reader().Condemnations(10)()})
	}
	for round := 1; round <= 3; round++ {
		c.applier.addGarbage(c.Reader().Table("t"), nil, 0, 0, Successor{})
		condemnMore()
		cutLink(c.Catalog)
		c.applier.addGarbage(c.Reader().Table("t"), nil, 0, 0, Successor{})
		condemnMore()
		settleLastLink(c.Catalog)
		agreeLastLink(c.Catalog)
		if condemnMore(); deletable(c.Catalog) != 2*round-1 {
			t.Fatalf("after link %d, %d removals can be deleted", round, deletable(c.Catalog))
		}
	}
}

// The log names removals by their numbers, so a release that packs runs in another way must number them alike.
func TestTheNumbersOfRemovalsDoNotDependOnPackedSizes(t *testing.T) {
	short, long := newBackedUp(), newBackedUp()
	importAndDrop(short, 3000, 1)
	importAndDrop(long, 3000, 300)
	if a, b := short.Reader().Table("t").state.Garbage.Last(), long.Reader().Table("t").state.Garbage.Last(); a != b || a < 2 {
		t.Errorf("%d removals with short paths, and %d with long ones", a, b)
	}
}

package nametree

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/segment"
)

func entriesOf(m map[string]string) (entries []Entry) {
	for _, name := range slices.Sorted(maps.Keys(m)) {
		entries = append(entries, Entry{name, m[name]})
	}
	return entries
}

// cool makes every item cold.
func cool(p *pager.Pager) {
	p.Writer().Checkpoint(nil)
	p.Rotate()
	p.Rotate()
}

func TestATreeIsAMapAndWritesWithoutReading(t *testing.T) {
	for seed := range uint64(8) {
		store, p, random := segment.NewMemory(), &pager.Pager{}, rand.New(rand.NewPCG(seed, 0))
		store.SegmentBytes = 32 << 10
		p.Use(segment.NewWriter(store))
		tree, model := Open(p, segment.Ref{}), map[string]string{}
		anyName := func() string { return fmt.Sprint(strings.Repeat("n", int(seed)*35), random.IntN(10<<seed)) }
		for step := range 60 {
			frozen, before, changes := tree.Frozen(p.View()), entriesOf(model), map[string]string{}
			for range random.IntN(50) {
				name := anyName()
				changes[name] = fmt.Sprint(step, strings.Repeat("v", random.IntN(900)))
				tree.Keep(name)
			}
			cool(p)
			p.ResetCounts()
			for some := range slices.Chunk(entriesOf(changes), 1+random.IntN(30)) {
				tree.Write(1, some)
			}
			if _, stalls := p.Counts(); stalls > 0 {
				t.Fatalf("seed %d, step %d: a write waited for the disk", seed, step)
			}
			maps.Copy(model, changes)
			cleanOne(t, &tree, random)
			tree = Open(p, tree.Root())
			if name := anyName(); tree.Get(name) != model[name] || !slices.Equal(slices.Collect(tree.All), entriesOf(model)) || !slices.Equal(slices.Collect(frozen.All), before) {
				t.Fatalf("seed %d, step %d: the tree or its copy is wrong", seed, step)
			}
			if err := p.Writer().Check(tree.EachRef); err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
		for name, want := range model {
			if tree.Get(name) != want {
				t.Fatalf("seed %d: %s has the wrong value", seed, name)
			}
		}
		tree.Discard()
		if err := p.Writer().Check(tree.EachRef); err != nil || !tree.Root().IsZero() {
			t.Errorf("seed %d: after a discard: %v", seed, err)
		}
	}
}

func cleanOne(t *testing.T, tree *Tree, random *rand.Rand) {
	set := tree.pager.Writer().Checkpoint(nil).Set
	if len(set.Segments()) == 0 {
		return
	}
	id := set.Segments()[random.IntN(len(set.Segments()))].ID
	items, err := set.Items(id)
	for _, item := range items {
		tree.Move(item.Owner, item.Ref, item.Data)
	}
	if err != nil || tree.pager.Writer().Has(id) {
		t.Fatalf("a segment outlived its cleaning: %v", err)
	}
}

// A writer of a log changes one producer of each table at a time.
func BenchmarkWriteOneOfAThousand(b *testing.B) {
	p := &pager.Pager{}
	p.Use(segment.NewWriter(segment.NewMemory()))
	tree := Open(p, segment.Ref{})
	var all []Entry
	for i := range 1000 {
		all = append(all, Entry{fmt.Sprintf("prod.metrics.samples.v2-%04d", i), "a sequence and two summaries"})
	}
	tree.Write(1, all)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		tree.Write(1, all[i*37%len(all):][:1])
		tree.Release()
	}
}

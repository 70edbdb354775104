package hashtrie

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/segment"
)

func newPager(store segment.Store) *pager.Pager {
	p := &pager.Pager{}
	p.Use(segment.NewWriter(store))
	return p
}

func until(p *pager.Pager, f func()) {
	for !p.Try(f) {
		for _, at := range p.TakeWanted() {
			p.Arrived(at, p.View().Read(at))
		}
	}
}

func holds(trie Trie, model map[uint64]Value) bool {
	var hashes []uint64
	for hash, v := range trie.All {
		if hashes = append(hashes, hash); v != model[hash] {
			return false
		}
	}
	return slices.Equal(hashes, slices.Sorted(maps.Keys(model))) && trie.Len() == uint64(len(model))
}

func TestATrieIsAMapWhereverItsNodesAre(t *testing.T) {
	for seed, mask := range []uint64{math.MaxUint64, 1<<13 - 1, 0xfff << 52, 0x8080808080808f8f} {
		p, random := newPager(segment.NewMemory()), rand.New(rand.NewPCG(uint64(seed), 0))
		trie, model := New(p), map[uint64]Value{}
		for round := range 40 {
			frozen, before := trie.Frozen(), maps.Clone(model)
			for range random.IntN(1000) {
				hash, v := random.Uint64()&mask, Value{random.Uint64N(3), random.Uint64N(3)}
				until(p, func() { trie.Need(hash) })
				if old := trie.Set(hash, v); old != model[hash] {
					t.Fatalf("seed %d: %x had %v, not %v", seed, hash, old, model[hash])
				}
				if model[hash] = v; v == (Value{}) {
					delete(model, hash)
				}
			}
			if trie.Save(1, random.IntN(200)) > 0 {
				root := string(trie.AppendRoot(nil))
				if trie = New(p); trie.Open(root) != nil || trie.Open(root[1:]) == nil || p.DirtyBytes() != 0 {
					t.Fatalf("seed %d: it opens wrongly, or has %d dirty bytes", seed, p.DirtyBytes())
				}
			}
			cleanOne(t, &trie, random)
			_, stalls := p.Counts()
			if err := p.Writer().Check(trie.EachRef); err != nil || stalls > 0 || !holds(frozen, before) || !holds(trie.Frozen(), model) {
				t.Fatalf("seed %d, round %d: the trie or its copy is wrong, or it had %d stalls: %v", seed, round, stalls, err)
			}
		}
	}
}

func cleanOne(t *testing.T, trie *Trie, random *rand.Rand) {
	p := trie.pager
	set := p.Writer().Checkpoint(nil).Set
	p.Rotate()
	if p.Rotate(); len(set.Segments()) == 0 {
		return
	}
	id := set.Segments()[random.IntN(len(set.Segments()))].ID
	items, err := set.Items(id)
	for _, item := range items {
		until(p, func() { trie.Move(item.Ref, item.Data) })
	}
	if err != nil || p.Writer().Has(id) {
		t.Fatalf("a segment outlived its cleaning: %v", err)
	}
}

// A forgetful store counts what is written, and keeps only the segments that are in use.
type forgetful struct {
	*segment.Memory
	written int
}

func (f *forgetful) Create(_ segment.Info, data []byte) segment.File {
	f.written += len(data)
	return segment.FileOf(data)
}

// It saves, and lets go of all that it has read, after every ten of the largest imports.
func BenchmarkFilling(b *testing.B) {
	const hashesPerSave = 100_000
	for _, hashes := range []int{5_000_000, 50_000_000} {
		b.Run(fmt.Sprint(hashes), func(b *testing.B) {
			for b.Loop() {
				store, random := &forgetful{Memory: segment.NewMemory()}, rand.New(rand.NewPCG(1, 1))
				p := newPager(store)
				trie := New(p)
				for i := range hashes {
					if trie.Set(random.Uint64(), Value{1, 1}); i%hashesPerSave == 0 {
						saveAndClean(&trie)
					}
				}
				_, reads := p.Counts()
				b.ReportMetric(float64(store.written)/float64(hashes), "written-B/hash")
				b.ReportMetric(float64(reads)/float64(hashes), "reads/hash")
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*hashes), "ns/hash")
		})
	}
}

func saveAndClean(trie *Trie) {
	disk := trie.pager.Writer()
	for victim, _ := disk.Victim(false); victim != 0; victim, _ = disk.Victim(false) {
		items, _ := disk.Set().Items(victim)
		for _, item := range items {
			trie.Move(item.Ref, item.Data)
		}
	}
	trie.Save(1, math.MaxInt)
	trie.pager.Rotate()
	trie.pager.Rotate()
}

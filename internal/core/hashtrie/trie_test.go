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

func newSmall(p *pager.Pager) Trie {
	trie := New(p)
	trie.fullEntries = 2 * pageEntries
	return trie
}

func until(p *pager.Pager, f func()) {
	for !p.Try(f) {
		readWanted(p)
	}
}

func readWanted(p *pager.Pager) {
	for _, at := range p.TakeWanted() {
		p.Arrived(at, p.View().Read(at))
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
		trie, model := newSmall(p), map[uint64]Value{}
		for round := range 40 {
			frozen, before := trie.Frozen(), maps.Clone(model)
			for range random.IntN(1000) {
				hash, v := random.Uint64()&mask, Value{random.Uint64N(3), random.Uint64N(3)}
				var mayHave []uint64
				until(p, func() { mayHave = trie.Need([]uint64{hash, ^hash}) })
				if old := trie.Set(hash, v); old != model[hash] || old != (Value{}) && !slices.Contains(mayHave, hash) {
					t.Fatalf("seed %d: %x had %v, not %v", seed, hash, old, model[hash])
				}
				if trie.Get(hash) != v {
					t.Fatalf("seed %d: %x did not take its value", seed, hash)
				}
				if model[hash] = v; v == (Value{}) {
					delete(model, hash)
				}
			}
			for range random.IntN(40) {
				trie.Merge()
				readWanted(p)
			}
			if trie.Save(random.IntN(3)) > 0 {
				root := string(trie.AppendRoot(nil))
				if trie = newSmall(p); trie.Open(root) != nil || new(New(p)).Open(root[:len(root)-1]) == nil || p.DirtyBytes() != 0 {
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
		until(p, func() { trie.Move(item.Data) })
	}
	if err != nil || p.Writer().Has(id) {
		t.Fatalf("a segment outlived its cleaning: %v", err)
	}
}

func TestATrieKeepsWhatItHadBeforeItsDisk(t *testing.T) {
	p, random := &pager.Pager{}, rand.New(rand.NewPCG(1, 0))
	trie, model := newSmall(p), map[uint64]Value{}
	for i := range uint64(10_000) {
		if i == 8000 {
			p.Use(segment.NewWriter(segment.NewMemory()))
		}
		hash := random.Uint64() >> 51 << 51
		trie.Set(hash, Value{1, i})
		model[hash] = Value{1, i}
	}
	if saveAndClean(&trie); !holds(trie.Frozen(), model) || p.DirtyBytes() != 0 {
		t.Fatalf("the trie is wrong, or has %d dirty bytes", p.DirtyBytes())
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

// fill returns the bytes written and the items read for each hash. After each save it lets go of all that it has read.
func fill(newTrie func(*pager.Pager) Trie, hashes, hashesPerSave int) (written, reads float64) {
	store, random := &forgetful{Memory: segment.NewMemory()}, rand.New(rand.NewPCG(1, 1))
	store.SegmentBytes = min(store.SegmentBytes, 64*hashesPerSave)
	trie := newTrie(newPager(store))
	for i := range hashes {
		if trie.Set(random.Uint64(), Value{1, 1}); i%hashesPerSave == 0 {
			saveAndClean(&trie)
		}
	}
	_, stalls := trie.pager.Counts()
	return float64(store.written) / float64(hashes), float64(stalls) / float64(hashes)
}

func TestAHashIsWrittenOnlyOnceForEachLevel(t *testing.T) {
	const levels = 7 // The root's batches, and those of the 4^6 nodes that 300,000 hashes may reach.
	if written, _ := fill(newSmall, 300_000, 1000); written > 2*levels*entryBytes {
		t.Fatalf("%.0f bytes were written for each hash, with heads and cleaning", written)
	}
}

// It saves after every ten of the largest imports. The reads leave out those of merges, which are in order.
func BenchmarkFilling(b *testing.B) {
	for _, hashes := range []int{5_000_000, 50_000_000} {
		b.Run(fmt.Sprint(hashes), func(b *testing.B) {
			for b.Loop() {
				written, reads := fill(New, hashes, 100_000)
				b.ReportMetric(written, "written-B/hash")
				b.ReportMetric(reads, "reads/hash")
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
			trie.Move(item.Data)
		}
	}
	trie.Save(math.MaxInt)
	trie.MergeAll()
	trie.pager.Rotate()
	trie.pager.Rotate()
}

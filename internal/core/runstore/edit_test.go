package runstore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/pager"
)

// Old logs must replay to the bytes that unpacking and packing gave.
func TestAnEditPacksWhatUnpackedFilesWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	key := func(n int) string { return fmt.Sprintf("%04d", n) }
	file := func(n int) File {
		f := File{Name: key(n), Bytes: 1, Rows: 1, MinKey: key(n), MaxKey: key(n + 1), Blob: strings.Repeat("b", random.IntN(400))}
		f.Flags, f.Origin.Counter = FileFlags(random.Uint64())&(HasDigest|HasTombstones|Purged), random.Uint64N(3)
		return f
	}
	list, facts := NewList(new(pager.Pager)), &Facts{TombstoneMs: Never}
	var stored [4]string
	for range 3000 {
		at := Place{Position: Position(1 + random.IntN(len(stored)))}
		var (
			run   *Run
			files []File
		)
		if record := stored[at.Position-1]; record != "" {
			run = new(First(record))
			files = run.AppendFiles(nil)
		}
		first := 2 * random.IntN(40)
		end := first + 2*random.IntN(30)
		e := Edit{Removes: end > first, MinKey: key(first), MaxKey: key(end - 1)}
		for n, inserts := first, random.IntN(2) == 0; n < end && inserts; n += 2 {
			e.Inserts = append(e.Inserts, file(n))
		}
		files = append(slices.DeleteFunc(files, func(f File) bool { return f.MinKey >= key(first) && f.MinKey < key(end) }), e.Inserts...)
		slices.SortFunc(files, func(a, b File) int { return strings.Compare(a.MinKey, b.MinKey) })

		seen, got, want := 0, "", ""
		packed := e.Apply(run, func(*File) { seen++ })
		if len(files) > 0 {
			got, want = packed.Record(at, 7, facts), string(AppendRecord(nil, at, 7, facts, files))
		}
		if got != want || seen != len(files) {
			t.Fatalf("saw %d of %d files, and packed\n%q, not\n%q", seen, len(files), got, want)
		}
		list.Put(at, got)
		stored[at.Position-1] = want
		var all strings.Builder
		for run := range list.Stored(Place{}) {
			all.WriteString(run.Record)
		}
		if want := strings.Join(stored[:], ""); all.String() != want || list.Digest() != sumRecords(want) {
			t.Fatal("the list, or its digest, is not that of the records that were put")
		}
	}
}

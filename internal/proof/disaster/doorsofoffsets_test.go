package disaster

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
)

// So many commits that their producer has forgotten the second.
const forgetfulCommits = 35

func (r *rig) putManyStretches(table string) {
	r.tamp("table", "create", table, "--append-only")
	r.tamp("pause", table, "--merging")
	for i := range uint64(forgetfulCommits) {
		must(r.t, r.putStretch(table, 10*i, 10*i+10))
	}
}

// untraced counts the files whose offsets are not known. Wrong ones fail the test. File number i must be from offset 10 i.
func (o operator) untraced(table string, files int) (count int) {
	o.t.Helper()
	paths := o.liveFiles(table)
	if len(paths) != files {
		o.t.Fatalf("table %s has %d files, want %d", table, len(paths), files)
	}
	for i, path := range paths {
		trace, err := o.client().TraceFile(o.ctx, table, path)
		must(o.t, err)
		var named []string
		for _, in := range trace.Ingests {
			if in.From != nil { // A table's restore commits with a sequence of its own.
				named = append(named, fmt.Sprint(in.Producer, " ", in.GetFrom(), " ", in.Sequence))
			}
		}
		if len(named) == 0 {
			count++
		} else if !slices.Equal(named, []string{fmt.Sprint("log ", 10*i, " ", 10*i+10)}) {
			o.t.Errorf("file %d of table %s is traced to %q", i, table, named)
		}
	}
	return count
}

func TestAFileHasItsOffsetsAfterASalvageAndARestoreOfTheCluster(t *testing.T) {
	r := start(t, oneNode)
	r.putManyStretches("t")
	r.loseTo(func() { must(t, r.putStretch("t", 10*forgetfulCommits, 10*forgetfulCommits+10)) }, func() {})
	r.tamp("salvage")
	if n := r.untraced("t", forgetfulCommits+1); n > 0 {
		t.Errorf("after a salvage, %d files have no offsets", n)
	}
	r.awaitShipped()
	r.takeDisks()
	r.boot(nil)
	r.tamp(r.restore("latest", r.store)...)
	if n := r.untraced("t", forgetfulCommits+1); n > 0 {
		t.Errorf("after a restore, %d files have no offsets", n)
	}
}

func TestKnownBugTheFilesOfACopyOfATableHaveNoOffsets(t *testing.T) {
	r := start(t, oneNode)
	r.putManyStretches("t")
	clone := r.spare()
	r.tamp(cloneOnto(clone)...)
	r.tamp("table", "restore", "t", "--backup", "latest", "--as", "copy")
	var wrong error
	want := func(way string, o operator, table string) {
		if n := o.untraced(table, forgetfulCommits); n > 0 {
			wrong = errors.Join(wrong, fmt.Errorf("%d files of %s have no offsets", n, way))
		}
	}
	want("a clone", clone, "t")
	want("a restored table", r.operator, "copy")
	want("an imported export", r.importer("next", r.handOver()), "t")
	known.Bug(t, wrong)
}

package rules

import (
	"fmt"
	"path"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func addPaths(f *testing.F) {
	for _, path := range []string{
		"a/b/0000002a/64/7-0.sst", "a/b/0000002A/64/7-x", "a/b/0000002a/064/7-x", "0000002a/64/7-x", "a/b/0000002a/64/7-x/y",
		"a/b/0000002a/64/h7-0.sst", "a/b/0000002a/64/v7-notes", "a/b/0000002a/64/hh7-x", "a/b/0000002a/64/7-/x", "a/b/0000002a/64/h7-/x",
		"a/b/0000002a/64/h7-", "a/b/0000002a/64/h7-7-x", "a/b/0000002a/64/7-h7-x",
	} {
		f.Add(path)
	}
}

func FuzzParsePath(f *testing.F) {
	addPaths(f)
	f.Fuzz(func(t *testing.T, path string) {
		n, ok := ParsePath("a/b", path)
		name := strings.TrimPrefix(n.Name, laneMark)
		plain := fmt.Sprintf("a/b/%08x/%d/%d-%s", n.Incarnation, n.Table, n.Counter, name)
		inLane := fmt.Sprintf("a/b/%08x/%d/%c%d-%s", n.Incarnation, n.Table, 'a'+n.Counter%26, n.Counter, name)
		if ok != ((path == plain || path == inLane) && validName(name) && n.Counter != 0) {
			t.Fatalf("ParsePath(%q) = %+v, %v", path, n, ok)
		}
	})
}

// If a sweep read a path as another name than the commit stored, it would take a live file for an orphan.
func FuzzACommitAndASweepAgreeOnAName(f *testing.F) {
	addPaths(f)
	f.Fuzz(func(t *testing.T, path string) {
		var result wire.Result
		result.Unpack(ResultOf(&tampv1.CommitRequest{
			Token: &tampv1.Token{Incarnation: 42, Counter: 7}, Runs: []*tampv1.Run{{Files: []*tampv1.File{{Path: path, Rows: 1, Bytes: 1}}}},
		}))
		if result.Rare != nil {
			if n, ok := ParsePath("a/b", path); ok && n.Incarnation == 42 && n.Counter == 7 && n.Table != 0 {
				t.Fatalf("%q was refused: %s", path, result.Rare.Fault)
			}
			return
		}
		run := runstore.First(result.Runs)
		stored := ObjectName{Incarnation: 42, Table: result.Table, Counter: 7, Name: run.AppendFiles(nil)[0].Name}
		if n, ok := ParsePath(result.Root, path); !ok || n != stored {
			t.Fatalf("%q was stored as %+v, and parses as %+v, %v", path, stored, n, ok)
		}
	})
}

func TestATablesPrefixesRiseInManyPlaces(t *testing.T) {
	starts := map[byte]int{}
	for counter := range uint64(260) {
		prefix := Prefix("a", 64, &tampv1.Token{Counter: 1_000_000 + counter})
		folder, last := path.Split(prefix)
		if starts[last[0]]++; last >= AfterEveryName || PrefixIn(folder, 1_000_000+counter) != prefix {
			t.Fatalf("%q sorts after every name, or a client would make another", prefix)
		}
	}
	if len(starts) != 26 || starts['q'] != 10 {
		t.Errorf("the prefixes start with %v", starts)
	}
}

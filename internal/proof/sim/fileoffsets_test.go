package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// watch looks at a world now and then, and at each call. It draws nothing, so the seed's run stays as it was.
func (w *world) watch(see func(*tampv1.Call), look func(*world)) {
	calls := 0
	w.plan.tamper = func(call *tampv1.Call) {
		if see(call); calls%50 == 0 {
			for _, each := range w.worlds {
				if !each.ended {
					look(each)
				}
			}
		}
		calls++
	}
}

// sentOffsets has, by a file's path, the offsets of each commit that named it.
type sentOffsets map[string][]string

func stretch(producer string, from, to uint64) string {
	return fmt.Sprint(producer, " ", from, " to ", to)
}

func (sent sentOffsets) see(call *tampv1.Call) {
	if commit := call.GetCommit(); commit.GetOffsets() != nil {
		for _, run := range commit.GetRuns() {
			for _, f := range run.GetFiles() {
				sent[f.GetPath()] = append(sent[f.GetPath()], stretch(commit.GetProducer(), commit.GetOffsets().GetFrom(), commit.GetOffsets().GetTo()))
			}
		}
	}
}

func (sent sentOffsets) look(w *world) {
	judge := func(kind, path string, named []*tampv1.PastIngest) {
		switch {
		case len(named) == 0 && sent[path] == nil:
		case len(named) == 1 && slices.Contains(sent[path], stretch(named[0].GetProducer(), named[0].GetFrom(), named[0].GetSequence())):
			w.reach("offsets of " + kind)
		default:
			w.fail("%s, %s, is traced to %v, and was sent with the offsets %q", kind, path, named, sent[path])
		}
	}
	for _, spec := range w.plan.tables {
		for _, run := range w.peekRuns(spec) {
			for _, f := range run.GetFiles() {
				trace := catalog.Trace(w.peek(spec).Reader().Table(spec.GetName()).Image(), &tampv1.TraceFileRequest{Path: f.GetPath()})
				if sent[f.GetPath()] != nil {
					judge("a live file", f.GetPath(), trace.GetIngests())
				}
				for _, merge := range trace.GetMerges() {
					for i, input := range merge.GetInputs() {
						judge("an ancestor", input, slices.DeleteFunc(slices.Clone(merge.GetIngests()), func(in *tampv1.PastIngest) bool { return int(in.GetInput()) != i }))
					}
				}
			}
		}
	}
}

func TestFilesAndMergesKeepTheOffsetsThatWereSent(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, "1-12", func(seed uint64, trace io.Writer) Result {
		w, sent := newWorld(seed, trace), sentOffsets{}
		if seed%2 == 0 {
			w.planDisasters()
		}
		w.planOffsets()
		w.watch(sent.see, sent.look)
		return w.result(seed, t.Name())
	})
	if summary != nil {
		demandStates(t, summary, []string{"offsets of a live file", "offsets of an ancestor"})
	}
}

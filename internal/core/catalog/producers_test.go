package catalog

import (
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAReplayIsComparedWithTheFirstAndTheRecentCommits(t *testing.T) {
	const last = rememberedCommits + 5
	c := newBackedUp()
	commit := func(sequence, digest uint64) tampv1.VerdictKind {
		req, _ := c.ingestInto([]Cell{{}})
		req.Producer, req.Sequence, req.Runs[0].Files[0].Digest = "p", sequence, &digest
		return c.do(commitOf(req)).GetVerdict().GetKind()
	}
	for sequence := uint64(1); sequence <= last; sequence++ {
		commit(sequence, sequence)
	}
	c.Catalog = reloaded(t, c.Catalog)
	for sequence := uint64(1); sequence <= last; sequence++ {
		want := tampv1.VerdictKind_VERDICT_KIND_INVALID
		if sequence > 1 && sequence <= last-rememberedCommits {
			want = tampv1.VerdictKind_VERDICT_KIND_DUPLICATE
		}
		if same, other := commit(sequence, sequence), commit(sequence, sequence+1); same != tampv1.VerdictKind_VERDICT_KIND_DUPLICATE || other != want {
			t.Errorf("sequence %d of %d is %v with its own rows, and %v with others", sequence, last, same, other)
		}
	}
}

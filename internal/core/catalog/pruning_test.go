package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// prunerFor is for a table of hourly windows, tied to the columns tenant and time.
func prunerFor(t *testing.T, tenants predicate.Kind, where string) *predicate.Pruner {
	t.Helper()
	parsed, err := predicate.Parse(where)
	if err != nil {
		t.Fatal(err)
	}
	condition, err := predicate.Bind(parsed, func(name string) (predicate.Column, error) {
		if name == "tenant" {
			return predicate.Column{Type: predicate.Type{Kind: tenants}, IsPartition: true}, nil
		}
		return predicate.Column{Type: predicate.Type{Kind: predicate.Timestamp, Scale: 9}, IsWindow: name == "time"}, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return predicate.NewPruner(condition, false, 3600)
}

// withHours has tenants from -2 on, and hours from the tenth before 1970 on.
func withHours(tenants, hours int, joining *tampv1.Joining) *Catalog {
	return withImported(2*tenants*hours, func(n int) *tampv1.Run {
		run := oldRun(n)
		run.Partition, run.Window = fmt.Sprint(n/2/hours-2), int64(n/2%hours-10)*3600
		run.Window, _ = joining.HomeOf(run.Partition, run.Window)
		return run
	})
}

func TestSeekingListsWhatAVisitToEveryFileWould(t *testing.T) {
	joining := &tampv1.Joining{Joined: []*tampv1.Joined{{Seconds: 4 * 3600, Before: 12 * 3600, Target: 20 * 3600, NextPartition: "4"}}}
	owner := withHours(14, 40, joining).Reader().Table("t")
	owner.state.Joining = joining
	r, image := rand.New(rand.NewPCG(1, 1)), owner.state.ImageWith(owner.state.RunList.Frozen())
	var draw func(depth int) string
	draw = func(depth int) string {
		sign := []string{"=", "=", "!=", "<", "<=", ">", ">="}[r.IntN(7)]
		switch kind := r.IntN(8 - 2*depth); kind {
		case 0:
			return fmt.Sprintf("tenant %s '%d'", sign, r.IntN(16)-3)
		case 1:
			return fmt.Sprintf("tenant IN ('%d', '%d')", r.IntN(16)-3, r.IntN(16)-3)
		case 2, 3:
			return fmt.Sprintf("%s %s '%s'", []string{"time", "time", "other"}[r.IntN(3)], sign, time.Unix(r.Int64N(90)*1800-39600, r.Int64N(3)-1).UTC().Format(time.RFC3339Nano))
		default:
			return "(" + draw(depth+1) + []string{" AND ", " OR "}[kind%2] + draw(depth+1) + ")"
		}
	}
	for range 500 {
		where, request := draw(0), &tampv1.ListFilesRequest{}
		if r.IntN(4) == 0 {
			request.Partition = new(fmt.Sprint(r.IntN(12)))
		}
		if r.IntN(4) == 0 {
			request.MinWindow, request.MaxWindow = new(r.Int64N(10)*3600), new(r.Int64N(20)*3600)
		}
		pruner := prunerFor(t, []predicate.Kind{predicate.Exact, predicate.Bytes}[r.IntN(2)], where)
		var got, want []uint64
		listing.Runs(image, request, func(run *tampv1.Run) bool {
			if pruner.Shows(run, run.GetFiles()[0]) {
				want = append(want, run.GetPosition())
			}
			return true
		})
		listing.Changes(table.Update{Image: image, Pruner: pruner}, request, nil, func(run *tampv1.Run) bool {
			got = append(got, run.GetPosition())
			return true
		})
		if !slices.Equal(got, want) {
			t.Fatalf("%s, in %v: got %d runs, want %d", where, request, len(got), len(want))
		}
	}
}

type countingStore struct {
	*segment.Memory
	reads int
}

func (s *countingStore) Recall(ref segment.Ref) (string, bool) {
	s.reads++
	return s.Memory.Recall(ref)
}

func TestAFilterReadsNoPageBetweenItsCells(t *testing.T) {
	c, store := withHours(12, 2000, nil), &countingStore{Memory: segment.NewMemory()}
	store.SegmentBytes = 1
	c.Storage().UseDisk(segment.NewWriter(store))
	(&coldReplica{c, t, store.Memory}).sweep()
	image := c.Reader().Table("t").Image()
	count := func(where string) (runs, reads int) {
		store.reads = 0
		listing.Changes(table.Update{Image: image, Pruner: prunerFor(t, predicate.Exact, where)}, &tampv1.ListFilesRequest{}, nil, func(*tampv1.Run) bool {
			runs++
			return true
		})
		return runs, store.reads
	}
	_, all := count("tenant IS NOT NULL")
	runs, few := count("tenant IN (1, 9) AND (time = '1970-01-05' OR time = '1970-03-01')")
	if runs != 8 || few > 40 || all < 1000 {
		t.Errorf("%d runs took %d reads, and all of them %d", runs, few, all)
	}
}

func TestBoundsThatWouldHideRowsAreInvalid(t *testing.T) {
	for nulls, want := range map[int]tampv1.VerdictKind{2: tampv1.VerdictKind_VERDICT_KIND_INVALID, 3: tampv1.VerdictKind_VERDICT_KIND_COMMITTED} {
		outcome := applyLines(t, New(0, 1, nil), `create_table {spec {name: "t" format: "f"}}`, `begin_ingest {table: "t"}`,
			fmt.Sprintf(`commit {#1 runs {file(1, a, 3, a, c bounds: "\x01v\x20\x00\x0%d")}}`, nulls))
		if outcome.GetVerdict().GetKind() != want {
			t.Errorf("a file of 3 rows, with %d nulls and no values, got %v", nulls, outcome)
		}
	}
}

package tableops

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/quarrystone/tamp/internal/core/ancestry"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/packname"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A spare is a file of a table's folder, by itself or in a pack, that the catalog does not know. Two kinds may have rows that the store has lost:
//
//   - The uploads of a replay. The catalog keeps no digest of a merged file, so it cannot tell that a replay has a lost ancestor's
//     rows, and adds nothing. But the sweep keeps a table's orphans for as long as the table lacks a file.
//   - Inputs that Tamp had deleted, and that a store which was rolled back has again, or that lie in a pack which other files keep.
//
// Say that the ingests a and b were merged into x, and that b and x are lost. The producer replays b, which uploads b2.
// The merge of a and b2 has the digest of x, so it takes the place of x.
//
// From level 5, the record of x's merge has a mark that finds b2: see rebuildmarks.go. This file has the guesses for earlier merges.

const (
	// It starts the names of a rebuild's own outputs, so that no later rebuild takes those of failed tries for spares.
	rebuiltMark = "rebuilt-"
	// A rebuild guesses among at most this many spares for the lost ancestors that have no marks, the latest first.
	maxSpares = 2000
)

// spares finds those of one table.
type spares struct {
	conn  *connection
	store *s3store.Store
	table *tampv1.Table
	// all has them by rising token, once listed is set.
	all    []string
	listed bool
	sizes  map[string]uint64
	// byMark has the spares that were read whole, which are marked.
	byMark map[uint32]*tampv1.File
	marked map[string]bool
	// ancestors has the *tampv1.File of each ancestor that was read whole, by path. It is nil for one that could not be read.
	ancestors sync.Map
}

func newSpares(conn *connection, store *s3store.Store, table *tampv1.Table) *spares {
	return &spares{conn: conn, store: store, table: table, sizes: map[string]uint64{}, byMark: map[uint32]*tampv1.File{}, marked: map[string]bool{}}
}

// find returns the spares by rising token. Each recovery gives a table a new folder, and a replay may have come between any two.
func (s *spares) find(ctx context.Context) ([]string, error) {
	root := s.conn.Node.GetSettings().GetRoot()
	for after := ""; !s.listed; {
		page, err := s.store.List(ctx, root+"/", after)
		if err != nil {
			return nil, err
		}
		if s.listed = len(page) == 0; s.listed {
			slices.SortFunc(s.all, s.byToken)
			break
		}
		incarnation, _, isFolder := strings.Cut(strings.TrimPrefix(page[0].Path, root+"/"), "/")
		if after = page[0].Path; !isFolder {
			continue
		}
		after = root + "/" + incarnation + "0" // That is the next character after a slash.
		if folder := fmt.Sprintf("%s/%s/%d", root, incarnation, s.table.Id); s.tokenOf(folder+"/1-0") != 0 {
			paths, err := s.list(ctx, folder)
			if err != nil {
				return nil, err
			}
			s.all = append(s.all, paths...)
		}
	}
	return slices.Clone(s.all), nil
}

func (s *spares) list(ctx context.Context, folder string) ([]string, error) {
	paths, err := s.inPacks(ctx, folder)
	if err != nil {
		return nil, err
	}
	if err := s.store.Walk(ctx, folder+"/", func(e s3store.Entry) {
		if s.tokenOf(e.Path) != 0 && !strings.HasPrefix(ownName(e.Path), rebuiltMark) {
			paths, s.sizes[e.Path] = append(paths, e.Path), uint64(e.Bytes)
		}
	}); err != nil {
		return nil, err
	}
	return s.unused(ctx, paths)
}

// unused leaves out the paths that the catalog knows.
func (s *spares) unused(ctx context.Context, paths []string) (found []string, _ error) {
	const judgedAtOnce = 5000
	for some := range slices.Chunk(paths, judgedAtOnce) {
		asking, cancel := s.conn.Bound(ctx)
		unused, err := s.conn.FindUnused(asking, s.table.Id, some)
		if cancel(); err != nil {
			return nil, err
		}
		found = append(found, unused...)
	}
	return found, nil
}

// tokenOf returns the counter of the token under which a file was written, or 0 if the path is not one of Tamp's.
func (s *spares) tokenOf(file string) uint64 {
	if name, ok := rules.ParsePath(s.conn.Node.GetSettings().GetRoot(), file); ok {
		return name.Counter
	}
	return 0
}

func (s *spares) byToken(a, b string) int {
	return cmp.Or(cmp.Compare(s.tokenOf(a), s.tokenOf(b)), cmp.Compare(a, b))
}

// ownName returns what a file's writer put after the lease's prefix.
func ownName(file string) string {
	_, name, _ := strings.Cut(path.Base(file), "-")
	return rules.PlainName(name)
}

// trySpares puts spares in the places of a plan's lost files. A lost file with no ancestors is itself the only such place.
func (s *search) trySpares(ctx context.Context, plan ancestry.Plan) {
	if plan.IsWhole() || !canInspect(s.table.Spec) {
		return
	}
	var near []string
	if near, s.err = s.spares.find(ctx); s.err != nil {
		return
	}
	if len(plan.Opened) > 0 {
		near = near[max(0, len(near)-maxSpares):]
	}
	if s.err = s.lookFor(ctx, near); s.err != nil {
		return
	}
	// A lost ancestor may itself have been merged from any number of writes.
	near = s.inRange(near)
	s.tryInPlaceOfItself(ctx, near)
	s.tryAfterSurvivors(ctx, near, plan)
	if s.left = maxTries; len(plan.Opened) == 0 || !s.goesOn() {
		return
	}
	steps := 0
	for chosen := range choices(s.likeliestFirst(near, plan), len(plan.Lost)) {
		// Replays come in the order of their originals. Where there are fewer than lost files, any of the places may be theirs.
		slices.SortFunc(chosen, s.spares.byToken)
		for places := range combinations(plan.Lost, len(chosen)) {
			standIns := map[string]string{}
			for i, lost := range places {
				standIns[lost] = chosen[i]
			}
			inputs := s.inRange(plan.With(standIns))
			if s.tryOnce(ctx, recipe{inputs: inputs, spares: chosen}) {
				s.tryDeletions(ctx, inputs, chosen)
			}
			// Many choices of places give the same inputs, and those use up no try.
			if steps++; !s.goesOn() || steps == maxTries*maxTries {
				return
			}
			if !s.newestWins() {
				break
			}
		}
	}
}

// tryInPlaceOfItself tries each spare that looks like the lost file, and then the merge of all that were written before it.
func (s *search) tryInPlaceOfItself(ctx context.Context, near []string) {
	for _, spare := range slices.Backward(near) {
		s.left = maxTries // These tries read each spare once, so they need no limit.
		if only := []string{spare}; looksLike(s.found[spare], s.Old) && !s.tryOnce(ctx, recipe{inputs: only, spares: only, inOrder: len(s.Ingests) > 0}) {
			return
		}
	}
	earlier := slices.DeleteFunc(slices.Clone(near), func(spare string) bool { return s.spares.tokenOf(spare) >= s.spares.tokenOf(s.Old.Path) })
	// A writer takes tokens in blocks, so an earlier write may have a later one. And a pack may outlast its files, and then
	// has the rows of later spares a second time.
	for _, spares := range [][]string{earlier, near} {
		plain := slices.DeleteFunc(slices.Clone(spares), packname.IsPacked)
		if !s.tryOnce(ctx, recipe{inputs: spares, spares: spares}) || !s.tryOnce(ctx, recipe{inputs: plain, spares: plain}) {
			return
		}
	}
}

// tryAfterSurvivors merges the survivors with all the spares that are no replays of them. A backup keeps the oldest inputs.
func (s *search) tryAfterSurvivors(ctx context.Context, near []string, plan ancestry.Plan) {
	survivors := s.inRange(plan.Inputs)
	spares := slices.DeleteFunc(slices.Clone(near), func(spare string) bool {
		return slices.ContainsFunc(survivors, func(path string) bool { return looksLike(s.found[spare], s.found[path]) })
	})
	if len(survivors) > 0 && s.goesOn() {
		s.tryOnce(ctx, recipe{inputs: slices.Concat(survivors, spares), spares: spares})
	}
}

func looksLike(a, b *tampv1.File) bool {
	return a.Rows == b.Rows && bytes.Equal(a.MinKey, b.MinKey) && bytes.Equal(a.MaxKey, b.MaxKey)
}

// likeliestFirst puts the latest spares first, since a lagging copy lacks the latest ingests. But one that looks like a survivor, or like
// a later spare, is probably its replay. And one with another name than any lost file probably belongs to another cell.
func (s *search) likeliestFirst(near []string, plan ancestry.Plan) []string {
	type look struct {
		rows           uint64
		minKey, maxKey string
	}
	seen, lostNames := map[look]bool{}, map[string]bool{}
	isNew := func(f *tampv1.File) bool {
		l := look{f.Rows, string(f.MinKey), string(f.MaxKey)}
		defer func() { seen[l] = true }()
		return !seen[l]
	}
	for _, input := range plan.Inputs {
		isNew(s.found[input])
	}
	for _, lost := range plan.Lost {
		lostNames[ownName(lost)] = true
	}
	var likely, repeats, others []string
	for _, spare := range slices.Backward(near) {
		switch {
		case !lostNames[ownName(spare)]:
			others = append(others, spare)
		case isNew(s.found[spare]):
			likely = append(likely, spare)
		default:
			repeats = append(repeats, spare)
		}
	}
	return slices.Concat(likely, repeats, others)
}

// choices yields sets of at most so many items. It starts with the first items in each number, and then goes through the others.
func choices(items []string, most int) iter.Seq[[]string] {
	most = min(most, len(items))
	return func(yield func([]string) bool) {
		for size := most; size > 0; size-- {
			if !yield(slices.Clone(items[:size])) {
				return
			}
		}
		for size := most; size > 0; size-- {
			for chosen := range combinations(items, size) {
				if !yield(chosen) {
					return
				}
			}
		}
	}
}

// combinations yields each way to choose so many items, in their order. Those that need only the first items come first.
func combinations[T any](items []T, size int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		if size == 0 {
			yield(nil)
			return
		}
		for last := size - 1; last < len(items); last++ {
			for others := range combinations(items[:last], size-1) {
				if !yield(append(others, items[last])) {
					return
				}
			}
		}
	}
}

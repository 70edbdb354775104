package tableops

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/core/ancestry"
	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// The catalog does not record all that went into a file. So a rebuild tries the likely ways to make it, and the file's digest
// says which is right. A wrong guess costs a merge, and changes nothing.

// A rebuild tries at most this many recipes of each kind: orders of the ancestors, deletions from them, and choices of spares.
const maxTries = 64

// A recipe is one way to make the lost file.
type recipe struct {
	// They are oldest first, and each is a run of its own.
	inputs []string
	// Those of the inputs that no table lists.
	spares  []string
	rewrite *tampv1.Rewrite
	// inOrder is set if the records show that rows with equal keys come in this order. See rebuildorder.go.
	inOrder bool
}

// A search commits the first result that matches the lost file.
type search struct {
	*rebuild
	tried map[string]bool
	// left counts the tries that the present kind of recipe may still have.
	left int
	err  error
}

func (r *rebuild) search(ctx context.Context, trace *tampv1.FileTrace, plain ancestry.Plan) error {
	s := &search{rebuild: r, tried: map[string]bool{}}
	for _, kind := range []func(){
		func() { s.tryAtOnce(ctx, trace, plain) },
		func() { s.tryEachMergeAgain(ctx) },
		func() { s.tryOrders(ctx, trace) },
		func() { s.tryDeletions(ctx, r.inRange(plain.Inputs), nil) },
		func() { s.trySpares(ctx, plain) },
	} {
		if s.left = maxTries; s.goesOn() {
			kind()
		}
	}
	return s.err
}

func (s *search) goesOn() bool { return s.left > 0 && s.New == nil && s.err == nil }

// tryOnce reports whether the search goes on.
func (s *search) tryOnce(ctx context.Context, how recipe) bool {
	if key := strings.Join(how.inputs, "\x00") + fmt.Sprint(how.rewrite, how.inOrder); len(how.inputs) > 0 && !s.tried[key] {
		s.tried[key], s.left = true, s.left-1
		s.err = s.try(ctx, how)
		if _, isBad := errors.AsType[*worker.BadInputError](s.err); isBad {
			s.err = nil // Another recipe may do without that file.
		}
	}
	return s.goesOn()
}

// tryAtOnce merges all the survivors, unless the lost file's own merge is known to have done more than that.
func (s *search) tryAtOnce(ctx context.Context, trace *tampv1.FileTrace, plain ancestry.Plan) {
	if making := ancestry.Makers(trace)(s.Old.Path).GetMaking(); making.GetFold() == nil && !making.GetDeletedRows() {
		s.tryOnce(ctx, recipe{inputs: s.inRange(plain.Inputs), inOrder: len(plain.Opened) == 1 && !plain.OrderGuessed})
	}
}

func (s *search) tryOrders(ctx context.Context, trace *tampv1.FileTrace) {
	guesses := 0
	for guess := range ancestry.Orders(trace) {
		for _, reading := range []ancestry.Reading{ancestry.Plain, ancestry.WithDeadEnds, ancestry.KeysWrittenAgain} {
			var plan ancestry.Plan
			// In an append-only table, the order changes no digest, unless it decides which of a key's files has a row.
			if plan, s.err = s.plan(ctx, guess, reading); s.err != nil || !s.tryOnce(ctx, recipe{inputs: s.inRange(plan.Inputs)}) || !s.newestWins() && len(s.neighbours()) == 0 {
				return
			}
		}
		if guesses++; guesses == maxTries {
			return
		}
	}
}

// tryDeletions repeats the deletions that the caller has named.
func (s *search) tryDeletions(ctx context.Context, inputs, spares []string) {
	for _, rewrite := range s.deletionsFrom(len(inputs)) {
		if !s.tryOnce(ctx, recipe{inputs: inputs, spares: spares, rewrite: rewrite}) {
			return
		}
	}
}

// deletionsFrom returns the ways in which a job of so many inputs may have carried out the named deletions: all of them, or one.
// A deletion spares the rows that were written after it, and nothing says which inputs have those. So it covers all the inputs
// at first, and one fewer each time.
func (s *search) deletionsFrom(inputs int) (rewrites []*tampv1.Rewrite) {
	choices := slices.Collect(slices.Chunk(s.deletions, 1))
	if len(s.deletions) > 1 {
		choices = slices.Insert(choices, 0, s.deletions)
	}
	for through := inputs; through > 0; through-- {
		for _, chosen := range choices {
			rewrite := &tampv1.Rewrite{}
			for _, d := range chosen {
				rewrite.Deletes = append(rewrite.Deletes, covering(d, through))
			}
			rewrites = append(rewrites, rewrite)
		}
	}
	// Each may also have covered more inputs than the one before.
	for ends := range combinations(numbersBelow(inputs+len(s.deletions)-1), len(s.deletions)) {
		if len(s.deletions) < 2 || len(rewrites) >= maxTries {
			break
		}
		rewrite := &tampv1.Rewrite{}
		for i, d := range s.deletions {
			rewrite.Deletes = append(rewrite.Deletes, covering(d, ends[i]-i+1))
		}
		rewrites = append(rewrites, rewrite)
	}
	return rewrites
}

// deletionsLike returns the ways in which the named deletions may be those that a merge's record has, each covering what that did.
func (s *search) deletionsLike(merge *tampv1.PastMerge, inputs stepInputs) (rewrites []*tampv1.Rewrite) {
	past := merge.GetMaking().GetDeletions()
	size := min(len(past), len(s.deletions))
	for recorded := range combinations(past, size) {
		for named := range combinations(s.deletions, size) {
			if size == 0 || len(rewrites) == maxTries/2 {
				return rewrites
			}
			rewrite := &tampv1.Rewrite{}
			for i, d := range named {
				if through := inputs.among(recorded[i].CoveredInputs); through > 0 {
					rewrite.Deletes = append(rewrite.Deletes, covering(d, through))
				}
			}
			if len(rewrite.Deletes) > 0 {
				rewrites = append(rewrites, rewrite)
			}
		}
	}
	return rewrites
}

// covering returns a deletion that covers the first inputs of a job.
func covering(d *tampv1.RowFilter, inputs int) *tampv1.RowFilter {
	return &tampv1.RowFilter{Through: uint64(inputs), Keys: d.Keys, Condition: d.Condition}
}

func numbersBelow(n int) (numbers []int) {
	for i := range n {
		numbers = append(numbers, i)
	}
	return numbers
}

// filtersOf checks some deletions against a table's columns.
func filtersOf(deletions []*tampv1.DeleteRowsRequest, spec *tampv1.TableSpec) (filters []*tampv1.RowFilter, err error) {
	for _, d := range deletions {
		filter := &tampv1.RowFilter{}
		if filter.Keys, err = rules.SortKeyRanges(d.GetKeys()); err == nil && d.GetWhere() != nil {
			var schema *columns.Schema
			if schema, err = columns.Load(spec); err == nil {
				filter.Condition, err = schema.Bind(d.Where)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("table %q cannot take the deletion that is to be repeated: %w", spec.GetName(), err)
		}
		filters = append(filters, filter)
	}
	return filters, nil
}

package ancestry

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file says, without merging anything, whether a rebuild will bring a lost file back exactly. A recovery's plan, the drill
// and the rebuild's dry run all ask here, so they agree. It may doubt a rebuild that then succeeds, and must not promise one that fails.

// MergeableFormats are those that a rebuild can merge. A coordinator links no format's code, so a test compares these with package builtin.
var MergeableFormats = []string{"sstable", "parquet"}

// A Case is a lost file, and what its rebuild is given. "tamp recover" names no deletion and has no transform.
type Case struct {
	Spec  *tampv1.TableSpec
	Trace *tampv1.FileTrace
	Plan  Plan
	// HasDigest is set if the catalog has a digest of the lost file's rows.
	HasDigest                    bool
	NamesDeletions, HasTransform bool
}

// Hopeless says why a rebuild has nothing to merge, or returns "".
func (c Case) Hopeless() string {
	switch {
	case len(c.Trace.GetMerges()) == 0:
		return "Tamp has no file that it was merged from"
	case !slices.Contains(MergeableFormats, c.Spec.GetFormat()):
		return "its format is not built in, so Tamp cannot merge its ancestors"
	case len(c.Plan.Inputs)+len(c.Plan.SetAside) == 0:
		return "all the files that it was merged from are lost too"
	}
	return ""
}

// Doubt says why the merge of the ancestors may not match the lost file, or returns "".
func (c Case) Doubt() string {
	did := func(what func(*tampv1.Making) bool) bool {
		return slices.ContainsFunc(c.Plan.Opened, func(merge *tampv1.PastMerge) bool { return what(merge.GetMaking()) })
	}
	switch {
	case !c.Plan.IsWhole():
		return c.Plan.DescribeLost()
	case c.Trace.GetTruncated():
		return "it has too many ancestors to look for"
	case !c.HasDigest:
		return "it has no digest, so nothing can show that a merge has its rows"
	case !c.NamesDeletions && did((*tampv1.Making).GetDeletedRows):
		return "it has been through a deletion of rows, which must be named to the rebuild"
	case !c.HasTransform && did(func(m *tampv1.Making) bool { return m.GetFold().GetTransform() != "" }):
		return "it has been downsampled by your own transform"
	case strings.Contains(c.Spec.GetSchema(), `"evolved":true`):
		return "the table's columns have changed, so a merge may give other values than it had"
	}
	return ""
}

// DescribeLost says why a plan is not whole, or returns "".
func (p Plan) DescribeLost() string {
	var causes []string
	named := p.NamedLost()
	if len(named) > 0 {
		causes = append(causes, fmt.Sprintf("the store also lacks %s that it was merged from", countFiles(len(named))))
	}
	if deleted := len(p.Lost) - len(named); deleted > 0 && !p.MayLackInputs {
		causes = append(causes, fmt.Sprintf("Tamp had already deleted %s that it was merged from", countFiles(deleted)))
	} else if p.MayLackInputs {
		causes = append(causes, "Tamp may already have deleted some files that it was merged from")
	}
	return strings.Join(causes, ", and ")
}

// NamedLost returns the lost ancestors whose names Tamp still has.
func (p Plan) NamedLost() []string {
	return slices.DeleteFunc(slices.Clone(p.Lost), rules.IsUnnamedInput)
}

func countFiles(n int) string {
	if n == 1 {
		return "1 file"
	}
	return fmt.Sprint(n, " files")
}

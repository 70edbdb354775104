package api

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/server/access"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A replacement waits this long for its table's name. Its record has the table's id, or the lost file's path, in any case.
const namePatience = 50 * time.Millisecond

// recordReplacement logs who asks for a commit that replaces cells or rebuilds a file inexactly, since those remove rows as a drop does.
// It returns nil for any other call, and on a node that is not secured.
func (s *Service) recordReplacement(ctx context.Context, c *tampv1.Call) *access.Change {
	commit := c.GetCommit()
	if commit.GetReplace() == nil && commit.GetRebuild() != tampv1.Rebuild_REBUILD_INEXACT {
		return nil
	}
	return access.RecordReplacement(ctx, commit, func() (name string) {
		ctx, cancel := context.WithTimeout(ctx, namePatience)
		defer cancel()
		_ = s.node.Inspect(ctx, commit.GetToken().GetShard(), func(state *catalog.Reader) {
			if t := state.PeekTable(tableOfReplacement(commit, state.Settings().GetRoot())); t != nil {
				name = t.Spec().GetName()
			}
		})
		return name
	})
}

// tableOfReplacement returns 0 for a malformed commit. A rebuild names its table only in its new file's path.
func tableOfReplacement(commit *tampv1.CommitRequest, root string) catalog.TableID {
	if commit.Replace != nil || len(commit.Runs) == 0 || len(commit.Runs[0].GetFiles()) == 0 {
		return catalog.TableID(commit.Replace.GetTableId())
	}
	name, _ := rules.ParsePath(root, commit.Runs[0].Files[0].GetPath())
	return name.Table
}

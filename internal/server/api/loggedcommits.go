package api

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/server/access"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A commit that is logged waits this long for its table's name. Its record has the request in any case.
const namePatience = 50 * time.Millisecond

// recordCommit logs who asks for a commit that changes its table.
// It returns nil for any other call, and on a node that is not secured.
func (s *Service) recordCommit(ctx context.Context, c *tampv1.Call) *access.Change {
	commit := c.GetCommit()
	if !access.ChangesTable(commit) {
		return nil
	}
	return access.RecordCommit(ctx, commit, func() (name string) {
		ctx, cancel := context.WithTimeout(ctx, namePatience)
		defer cancel()
		_ = s.node.Inspect(ctx, commit.GetToken().GetShard(), func(state *catalog.Reader) {
			if t := state.PeekTable(tableOfCommit(commit, state.Settings().GetRoot())); t != nil {
				name = t.Spec().GetName()
			}
		})
		return name
	})
}

// tableOfCommit returns 0 for a malformed commit. Only a replacement names its table outside its files' paths.
func tableOfCommit(commit *tampv1.CommitRequest, root string) catalog.TableID {
	if commit.Replace != nil || len(commit.Runs) == 0 || len(commit.Runs[0].GetFiles()) == 0 {
		return catalog.TableID(commit.Replace.GetTableId())
	}
	name, _ := rules.ParsePath(root, commit.Runs[0].Files[0].GetPath())
	return name.Table
}

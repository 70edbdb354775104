package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Salvage commits copies of the ingests that takeovers have left out. See docs/recovery.md. The report covers every try of the call.
// Until an upgrade to level 5 is finished it covers only the last, so if that did nothing after a try that went unanswered, the outcome is unknown.
func (c *Client) Salvage(ctx context.Context, req *tampv1.SalvageRequest) (*tampv1.SalvageReport, error) {
	req = proto.CloneOf(cmp.Or(req, &tampv1.SalvageRequest{}))
	// A member of an earlier release knows nothing of Last, and would salvage.
	req.Request, req.DryRun = cmp.Or(req.Request, rand.Uint64()|1), req.DryRun || req.Last
	var report *tampv1.SalvageReport
	var sent tries
	err := c.retry(ctx, func(ctx context.Context, n *node, _ func()) (err error) {
		report, err = n.Salvage(ctx, req, sent.next())
		if req.GetGiveUp() && sent.reached.Addr != nil {
			req.Repeated = true
		}
		return sent.judge(err)
	})
	didAny := func(t *tampv1.TableSalvage) bool { return t.GetCommitted()+t.GetGivenUp() > 0 }
	if err == nil && sent.unanswered && !req.GetDryRun() && !report.GetOfAllTries() && !slices.ContainsFunc(report.GetTables(), didAny) {
		return nil, fmt.Errorf("%w (one try went unanswered, and may have salvaged or given up ingests, since the next did neither)", ErrUnknown)
	}
	return report, err
}

// CountEarlierUploads counts the objects of earlier epochs that no table or backup has. If the request says so, it first removes them.
func (c *Client) CountEarlierUploads(ctx context.Context, req *tampv1.EarlierUploadsRequest) (*tampv1.EarlierUploads, error) {
	if req.GetRemove() {
		return change(ctx, c, tampv1.TampClient.CountEarlierUploads, req)
	}
	return unary(ctx, c, tampv1.TampClient.CountEarlierUploads, req)
}

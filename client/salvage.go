package client

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Salvage commits copies of the ingests that takeovers have left out. See docs/recovery.md. The report counts only what the last try did.
// If that did nothing after a try that went unanswered, the outcome is unknown.
func (c *Client) Salvage(ctx context.Context, req *tampv1.SalvageRequest) (*tampv1.SalvageReport, error) {
	req = proto.CloneOf(req)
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
	if err == nil && sent.unanswered && !req.GetDryRun() && !slices.ContainsFunc(report.GetTables(), didAny) {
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

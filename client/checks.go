package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// An idle offer sends this often, which finds out a connection that has died in silence. New members get an offer as often.
	offerBeat = 10 * time.Second
	// An offer that has failed is made again after one or two of these.
	offerRest = 500 * time.Millisecond
)

// A CheckFunc reads a check's object, and returns how many bytes it found, and their CRC32C. Its context ends with the lease.
type CheckFunc func(context.Context, *tampv1.Check) (bytes int64, checksum uint32, err error)

// CheckOutputs offers every node to read the outputs of merges before their inputs are deleted, up to slots at once for each.
// It rides out any failure, and returns once ctx has ended or the client is closed. Package worker calls it by itself.
func (c *Client) CheckOutputs(ctx context.Context, slots int, read CheckFunc) {
	var offers sync.WaitGroup
	defer offers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	var offered sync.Map
	for live := true; live; live = sleep(ctx, offerBeat) {
		for _, n := range c.nodes() {
			if _, already := offered.LoadOrStore(n, true); already {
				continue
			}
			offers.Go(func() {
				defer offered.Delete(n)
				for ctx.Err() == nil && slices.Contains(c.nodes(), n) {
					rest := offerRest
					if err := c.offerChecks(ctx, n, slots, read); !c.isOtherCluster(err) && status.Code(err) != codes.Unavailable {
						rest = offerBeat
					}
					sleep(ctx, rest+rand.N(rest))
				}
			})
		}
	}
}

// offerChecks serves one stream, until it fails. Its leases end with it.
func (c *Client) offerChecks(ctx context.Context, n *node, slots int, read CheckFunc) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	named, err := c.naming(ctx)
	if err != nil {
		return err
	}
	stream, err := n.CheckOutputs(named)
	if err != nil {
		return err
	}
	var sending sync.Mutex
	send := func(request *tampv1.CheckOutputsRequest) {
		sending.Lock()
		defer sending.Unlock()
		_ = stream.Send(request) // A failed send shows its cause in the receive.
	}
	send(&tampv1.CheckOutputsRequest{Slots: uint32(slots)})
	running.Go(func() {
		for sleep(ctx, offerBeat) {
			send(&tampv1.CheckOutputsRequest{})
		}
	})
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, check := range response.GetChecks() {
			running.Go(func() {
				leased, cancel := context.WithTimeout(ctx, time.Duration(check.GetLeaseMs())*time.Millisecond)
				defer cancel()
				bytes, checksum, err := read(leased, check)
				result := &tampv1.CheckResult{Id: check.GetId(), Bytes: uint64(bytes), Checksum: checksum, Failed: err != nil}
				send(&tampv1.CheckOutputsRequest{Results: []*tampv1.CheckResult{result}})
			})
		}
	}
}

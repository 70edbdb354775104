package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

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

// A LookFunc lists the store for a coordinator that cannot, as s3store.Store.Look does.
type LookFunc func(context.Context, *tampv1.StoreLook) (paths []string, err error)

// CheckOutputs offers every node to read the outputs of merges before their inputs are deleted, up to slots at once for each.
// It rides out any failure, and returns once ctx has ended or the client is closed. Package worker calls it by itself.
func (c *Client) CheckOutputs(ctx context.Context, slots int, read CheckFunc) {
	c.CheckOutputsAndLook(ctx, slots, read, nil)
}

// CheckOutputsAndLook is [Client.CheckOutputs], and also offers to list the store. That lets the cluster renew its store
// lease, and so go on serving, when its coordinators cannot reach the store.
func (c *Client) CheckOutputsAndLook(ctx context.Context, slots int, read CheckFunc, look LookFunc) {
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
					if err := c.offerChecks(ctx, n, slots, read, look); !c.isOtherCluster(err) && status.Code(err) != codes.Unavailable {
						rest = offerBeat
					}
					sleep(ctx, rest+rand.N(rest))
				}
			})
		}
	}
}

// offerChecks serves one stream, until it fails. Its leases end with it.
func (c *Client) offerChecks(ctx context.Context, n *node, slots int, read CheckFunc, look LookFunc) error {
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
	send(&tampv1.CheckOutputsRequest{Slots: uint32(slots), OffersLooks: look != nil})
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
		for _, asked := range response.GetLooks() {
			running.Go(func() {
				send(&tampv1.CheckOutputsRequest{LookResults: []*tampv1.StoreLookResult{answerLook(ctx, asked, look)}})
			})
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

func answerLook(ctx context.Context, asked *tampv1.StoreLook, look LookFunc) *tampv1.StoreLookResult {
	if look == nil {
		return &tampv1.StoreLookResult{Id: asked.GetId(), Error: "this worker offers no looks"}
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(asked.GetWaitMs())*time.Millisecond)
	defer cancel()
	paths, err := look(ctx, asked)
	if err != nil {
		return &tampv1.StoreLookResult{Id: asked.GetId(), Error: strings.ToValidUTF8(err.Error(), "?")}
	}
	// Tamp names no object so, and such a string would end the stream.
	return &tampv1.StoreLookResult{Id: asked.GetId(), Paths: slices.DeleteFunc(paths, func(path string) bool { return !utf8.ValidString(path) })}
}

package iceberg

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	maxCallers     = 1024
	callerIdleTime = 5 * time.Minute
)

// A caller is a client of the cluster that has one credential, or none.
type caller struct {
	*client.Client
	digest [sha256.Size]byte
	// known is set while the cluster is thought to accept it.
	known atomic.Bool

	// These are guarded by callers.mu.
	requests int
	usedAt   time.Time
}

type callers struct {
	config   Config
	mu       sync.Mutex
	byDigest map[[sha256.Size]byte]*caller
}

// admit returns a request's caller, which must be released. The cluster judges each of its calls again.
func (all *callers) admit(r *http.Request) (*caller, error) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if _, err := client.NewCredential(token, nil); err != nil || !strings.EqualFold(scheme, "Bearer") {
		if all.config.Secured {
			return nil, errNoToken
		}
		token = "" // Some engines cannot do without one.
	}
	c, err := all.find(token)
	if err != nil {
		return nil, err
	}
	if !c.known.Load() {
		if err := c.check(r.Context()); err != nil {
			all.release(c)
			return nil, err
		}
	}
	return c, nil
}

func (all *callers) find(token string) (_ *caller, err error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	digest := sha256.Sum256([]byte(token))
	c := all.byDigest[digest]
	if c == nil {
		// Each client follows changes of members, so the one that was used last knows them. It is kept for that.
		addresses, guide := all.config.Addresses, all.lastUsed()
		if guide != nil {
			addresses = guide.Addresses()
		}
		if all.makeRoom(guide); len(all.byDigest) >= maxCallers {
			return nil, errors.New("too many credentials have requests under way")
		}
		config := client.Config{Addresses: addresses, Capabilities: []string{parquet.TiedCells}}
		if token != "" {
			config.Credential, _ = client.NewCredentialFunc(token, all.config.TLS) // Its form has been checked.
		}
		c = &caller{digest: digest}
		if c.Client, err = client.New(config); err != nil {
			return nil, err
		}
		all.byDigest[digest] = c
	}
	c.requests++
	return c, nil
}

// lastUsed returns a caller that the cluster accepts, or nil.
func (all *callers) lastUsed() (last *caller) {
	for _, c := range all.byDigest {
		if c.known.Load() && (last == nil || c.usedAt.After(last.usedAt)) {
			last = c
		}
	}
	return last
}

func (all *callers) makeRoom(kept *caller) {
	if all.byDigest == nil {
		all.byDigest = map[[sha256.Size]byte]*caller{}
	}
	for _, c := range all.byDigest {
		if c != kept && c.requests == 0 && (len(all.byDigest) >= maxCallers || time.Since(c.usedAt) > callerIdleTime) {
			all.forget(c)
		}
	}
}

func (all *callers) forget(c *caller) {
	delete(all.byDigest, c.digest)
	go func() { _ = c.Close() }() // It may wait to hand back a block of tokens.
}

func (all *callers) release(c *caller) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if c.requests, c.usedAt = c.requests-1, time.Now(); c.requests == 0 && !c.known.Load() {
		all.forget(c)
	}
}

// check makes the one call that every role may.
func (c *caller) check(ctx context.Context) error {
	ctx, cancel := bounded(ctx)
	defer cancel()
	_, err := c.Status(ctx)
	c.known.Store(err == nil)
	if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_DENIED) {
		return unauthorized(err.Error())
	}
	return err
}

// explain tells a credential that has been revoked from one that may not do something.
func (c *caller) explain(ctx context.Context, err error) error {
	if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_DENIED) {
		if revoked, is := errors.AsType[*failure](c.check(ctx)); is {
			return revoked
		}
	}
	return err
}

func (all *callers) close() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, c := range all.byDigest {
		_ = c.Close() // It only ends connections.
	}
}

// retain is for work that outlasts a request.
func (all *callers) retain(c *caller) {
	all.mu.Lock()
	defer all.mu.Unlock()
	c.requests++
}

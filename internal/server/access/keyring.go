package access

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A revocation reaches a healthy node within this, and one read.
	refreshEvery = 250 * time.Millisecond
	// A secret that is not in the list may be new, so it brings the next read forward. Strangers can so
	// cause one read in this time, however many they are.
	minRefreshGap = 20 * time.Millisecond
	// refreshLimit bounds one read. Two in a row fit in maxListAge, so a slow cluster still keeps its list.
	refreshLimit = 4 * time.Second
	// A caller that needs a read is sent elsewhere after this long.
	callerPatience = time.Second
	finishEvery    = time.Second
	// Past this many callers with unknown secrets that wait for a read, the next are sent elsewhere at once.
	maxStrangers = 2048
	// maxListAge is the longest that a node which is cut off can miss a revocation. It outlasts any ordinary election.
	maxListAge = 10 * time.Second
)

var (
	errNoSecret = denial(codes.Unauthenticated,
		"this cluster needs a credential: name its file with --credential or TAMP_CREDENTIAL, or send it as a bearer token")
	errUnknownSecret = denial(codes.Unauthenticated, "this cluster does not know that credential; ask an admin for one")
	errRevoked       = denial(codes.Unauthenticated, "that credential has been revoked; ask an admin for a new one")
	// Unavailable sends a client to another node. It has not been refused.
	errUnconfirmed = status.Error(codes.Unavailable,
		"this node cannot check the credential, because it reaches no shard that knows it; try another node, or use the root credential")
	errLost = status.Error(codes.Unavailable,
		`this cluster has lost its store to another copy of it, or has yet to read it after a cold start, so only the root credential works: see "tamp status"`)
	// An admin could otherwise turn the lease off, and then read every table.
	errUnleased = status.Error(codes.Unavailable,
		`the store lease has ended, so a recovery may have replaced this cluster and revoked that credential. Until the lease is back, only the root credential can administer it: see "tamp status"`)
	// A worker exits when it is refused, and most suspensions end, so this is no refusal either.
	errSuspended = status.Error(codes.Unavailable,
		`an override has suspended that credential, in case its revocation was lost; an operator ends that with "tamp credential resume"`)
)

// Source is where a keyring learns the cluster's credentials.
type Source interface {
	// ListCredentials includes every change acknowledged before the call.
	ListCredentials(context.Context, *tampv1.ListCredentialsRequest) (*tampv1.CredentialList, error)
	// LocalCredentials needs no quorum. It may be behind, or nil.
	LocalCredentials(context.Context) *tampv1.CredentialList
	// FinishRevocation revokes this very credential in the shards that answer, and no other of its name.
	FinishRevocation(context.Context, *tampv1.Credential)
}

// Keyring is a node's copy of the credentials, so that a check costs a hash and no round trip.
type Keyring struct {
	secrets   *Secrets
	source    Source
	log       *slog.Logger
	hurry     chan struct{}
	strangers atomic.Int64
	changes   atomic.Uint64

	mu      sync.Mutex
	stamp   uint64
	holders map[digest]*holder
	// copied is true if the holders came from copies, and so stamp says nothing of them.
	copied bool
	// lost is that of the latest list, which then confirms nothing.
	lost bool
	// unleased is that of the latest list too.
	unleased bool
	// unfinished is a credential that this node has seen revoked, and the latest list has not.
	unfinished *tampv1.Credential
	// confirmedAt is when the last read that succeeded began.
	confirmedAt time.Time
	// confirmed ends when the list gets too old, and with it every request that relied on the list.
	confirmed *lifetime
	// nextRead is closed when a read that has not yet begun is over.
	nextRead chan struct{}
}

type digest = [sha256.Size]byte

type holder struct {
	Caller
	// It ends at revocation or suspension, or when the list no longer has it.
	*lifetime
}

func (h *holder) revoked() bool { return errors.Is(context.Cause(h.ctx), errRevoked) }

type lifetime struct {
	ctx context.Context
	end context.CancelCauseFunc
}

func newLifetime() *lifetime {
	ctx, end := context.WithCancelCause(context.Background())
	return &lifetime{ctx, end}
}

func (l *lifetime) over() bool { return l.ctx.Err() != nil }

// NewKeyring returns a keyring that knows only the root credential until it is Run.
func NewKeyring(secrets *Secrets, source Source, log *slog.Logger) *Keyring {
	k := &Keyring{
		secrets: secrets, source: source, log: log,
		hurry: make(chan struct{}, 1), confirmed: newLifetime(), nextRead: make(chan struct{}),
	}
	k.confirmed.end(errUnconfirmed)
	return k
}

// Run keeps the copy up to date until ctx ends.
func (k *Keyring) Run(ctx context.Context) {
	expiry := time.AfterFunc(maxListAge, k.expire)
	defer expiry.Stop()
	var finishing sync.WaitGroup
	defer finishing.Wait()
	finishing.Go(func() { k.finishRevocations(ctx) })
	for ctx.Err() == nil {
		if began, confirmed := k.refresh(ctx); confirmed {
			expiry.Reset(maxListAge - time.Since(began))
		}
		time.Sleep(minRefreshGap)
		select {
		case <-ctx.Done():
		case <-k.hurry:
		case <-time.After(refreshEvery - minRefreshGap):
		}
	}
}

func (k *Keyring) refresh(ctx context.Context) (began time.Time, confirmed bool) {
	ctx, cancel := context.WithTimeout(ctx, refreshLimit)
	defer cancel()
	k.mu.Lock()
	done, known, never := k.nextRead, k.stamp, k.confirmedAt.IsZero()
	began, k.nextRead = time.Now(), make(chan struct{})
	k.mu.Unlock()
	defer close(done)

	// A node that starts without a quorum still knows who may see its status. Later, its replica could be
	// behind what was confirmed through another.
	if never {
		if local := k.source.LocalCredentials(ctx); local != nil {
			k.adopt(local)
			known = local.Stamp
		}
	}
	list, err := k.source.ListCredentials(ctx, &tampv1.ListCredentialsRequest{KnownStamp: known})
	if err != nil {
		return began, false
	}
	k.adopt(list)
	k.mu.Lock()
	defer k.mu.Unlock()
	k.confirmedAt, k.unleased = began, list.GetUnleased()
	if k.lost = list.GetLost(); k.lost {
		k.confirmed.end(errLost)
		return began, false
	}
	if k.confirmed.over() {
		k.confirmed = newLifetime()
	}
	return began, true
}

func (k *Keyring) adopt(list *tampv1.CredentialList) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if list.Stamp == k.stamp && !list.FromCopies && !k.copied {
		return
	}
	k.unfinished = nil
	holders := make(map[digest]*holder, len(list.Credentials))
	for _, c := range list.Credentials {
		var sum digest
		copy(sum[:], c.Digest)
		caller := callerWith(sum, c.Name, c.Role)
		caller.Tables = c.Tables
		h := k.holders[sum]
		switch {
		case h != nil && h.revoked():
			if !c.Revoked {
				k.unfinished = c
			}
		case c.Unconfirmed:
			continue
		case c.Suspended:
			if h == nil || h.over() {
				h = &holder{caller, newLifetime()}
			}
			h.end(errSuspended)
		case h != nil && h.Caller == caller && !c.Revoked && !h.over():
			delete(k.holders, sum)
		default:
			h = (&holder{caller, newLifetime()})
			if c.Revoked {
				h.end(errRevoked)
			}
		}
		holders[sum] = h
	}
	for sum, gone := range k.holders {
		// Copies and old disks may lack a credential that is good, and a revocation that was never acknowledged.
		missing := (list.FromCopies || list.Lost) && holders[sum] == nil
		switch {
		case missing && gone.revoked():
			holders[sum] = gone
		case missing:
			gone.end(errUnconfirmed)
		case !gone.over():
			gone.end(errRevoked)
			k.log.Info("a credential is revoked; ending its calls", "name", gone.Name)
		}
	}
	k.stamp, k.copied, k.holders = list.Stamp, list.FromCopies, holders
}

// finishRevocations repeats those that a shard missed while it was down. Otherwise a restart of this node would undo them.
func (k *Keyring) finishRevocations(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(finishEvery):
		}
		k.mu.Lock()
		c := k.unfinished
		k.mu.Unlock()
		if c != nil {
			// It stays until a list shows it revoked, or lacks it.
			k.source.FinishRevocation(ctx, c)
		}
	}
}

func callerWith(sum digest, name string, role tampv1.Role) Caller {
	// 0 is the owner of leases that were taken without a credential.
	return Caller{Name: name, Role: role, Owner: binary.BigEndian.Uint64(sum[:]) | 1}
}

func (k *Keyring) expire() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.confirmed.over() && time.Since(k.confirmedAt) >= maxListAge {
		k.confirmed.end(errUnconfirmed)
		k.log.Warn("cannot confirm the credentials with any shard; until then, only the root credential can do more than see status")
	}
}

// view is what the keyring knows of one secret.
type view struct {
	holder       *holder // Nil if it is not in the list.
	confirmed    *lifetime
	confirmedAt  time.Time
	copied, lost bool
	unleased     bool
	nextRead     <-chan struct{}
}

func (k *Keyring) view(sum digest) view {
	k.mu.Lock()
	defer k.mu.Unlock()
	return view{k.holders[sum], k.confirmed, k.confirmedAt, k.copied, k.lost, k.unleased, k.nextRead}
}

// fresh also reads the clock, because a process that was paused may get here before its timer fires.
func (v view) fresh() bool { return !v.confirmed.over() && time.Since(v.confirmedAt) < maxListAge }

// find returns a view in which the secret's holder is set.
func (k *Keyring) find(ctx context.Context, sum digest, r rule) (view, error) {
	asked, needsFresh := time.Now(), r.needsFreshList()
	v := k.view(sum)
	// A suspension may just have ended, as a credential that is not listed may just have been made.
	mayBeNew := v.holder == nil || errors.Is(context.Cause(v.holder.ctx), errSuspended)
	if mayBeNew {
		defer k.strangers.Add(-1)
		if k.strangers.Add(1) > maxStrangers {
			return v, errUnconfirmed
		}
	}
	if mayBeNew || (needsFresh && !v.fresh() || v.unleased && r.administers()) && !v.holder.over() {
		select {
		case k.hurry <- struct{}{}:
		default:
		}
		select {
		case <-v.nextRead:
		case <-ctx.Done():
		case <-time.After(callerPatience):
		}
		v = k.view(sum)
	}
	switch {
	case v.holder == nil && !v.copied && !v.lost && !v.confirmedAt.Before(asked):
		return v, errUnknownSecret
	case v.holder != nil && v.holder.over():
		return v, context.Cause(v.holder.ctx)
	case v.lost && (needsFresh || v.holder == nil):
		return v, errLost
	case v.holder == nil || needsFresh && !v.fresh():
		return v, errUnconfirmed
	case v.unleased && r.administers() && v.holder.Role == tampv1.Role_ROLE_ADMIN:
		return v, errUnleased
	}
	return v, nil
}

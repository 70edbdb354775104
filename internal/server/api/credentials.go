package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/cluster"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Shard 0 decides on credentials, and every other shard keeps a copy. A revocation is acknowledged only once
// all have it, so any one shard can confirm a node's list.
const (
	// This node's own replica has this long a start on the others.
	ownReplicaPatience = 200 * time.Millisecond
	// Shard 0 has this long a start on the copies, which outlasts an election. Once one copy has answered,
	// the others, and the members' memories of shard 0, have as long again.
	shardPatience = time.Second
	// A new credential waits this long to be settled. After that, shard 0's leader copies it when it is.
	copyPatience = 2 * time.Second
	// copyLimit bounds the writing of copies, which goes on without its caller.
	copyLimit = 10 * time.Second
)

// CreateCredential implements tampv1.TampServer. It needs only shard 0. The other shards get copies only of what is settled,
// so that no takeover loses a credential and leaves them. One that misses its copy cannot vouch for the credential, and that is safe.
func (s *Service) CreateCredential(ctx context.Context, req *tampv1.CreateCredentialRequest) (*tampv1.Credential, error) {
	outcome, err := s.command(ctx, &wire.Command{Op: &wire.Command_CreateCredential{CreateCredential: req}})
	if err != nil {
		return nil, err
	}
	brief, cancel := context.WithTimeout(ctx, copyPatience)
	defer cancel()
	if s.Settle(brief, catalog.CredentialShard) == nil {
		s.tellCopies(ctx, &wire.Command{Op: &wire.Command_CopyCredential{CopyCredential: outcome.Credential}})
	}
	return outcome.Credential, nil
}

// RevokeCredential implements tampv1.TampServer. It takes effect in the shards that it reaches, even if it then fails.
func (s *Service) RevokeCredential(ctx context.Context, req *tampv1.RevokeCredentialRequest) (*tampv1.Credential, error) {
	byName := &wire.Command{Op: &wire.Command_RevokeCredential{RevokeCredential: req}}
	call, err := s.route(byName)
	if err != nil {
		return nil, err
	}
	outcome, err := s.perform(ctx, call)
	var missed []uint32
	if err == nil {
		// With the digest, a shard that has yet to get the credential keeps it out for good.
		missed = s.tellCopies(ctx, &wire.Command{Op: &wire.Command_CopyCredential{CopyCredential: outcome.Credential}})
		if err := s.promiseRevocation(ctx, missed); err != nil {
			return nil, err
		}
	} else {
		missed = s.tellCopies(ctx, byName)
		if status.Code(err) != codes.Unavailable {
			return nil, err
		}
		missed = slices.Insert(missed, 0, catalog.CredentialShard)
	}
	if len(missed) > 0 {
		return nil, status.Errorf(codes.Unavailable, "the revocation holds in the shards that answered, but %s did not; "+
			"repeat it until it succeeds, and see tamp status", nameShards(missed))
	}
	return outcome.Credential, nil
}

// promiseRevocation settles it in every shard that has it, since each may come to stand in for shard 0 after a restore.
func (s *Service) promiseRevocation(ctx context.Context, missed []uint32) error {
	var settling errgroup.Group
	for id := range s.node.Genesis().GetShards() {
		if !slices.Contains(missed, id) {
			settling.Go(func() error { return s.promise(ctx, id, "the revocation") })
		}
	}
	return settling.Wait()
}

// FinishRevocation repeats the revocation of one credential, for the shards that missed it. Its name alone will not do:
// if shard 0 has lost the credential, another may have taken that.
func (s *Service) FinishRevocation(ctx context.Context, c *tampv1.Credential) {
	var telling sync.WaitGroup
	defer telling.Wait()
	telling.Go(func() {
		s.tellCopies(ctx, &wire.Command{Op: &wire.Command_CopyCredential{CopyCredential: cluster.Revoked(c)}})
	})
	deciding, cancel := context.WithTimeout(ctx, copyLimit)
	defer cancel()
	// No two of shard 0's share a name, and a copy sent there could change that.
	if digestsIn(s.credentialsOf(deciding, catalog.CredentialShard, &tampv1.ListCredentialsRequest{}))[string(c.Digest)] {
		_, _ = s.RevokeCredential(deciding, &tampv1.RevokeCredentialRequest{Name: c.Name}) // The caller repeats it.
	}
}

func nameShards(shards []uint32) string {
	if len(shards) == 1 {
		return fmt.Sprint("shard ", shards[0])
	}
	return fmt.Sprintf("shard %d and %d more", shards[0], len(shards)-1)
}

// tellCopies sends a command to every shard but shard 0, and returns those that did not answer. A refusal means
// that the shard does not have the credential. It outlasts ctx, which ends when callers revoke their own.
func (s *Service) tellCopies(ctx context.Context, cmd *wire.Command) (missed []uint32) {
	owner := ownerOf(ctx)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), copyLimit)
	defer cancel()
	errs := make([]error, s.node.Genesis().GetShards())
	var telling sync.WaitGroup
	for id := 1; id < len(errs); id++ {
		// Each has a session of its own, so that a shard without a quorum does not end the others' calls.
		telling.Go(func() {
			_, errs[id] = s.exchange(ctx, owner, []door.Call{{Shard: uint32(id), Command: &wire.Command{Op: cmd.Op}}})
		})
	}
	telling.Wait()
	for id, err := range errs {
		if err != nil {
			missed = append(missed, uint32(id))
		}
	}
	return missed
}

// ListCredentials implements tampv1.TampServer. It turns to the copies if shard 0 does not answer.
func (s *Service) ListCredentials(ctx context.Context, req *tampv1.ListCredentialsRequest) (*tampv1.CredentialList, error) {
	genesis, err := s.genesis()
	if err != nil {
		return nil, err
	}
	var list *tampv1.CredentialList
	if only := relayed(ctx); only == "" {
		list = s.newestCredentials(ctx, genesis, req)
	} else if only == lastHeard {
		list = s.lastOriginals(ctx)
	} else if id, err := strconv.ParseUint(only, 10, 32); err == nil && id < uint64(genesis.Shards) {
		list = s.ownCredentials(ctx, uint32(id), req)
	}
	if list == nil {
		return nil, errNoLeader
	}
	return list, nil
}

// A credentialCopy is one shard's list, which is nil if it did not answer.
type credentialCopy struct {
	shard uint32
	list  *tampv1.CredentialList
}

// newestCredentials returns nil if no shard answers.
func (s *Service) newestCredentials(ctx context.Context, genesis *tampv1.Genesis, req *tampv1.ListCredentialsRequest) *tampv1.CredentialList {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	original, copies := make(chan *tampv1.CredentialList, 1), make(chan credentialCopy, genesis.Shards)
	go func() { original <- s.credentialsOf(ctx, catalog.CredentialShard, req) }()
	askCopies := time.After(shardPatience)
	members := s.node.Placement().Current()
	type witness struct {
		member uint64
		list   *tampv1.CredentialList
	}
	heard := make(chan witness, len(members))
	var answered []credentialCopy
	witnesses := map[uint64]*tampv1.CredentialList{}
	var enough <-chan time.Time
	for waiting := int(genesis.Shards); waiting > 0; {
		select {
		case list := <-original:
			waiting--
			if list != nil {
				s.rememberOriginals(list, req)
				return list
			}
		case <-askCopies:
			for id := uint32(1); id < genesis.Shards; id++ {
				go func() { copies <- credentialCopy{id, s.credentialsOf(ctx, id, &tampv1.ListCredentialsRequest{})} }()
			}
		case copied := <-copies:
			waiting--
			if copied.list != nil {
				answered = append(answered, copied)
			}
		case w := <-heard:
			waiting--
			witnesses[w.member] = w.list
		case <-enough:
			waiting = 0
		case <-ctx.Done():
			waiting = 0
		}
		if len(answered) > 0 && enough == nil {
			enough, waiting = time.After(shardPatience), waiting+len(members)
			for _, member := range members {
				go func() { heard <- witness{member.Id, s.lastOriginalsOf(ctx, member.Id)} }()
			}
		}
	}
	if latest := latestWitnesses(slices.Collect(maps.Values(witnesses))); len(latest) > 0 {
		s.originals.CompareAndSwap(nil, latest[0]) // The member that knows of the override may stop.
	}
	var joined *tampv1.CredentialList
	for _, copied := range answered {
		joined = join(joined, s.withoutLost(ctx, copied, witnesses))
	}
	return joined
}

// join takes a credential as revoked if either list does, and as suspended or unconfirmed only if neither can vouch for it.
func join(a, b *tampv1.CredentialList) *tampv1.CredentialList {
	joined, places := &tampv1.CredentialList{FromCopies: true, Lost: a.GetLost() || b.GetLost(), Unleased: a.GetUnleased() || b.GetUnleased()}, map[string]int{}
	for _, c := range slices.Concat(a.GetCredentials(), b.GetCredentials()) {
		if i, seen := places[string(c.Digest)]; !seen {
			places[string(c.Digest)] = len(joined.Credentials)
			joined.Credentials = append(joined.Credentials, c)
		} else if had := joined.Credentials[i]; c.Revoked || had.Suspended && !c.Unconfirmed || had.Unconfirmed {
			joined.Credentials[i] = c
		}
	}
	return joined
}

// credentialsOf returns one shard's list, or nil. This node can serve no client without a list, so if its
// own replica is slow it asks the others as well, and takes the first answer.
func (s *Service) credentialsOf(ctx context.Context, id uint32, req *tampv1.ListCredentialsRequest) *tampv1.CredentialList {
	ctx, cancel := context.WithCancel(markRelayed(ctx, id))
	defer cancel()
	members := s.node.Placement().Hosts(id)
	answers, waiting := make(chan *tampv1.CredentialList, 1+len(members)), 1
	go func() { answers <- s.ownCredentials(ctx, id, req) }()
	select {
	case list := <-answers:
		waiting--
		if list != nil {
			return list
		}
	case <-time.After(ownReplicaPatience):
	}
	for _, member := range members {
		if member != s.node.ID() {
			waiting++
			go func() {
				list, _ := tampv1.NewTampClient(s.node.Conn(member)).ListCredentials(ctx, req) // It is nil after any error.
				answers <- list
			}()
		}
	}
	for range waiting {
		if list := <-answers; list != nil {
			return list
		}
	}
	return nil
}

// ownCredentials returns nil if this node has no replica, or cannot confirm it.
func (s *Service) ownCredentials(ctx context.Context, id uint32, req *tampv1.ListCredentialsRequest) (list *tampv1.CredentialList) {
	_ = s.node.Read(ctx, id, func(c *catalog.Reader) {
		if s.awaitsRevocations(c) {
			return
		}
		if list = credentialsIn(c); list.Stamp == req.KnownStamp {
			list.Credentials = nil
		}
	})
	return list
}

func credentialsIn(c *catalog.Reader) *tampv1.CredentialList {
	list := c.Credentials()
	return &tampv1.CredentialList{
		Credentials: list.GetCredentials(), Stamp: list.GetStamp(), Incarnation: c.Incarnation(), EndedIncarnations: c.EndedIncarnations(),
		Lost: c.Chain().HasLost() || c.RefuseBeforeFirstLook() != nil, Unleased: c.MayHaveSuccessor(),
	}
}

// LocalCredentials returns the list in this node's replica of shard 0, which may be behind, or nil.
func (s *Service) LocalCredentials(ctx context.Context) (list *tampv1.CredentialList) {
	// Without a replica, or before it has loaded, there is no list.
	_ = s.node.Inspect(ctx, catalog.CredentialShard, func(c *catalog.Reader) {
		if !s.awaitsRevocations(c) {
			list = credentialsIn(c)
		}
	})
	return list
}

// awaitsRevocations reports whether a shard has kept its backup's credentials, and has yet to read from the store
// which of them were revoked after that backup. Until it has, it vouches for none, and their holders are told to retry.
func (s *Service) awaitsRevocations(c *catalog.Reader) bool {
	return s.node.Genesis().GetKeepCredentials() && (c.Chain().Phase() == chainstate.AwaitingTakeover || c.Inheritance().GetForgetful())
}

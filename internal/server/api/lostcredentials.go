package api

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An override or a restore can take a credential from shard 0 and leave its copies. No list would show it, so nobody
// could revoke it, and it would work again whenever the copies stand in for shard 0.

const (
	lostCredentialsEvery = 250 * time.Millisecond
	// lastHeard, in place of a shard's number, asks a member for the last list that it had from shard 0.
	lastHeard = "last-heard"
)

// EndLostCredentials suspends such copies while this node leads shard 0, until ctx ends. A revocation would outlast
// the making of the same credential again. It also makes the copies that had to wait for the store.
func (s *Service) EndLostCredentials(ctx context.Context) {
	// By shard, the incarnation of shard 0 with which its copy has been compared.
	compared := map[uint32]uint32{}
	// The stamp of the last list that every shard has copies of.
	var copied uint64
	ticker := time.NewTicker(lostCredentialsEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		var incarnation uint32
		var stamp uint64
		if !s.node.Leads(catalog.CredentialShard) ||
			s.node.Inspect(ctx, catalog.CredentialShard, func(c *catalog.Reader) { incarnation, stamp = c.Incarnation(), c.Credentials().GetStamp() }) != nil {
			continue
		}
		for id := uint32(1); id < s.node.Genesis().GetShards(); id++ {
			if compared[id] != incarnation && s.endLostCopies(ctx, id) {
				compared[id] = incarnation
			}
		}
		if stamp != copied && s.node.Genesis().GetSettings().GetStore().GetEndpoint() != "" && s.copySettled(ctx) {
			copied = stamp
		}
	}
}

// copySettled reports whether every shard now has a copy of each credential that works.
func (s *Service) copySettled(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, copyLimit)
	defer cancel()
	originals, all := s.credentialsOf(ctx, catalog.CredentialShard, &tampv1.ListCredentialsRequest{}), true
	settled := sync.OnceValue(func() bool { return s.Settle(ctx, catalog.CredentialShard) == nil })
	for id := uint32(1); id < s.node.Genesis().GetShards() && originals != nil; id++ {
		copies := s.credentialsOf(ctx, id, &tampv1.ListCredentialsRequest{})
		all = all && copies != nil
		known := digestsIn(copies)
		for _, c := range originals.Credentials {
			if copies == nil || c.Revoked || c.Suspended || known[string(c.Digest)] {
				continue
			}
			if !settled() {
				return false
			}
			made := &tampv1.Credential{Name: c.Name, Role: c.Role, Digest: c.Digest, Tables: c.Tables, Incarnation: originals.Incarnation}
			_, err := s.Log(ctx, id, &wire.Command{Op: &wire.Command_CopyCredential{CopyCredential: made}})
			all = all && err == nil
		}
	}
	return all && originals != nil
}

// endLostCopies reports whether one shard has none left.
func (s *Service) endLostCopies(ctx context.Context, id uint32) bool {
	ctx, cancel := context.WithTimeout(ctx, copyLimit)
	defer cancel()
	// A copy is made after its original, so in this order a new credential cannot seem lost.
	copies := s.credentialsOf(ctx, id, &tampv1.ListCredentialsRequest{})
	if copies == nil {
		return false
	}
	originals := s.credentialsOf(ctx, catalog.CredentialShard, &tampv1.ListCredentialsRequest{})
	if originals == nil {
		return false
	}
	known := digestsIn(originals)
	for _, c := range copies.GetCredentials() {
		if c.Revoked || c.Suspended || known[string(c.Digest)] {
			continue
		}
		if s.suspendCopy(ctx, id, c) != nil {
			return false
		}
	}
	return true
}

func digestsIn(list *tampv1.CredentialList) map[string]bool {
	digests := map[string]bool{}
	for _, c := range list.GetCredentials() {
		digests[string(c.Digest)] = true
	}
	return digests
}

func suspended(c *tampv1.Credential) *tampv1.Credential {
	return &tampv1.Credential{Name: c.Name, Role: c.Role, Digest: c.Digest, Tables: c.Tables, Suspended: true}
}

func (s *Service) suspendCopy(ctx context.Context, id uint32, c *tampv1.Credential) error {
	_, err := s.exchange(ctx, 0, []door.Call{{Shard: id, Command: &wire.Command{Op: &wire.Command_CopyCredential{CopyCredential: suspended(c)}}}})
	if err == nil {
		s.log.Warn("suspended the copy of a credential that shard 0 has lost", "name", c.Name, "shard", id)
	}
	return err
}

// mayVouch reports whether a shard's copies may let anyone in, given the witnesses by member. With a store they may, since a
// credential is copied only once it is settled. Without one, a shard whose members have restarted cannot tell by itself
// whether there was an override while they were down.
func (s *Service) mayVouch(shard uint32, witnesses map[uint64]*tampv1.CredentialList) bool {
	if s.node.Genesis().GetSettings().GetStore().GetEndpoint() != "" || len(latestWitnesses(slices.Collect(maps.Values(witnesses)))) > 0 {
		return true
	}
	hosts, informed := s.node.Placement().Hosts(shard), 0
	for _, member := range hosts {
		if witnesses[member].GetHeardSinceStart() {
			informed++
		}
	}
	return 2*informed > len(hosts)
}

// withoutLost stands in for shard 0's leader, for a shard that has come back while there is none. It tells the shard
// of what it suspends, since the witnesses may stop.
func (s *Service) withoutLost(ctx context.Context, copied credentialCopy, witnesses map[uint64]*tampv1.CredentialList) *tampv1.CredentialList {
	list := slices.Clone(copied.list.Credentials)
	if !s.mayVouch(copied.shard, witnesses) {
		for i, c := range list {
			list[i] = proto.CloneOf(c)
			list[i].Unconfirmed = !c.Revoked && !c.Suspended
		}
	}
	for _, i := range lostAmong(list, slices.Collect(maps.Values(witnesses)), rules.FirstIncarnation(s.node.Genesis(), catalog.CredentialShard)) {
		lost := suspended(list[i])
		list[i] = lost
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), copyLimit)
			defer cancel()
			_ = s.suspendCopy(ctx, copied.shard, lost) // The next read of the copies tries again.
		}()
	}
	return &tampv1.CredentialList{Credentials: list, Lost: copied.list.GetLost(), Unleased: copied.list.GetUnleased()}
}

// lostAmong returns the places of the working copies that shard 0 has lost, or may have. A witness is one of its lists, of any age,
// and first is its first incarnation in this cluster.
func lostAmong(copies []*tampv1.Credential, witnesses []*tampv1.CredentialList, first uint32) (places []int) {
	latest := latestWitnesses(witnesses)
	// By incarnation. If one witness has a digest that another lacks, the same secret has been made again.
	held := map[uint32]map[string]bool{}
	for _, witness := range latest {
		known := digestsIn(witness)
		maps.Copy(known, held[witness.Incarnation])
		held[witness.Incarnation] = known
	}
	for i, c := range copies {
		misses := func(witness *tampv1.CredentialList) bool {
			return speaksOf(witness, c.Incarnation, first) && !held[witness.Incarnation][string(c.Digest)]
		}
		if !c.Revoked && !c.Suspended && slices.ContainsFunc(latest, misses) {
			places = append(places, i)
		}
	}
	return places
}

// latestWitnesses returns those that know of lost history, and whose incarnation no other knows to have ended.
func latestWitnesses(witnesses []*tampv1.CredentialList) []*tampv1.CredentialList {
	var ended []uint32
	for _, witness := range witnesses {
		ended = append(ended, witness.GetEndedIncarnations()...)
	}
	return slices.DeleteFunc(slices.Clone(witnesses), func(witness *tampv1.CredentialList) bool {
		return len(witness.GetEndedIncarnations()) == 0 || slices.Contains(ended, witness.Incarnation)
	})
}

// speaksOf reports whether a copy of this incarnation is taken for lost if the witness lacks it. One of the witness's own may be
// newer than it is. So may one of an incarnation that it does not know, or of level 1, which names none. But an override can lose
// a whole incarnation, and nothing tells the two apart, so after one those count as lost.
func speaksOf(witness *tampv1.CredentialList, incarnation, first uint32) bool {
	overridden := witness.Incarnation != first
	return slices.Contains(witness.EndedIncarnations, incarnation) || overridden && incarnation != witness.Incarnation
}

// rememberOriginals keeps shard 0's answer to a request.
func (s *Service) rememberOriginals(list *tampv1.CredentialList, req *tampv1.ListCredentialsRequest) {
	whole := list
	if list.Stamp != 0 && list.Stamp == req.KnownStamp {
		if whole = s.originals.Load(); whole.GetStamp() != list.Stamp {
			return
		}
	}
	s.originals.Store(&tampv1.CredentialList{
		Credentials: whole.Credentials, Stamp: list.Stamp, Incarnation: list.Incarnation, EndedIncarnations: list.EndedIncarnations, HeardSinceStart: true,
	})
}

// lastOriginals returns this node's witness, or nil. Its own replica outlasts a restart.
func (s *Service) lastOriginals(ctx context.Context) *tampv1.CredentialList {
	list := s.originals.Load()
	if list == nil {
		list = s.LocalCredentials(ctx)
	}
	if list != nil && len(list.EndedIncarnations) == 0 {
		return &tampv1.CredentialList{HeardSinceStart: list.HeardSinceStart} // Until history is lost, it counts against no copy.
	}
	return list
}

func (s *Service) lastOriginalsOf(ctx context.Context, member uint64) *tampv1.CredentialList {
	if member == s.node.ID() {
		return s.lastOriginals(ctx)
	}
	ctx = metadata.AppendToOutgoingContext(ctx, shardHeader, lastHeard)
	list, _ := tampv1.NewTampClient(s.node.Conn(member)).ListCredentials(ctx, &tampv1.ListCredentialsRequest{}) // It is nil after any error.
	return list
}

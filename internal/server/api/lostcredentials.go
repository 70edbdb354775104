package api

import (
	"context"
	"log/slog"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An override or a restore can take a credential from shard 0 and leave its copies. No list would show it, so nobody
// could revoke it, and it would work again whenever the copies stand in for shard 0.

const lostCredentialsEvery = 250 * time.Millisecond

// EndLostCredentials suspends such copies while this node leads shard 0, until ctx ends. A revocation would outlast
// the making of the same credential again.
func (s *Service) EndLostCredentials(ctx context.Context, log *slog.Logger) {
	// By shard, the incarnation of shard 0 with which its copy has been compared.
	compared := map[uint32]uint32{}
	ticker := time.NewTicker(lostCredentialsEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		var incarnation uint32
		if !s.node.Leads(catalog.CredentialShard) ||
			s.node.Inspect(ctx, catalog.CredentialShard, func(c *catalog.Catalog) { incarnation = c.Incarnation() }) != nil {
			continue
		}
		for id := uint32(1); id < s.node.Genesis().GetShards(); id++ {
			if compared[id] != incarnation && s.endLostCopies(ctx, id, log) {
				compared[id] = incarnation
			}
		}
	}
}

// endLostCopies reports whether one shard has none left.
func (s *Service) endLostCopies(ctx context.Context, id uint32, log *slog.Logger) bool {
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
	known := map[string]bool{}
	for _, c := range originals.GetCredentials() {
		known[string(c.Digest)] = true
	}
	for _, c := range copies.GetCredentials() {
		if c.Revoked || c.Suspended || known[string(c.Digest)] {
			continue
		}
		lost := &tampv1.Credential{Name: c.Name, Role: c.Role, Digest: c.Digest, Tables: c.Tables, Suspended: true}
		call := door.Call{Shard: id, Command: &wire.Command{Op: &wire.Command_CopyCredential{CopyCredential: lost}}}
		if _, err := s.exchange(ctx, 0, []door.Call{call}); err != nil {
			return false
		}
		log.Warn("suspended the copy of a credential that shard 0 has lost", "name", c.Name, "shard", id)
	}
	return true
}

package api

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/catalog"
	"github.com/quarrystone/tamp/internal/shard"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This node's own replica has this long a start on the others.
const ownReplicaPatience = 200 * time.Millisecond

// CreateCredential implements tampv1.TampServer.
func (s *Service) CreateCredential(ctx context.Context, req *tampv1.CreateCredentialRequest) (*tampv1.Credential, error) {
	outcome, err := s.command(ctx, &wire.Command{Op: &wire.Command_CreateCredential{CreateCredential: req}})
	return outcome.GetCredential(), err
}

// RevokeCredential implements tampv1.TampServer.
func (s *Service) RevokeCredential(ctx context.Context, req *tampv1.RevokeCredentialRequest) (*tampv1.Credential, error) {
	outcome, err := s.command(ctx, &wire.Command{Op: &wire.Command_RevokeCredential{RevokeCredential: req}})
	return outcome.GetCredential(), err
}

// ListCredentials implements tampv1.TampServer. This node can serve no client without the list, so if its
// own replica is slow it asks the others as well, and takes the first answer.
func (s *Service) ListCredentials(ctx context.Context, req *tampv1.ListCredentialsRequest) (*tampv1.CredentialList, error) {
	genesis, err := s.genesis()
	if err != nil {
		return nil, err
	}
	if relayed(ctx) != "" {
		list := s.ownCredentials(ctx, req)
		if list == nil {
			return nil, errNoLeader
		}
		return list, nil
	}
	ctx, cancel := context.WithCancel(markRelayed(ctx, catalog.CredentialShard))
	defer cancel()
	members := shard.Members(genesis, catalog.CredentialShard)
	answers, waiting := make(chan *tampv1.CredentialList, 1+len(members)), 1
	go func() { answers <- s.ownCredentials(ctx, req) }()
	select {
	case list := <-answers:
		if waiting--; list != nil {
			return list, nil
		}
	case <-time.After(ownReplicaPatience):
	}
	for _, member := range members {
		if conn := s.node.Conn(member); conn != nil {
			waiting++
			go func() {
				list, _ := tampv1.NewTampClient(conn).ListCredentials(ctx, req) // It is nil after any error.
				answers <- list
			}()
		}
	}
	for range waiting {
		if list := <-answers; list != nil {
			return list, nil
		}
	}
	return nil, errNoLeader
}

// ownCredentials returns nil if this node has no replica, or cannot confirm it.
func (s *Service) ownCredentials(ctx context.Context, req *tampv1.ListCredentialsRequest) (list *tampv1.CredentialList) {
	_ = s.node.Read(ctx, catalog.CredentialShard, func(c *catalog.Catalog) {
		if list = c.Credentials(); list == nil || list.Stamp == req.KnownStamp {
			list = &tampv1.CredentialList{Stamp: list.GetStamp()}
		}
	})
	return list
}

// LocalCredentials returns the list in this node's replica, which may be behind, or nil.
func (s *Service) LocalCredentials(ctx context.Context) (list *tampv1.CredentialList) {
	// Without a replica, or before it has loaded, there is no list.
	_ = s.node.Inspect(ctx, catalog.CredentialShard, func(c *catalog.Catalog) { list = c.Credentials() })
	return list
}

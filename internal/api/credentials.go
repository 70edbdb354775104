package api

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/catalog"
	"github.com/quarrystone/tamp/internal/shard"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This node's own replica gets this long to confirm the credentials, before the others are asked.
const ownReplicaPatience = 500 * time.Millisecond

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

// ListCredentials implements tampv1.TampServer. Unlike other reads it is relayed past a replica that
// lags or recovers, because this node can serve no client without the list.
func (s *Service) ListCredentials(ctx context.Context, req *tampv1.ListCredentialsRequest) (*tampv1.CredentialList, error) {
	genesis, err := s.genesis()
	if err != nil {
		return nil, err
	}
	var list *tampv1.CredentialList
	own, cancel := context.WithTimeout(ctx, ownReplicaPatience)
	defer cancel()
	err = s.node.Read(own, catalog.CredentialShard, func(c *catalog.Catalog) { list = c.Credentials() })
	switch {
	case err == nil && list.GetStamp() == req.KnownStamp || err == nil && list == nil:
		return &tampv1.CredentialList{Stamp: list.GetStamp()}, nil
	case err == nil || relayed(ctx) != "":
		return list, statusOfFault(err)
	}
	remote := read[tampv1.CredentialList]{
		method: tampv1.Tamp_ListCredentials_FullMethodName, request: req,
		send: func(answer *tampv1.CredentialList) error { list = answer; return nil },
	}
	ctx = markRelayed(ctx, catalog.CredentialShard)
	for _, member := range shard.Members(genesis, catalog.CredentialShard) {
		if conn := s.node.Conn(member); conn != nil {
			if _, err := remote.relay(ctx, conn, false); err == nil && list != nil {
				return list, nil
			}
		}
	}
	return nil, errNoLeader
}

// LocalCredentials returns the list in this node's replica, which may be behind, or nil.
func (s *Service) LocalCredentials(ctx context.Context) (list *tampv1.CredentialList) {
	// Without a replica, or before it has loaded, there is no list.
	_ = s.node.Inspect(ctx, catalog.CredentialShard, func(c *catalog.Catalog) { list = c.Credentials() })
	return list
}

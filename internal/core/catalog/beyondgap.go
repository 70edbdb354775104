package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file saves what it can from the part of a chain that lies beyond a missing or damaged link.
//
// Say that the store has links 1 to 5 and 7, and lacks link 6. A recovery must go on from link 5, since the entries of
// link 7 build on those of link 6. But if link 7 revokes a credential, losing that would let the credential work again.
// And if it exports a table, losing that would let this cluster delete files which the importer reads. Neither change
// depends on earlier entries, so the recovery keeps both.

// LaterPromises are the revocations and the exports of tables in log that a recovery gives up, and can still read.
type LaterPromises struct {
	revoked, exported []string
	digests           [][]byte
}

// Add takes each entry in turn.
func (p *LaterPromises) Add(data []byte) error {
	entry, err := wire.ReadEntry(data)
	for err == nil && entry.More() {
		var step wire.Step
		step, err = entry.Next(&wire.Grant{})
		switch alter, copied := step.Other.GetAlterTable(), step.Other.GetCopyCredential(); {
		case step.Other.GetRevokeCredential() != nil:
			p.revoked = append(p.revoked, step.Other.GetRevokeCredential().GetName())
		case copied.GetRevoked():
			p.digests = append(p.digests, copied.GetDigest())
		case alter.GetExported():
			p.exported = append(p.exported, alter.GetTable())
		case alter != nil && alter.Exported != nil:
			p.exported = slices.DeleteFunc(p.exported, func(name string) bool { return name == alter.GetTable() })
		}
	}
	return err
}

// KeepLater is for a state that a takeover has loaded, and is about to log.
func (off *Offline) KeepLater(p *LaterPromises) {
	off.entries++
	for _, name := range p.revoked {
		off.credentials.Revoke(name)
	}
	for _, digest := range p.digests {
		off.credentials.RevokeDigest(digest)
	}
	for _, name := range p.exported {
		off.applier.alterTable(nil, &tampv1.AlterTableRequest{Table: name, Exported: new(true), DeletingPaused: new(true)})
	}
}

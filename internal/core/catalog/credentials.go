package catalog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// CredentialShard decides on the cluster's credentials, and the other shards keep copies. It is where
	// a command that names no table goes.
	CredentialShard = 0
	// RootName is that of the credential which each node knows from its own files.
	RootName = "root"

	// At this many, the oldest revoked one is forgotten to make room.
	maxCredentials = 10_000
	digestBytes    = 32
)

// Credentials returns the list, which may be nil. It never changes: each command makes a new one.
func (c *Catalog) Credentials() *tampv1.CredentialList { return c.credentials }

// A credentialSpec is a request for a credential, or a copy of one.
type credentialSpec interface {
	GetName() string
	GetRole() tampv1.Role
	GetDigest() []byte
	GetTables() string
}

func checkCredential(req credentialSpec) error {
	switch _, known := tampv1.Role_name[int32(req.GetRole())]; {
	case !known || req.GetRole() == tampv1.Role_ROLE_UNSPECIFIED:
		return errors.New("a credential needs a role: reader, writer, worker or admin")
	case len(req.GetDigest()) != digestBytes:
		return fmt.Errorf("the digest must be the %d bytes of the secret's SHA-256", digestBytes)
	}
	return cmp.Or(checkCredentialName(req.GetName()), checkText("the prefix of tables", req.GetTables(), maxLabelBytes))
}

func checkCredentialName(name string) error {
	switch {
	case name == RootName:
		return errors.New("the root credential is set by each node's root.sha256; to replace it, see docs/security.md")
	case !validName(name):
		return fmt.Errorf("a credential's name must be 1 to %d letters, digits, '.', '_' or '-'", maxFileNameBytes)
	}
	return nil
}

func (c *Catalog) createCredential(req *tampv1.CreateCredentialRequest) *wire.Outcome {
	made := &tampv1.Credential{Name: req.GetName(), Role: req.GetRole(), Digest: req.GetDigest(), Tables: req.GetTables()}
	for _, old := range c.credentials.GetCredentials() {
		sameName, sameSecret := old.Name == req.GetName(), bytes.Equal(old.Digest, req.GetDigest())
		repeat := sameName && sameSecret && old.Role == req.GetRole() && old.Tables == req.GetTables()
		switch {
		case repeat && old.Suspended:
			if c.LostHistory() {
				refusal := Refuse(tampv1.RefusalCode_REFUSAL_CODE_THROTTLED, `the store has yet to say whether %q was revoked; see "tamp status"`, old.Name)
				refusal.Refusal.RetryAfterMs = 200
				return refusal
			}
			return c.copyCredential(made)
		case repeat && !old.Revoked:
			return &wire.Outcome{Credential: old}
		case sameName:
			return Refuse(tampv1.RefusalCode_REFUSAL_CODE_EXISTS, "the name %q is taken, and stays so after a revocation; choose another", old.Name)
		case sameSecret:
			return Refuse(tampv1.RefusalCode_REFUSAL_CODE_EXISTS, "that secret belongs to %q; make a new one", old.Name)
		}
	}
	return c.addCredential(made)
}

// copyCredential never undoes a revocation, so copies may come late, twice and in any order.
func (c *Catalog) copyCredential(copied *tampv1.Credential) *wire.Outcome {
	list := c.credentials.GetCredentials()
	i := slices.IndexFunc(list, func(old *tampv1.Credential) bool { return bytes.Equal(old.Digest, copied.Digest) })
	if i < 0 {
		return c.addCredential(copied)
	}
	if list[i].Revoked {
		return &wire.Outcome{Credential: list[i]}
	}
	list = slices.Clone(list)
	list[i] = copied
	return c.changeCredentials(list, copied)
}

func (c *Catalog) addCredential(made *tampv1.Credential) *wire.Outcome {
	list := slices.Clone(c.credentials.GetCredentials())
	if len(list) >= maxCredentials {
		oldest := slices.IndexFunc(list, (*tampv1.Credential).GetRevoked)
		if oldest < 0 {
			return Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "there are %d credentials, which is the limit; revoke one", maxCredentials)
		}
		list = slices.Delete(list, oldest, oldest+1)
	}
	return c.changeCredentials(append(list, made), made)
}

func (c *Catalog) revokeCredential(name string) *wire.Outcome {
	list := slices.Clone(c.credentials.GetCredentials())
	var revoked *tampv1.Credential
	// Copies can share a name, if shard 0 has forgotten the first.
	for i, old := range list {
		if old.Name == name {
			revoked = &tampv1.Credential{Name: old.Name, Role: old.Role, Digest: old.Digest, Tables: old.Tables, Revoked: true}
			list[i] = revoked
		}
	}
	if revoked == nil {
		return Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "there is no credential %q", name)
	}
	return c.changeCredentials(list, revoked)
}

// suspendCredentials follows a loss of history, which may have held the revocation of any of them.
func (c *Catalog) suspendCredentials() {
	list := slices.Clone(c.credentials.GetCredentials())
	for i, old := range list {
		list[i] = overlay(old, &tampv1.Credential{Suspended: !old.Revoked})
	}
	if len(list) > 0 {
		c.setCredentials(list, fmt.Sprintf("suspended in %x", c.Incarnation()))
	}
}

func (c *Catalog) changeCredentials(list []*tampv1.Credential, changed *tampv1.Credential) *wire.Outcome {
	c.setCredentials(list, fmt.Sprintf("%s %d %x %t", changed.Name, int32(changed.Role), changed.Digest, changed.Revoked))
	return &wire.Outcome{Credential: changed}
}

// The stamp hashes every change so far. A counter would repeat its values after a loss of history.
func (c *Catalog) setCredentials(list []*tampv1.Credential, change string) {
	stamp := xxhash.Sum64(fmt.Appendf(nil, "%x %s", c.credentials.GetStamp(), change))
	c.credentials = &tampv1.CredentialList{Credentials: list, Stamp: stamp | 1}
}

package cluster

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// At this many, the oldest revoked one is forgotten to make room.
const maxCredentials = 10_000

// Credentials are one shard's copy of the cluster's. The zero value has none.
type Credentials struct {
	List *tampv1.CredentialList
}

// Create adds a credential, or brings back one that is suspended.
func (c *Credentials) Create(req *tampv1.CreateCredentialRequest) *wire.Outcome {
	made := &tampv1.Credential{Name: req.GetName(), Role: req.GetRole(), Digest: req.GetDigest(), Tables: req.GetTables()}
	for _, old := range c.List.GetCredentials() {
		sameName, sameSecret := old.Name == req.GetName(), bytes.Equal(old.Digest, req.GetDigest())
		repeat := sameName && sameSecret && old.Role == req.GetRole() && old.Tables == req.GetTables()
		switch {
		case repeat && old.Suspended:
			return c.Copy(made)
		case repeat && !old.Revoked:
			return &wire.Outcome{Credential: old}
		case sameName:
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_EXISTS, "the name %q is taken, and stays so after a revocation; choose another", old.Name)
		case sameSecret:
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_EXISTS, "that secret belongs to %q; make a new one", old.Name)
		}
	}
	return c.add(made)
}

// Copy keeps what the deciding shard has of a credential. It never undoes a revocation, so copies may come late, twice and in any order.
func (c *Credentials) Copy(copied *tampv1.Credential) *wire.Outcome {
	list := c.List.GetCredentials()
	i := slices.IndexFunc(list, func(old *tampv1.Credential) bool { return bytes.Equal(old.Digest, copied.Digest) })
	if i < 0 {
		return c.add(copied)
	}
	if list[i].Revoked {
		return &wire.Outcome{Credential: list[i]}
	}
	list = slices.Clone(list)
	list[i] = copied
	return c.change(list, copied)
}

func (c *Credentials) add(made *tampv1.Credential) *wire.Outcome {
	list := slices.Clone(c.List.GetCredentials())
	if len(list) >= maxCredentials {
		oldest := slices.IndexFunc(list, (*tampv1.Credential).GetRevoked)
		if oldest < 0 {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "there are %d credentials, which is the limit; revoke one", maxCredentials)
		}
		list = slices.Delete(list, oldest, oldest+1)
	}
	return c.change(append(list, made), made)
}

// Revoke revokes a credential for ever.
func (c *Credentials) Revoke(name string) *wire.Outcome {
	list := slices.Clone(c.List.GetCredentials())
	var revoked *tampv1.Credential
	// Copies can share a name, if shard 0 has forgotten the first.
	for i, old := range list {
		if old.Name == name {
			revoked = Revoked(old)
			list[i] = revoked
		}
	}
	if revoked == nil {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "there is no credential %q", name)
	}
	return c.change(list, revoked)
}

// RevokeDigest revokes one credential, if the shard has it, and no other of its name.
func (c *Credentials) RevokeDigest(digest []byte) {
	for _, old := range c.List.GetCredentials() {
		if bytes.Equal(old.Digest, digest) {
			c.Copy(Revoked(old))
		}
	}
}

// Revoked returns a credential as a revocation leaves it.
func Revoked(c *tampv1.Credential) *tampv1.Credential {
	return &tampv1.Credential{Name: c.Name, Role: c.Role, Digest: c.Digest, Tables: c.Tables, Revoked: true}
}

// Suspend follows a loss of history, which may have held the revocation of any of them.
func (c *Credentials) Suspend(incarnation uint32) {
	list := slices.Clone(c.List.GetCredentials())
	for i, old := range list {
		list[i] = proto.CloneOf(old)
		list[i].Suspended = old.Suspended || !old.Revoked
	}
	if len(list) > 0 {
		c.set(list, fmt.Sprintf("suspended in %x", incarnation))
	}
}

func (c *Credentials) change(list []*tampv1.Credential, changed *tampv1.Credential) *wire.Outcome {
	c.set(list, fmt.Sprintf("%s %d %x %t", changed.Name, int32(changed.Role), changed.Digest, changed.Revoked))
	return &wire.Outcome{Credential: changed}
}

// The stamp hashes every change so far. A counter would repeat its values after a loss of history.
func (c *Credentials) set(list []*tampv1.Credential, change string) {
	stamp := xxhash.Sum64(fmt.Appendf(nil, "%x %s", c.List.GetStamp(), change))
	c.List = &tampv1.CredentialList{Credentials: list, Stamp: stamp | 1}
}

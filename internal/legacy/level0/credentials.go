package level0

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
)

const (

	// At this many, the oldest revoked one is forgotten to make room.
	maxCredentials = 10_000
)

// Credentials returns the list, which may be nil. It never changes: each command makes a new one.
func (c *Catalog) Credentials() *tampv1.CredentialList { return c.credentials }

func (c *Catalog) createCredential(req *tampv1.CreateCredentialRequest) *refusal {
	made := &tampv1.Credential{Name: req.GetName(), Role: req.GetRole(), Digest: req.GetDigest()}
	for _, old := range c.credentials.GetCredentials() {
		sameName, sameSecret := old.Name == req.GetName(), bytes.Equal(old.Digest, req.GetDigest())
		switch {
		case sameName && sameSecret && old.Role == req.GetRole() && old.Suspended:
			return c.copyCredential(made)
		case sameName && sameSecret && old.Role == req.GetRole() && !old.Revoked:
			return nil
		case sameName:
			return refuse("the name %q is taken, and stays so after a revocation; choose another", old.Name)
		case sameSecret:
			return refuse("that secret belongs to %q; make a new one", old.Name)
		}
	}
	return c.addCredential(made)
}

// copyCredential never undoes a revocation, so copies may come late, twice and in any order.
func (c *Catalog) copyCredential(copied *tampv1.Credential) *refusal {
	list := c.credentials.GetCredentials()
	i := slices.IndexFunc(list, func(old *tampv1.Credential) bool { return bytes.Equal(old.Digest, copied.Digest) })
	if i < 0 {
		return c.addCredential(copied)
	}
	if list[i].Revoked {
		return nil
	}
	list = slices.Clone(list)
	list[i] = copied
	return c.changeCredentials(list, copied)
}

func (c *Catalog) addCredential(made *tampv1.Credential) *refusal {
	list := slices.Clone(c.credentials.GetCredentials())
	if len(list) >= maxCredentials {
		oldest := slices.IndexFunc(list, (*tampv1.Credential).GetRevoked)
		if oldest < 0 {
			return refuse("there are %d credentials, which is the limit; revoke one", maxCredentials)
		}
		list = slices.Delete(list, oldest, oldest+1)
	}
	return c.changeCredentials(append(list, made), made)
}

func (c *Catalog) revokeCredential(name string) *refusal {
	list := slices.Clone(c.credentials.GetCredentials())
	var revoked *tampv1.Credential
	// Copies can share a name, if shard 0 has forgotten the first.
	for i, old := range list {
		if old.Name == name {
			revoked = &tampv1.Credential{Name: old.Name, Role: old.Role, Digest: old.Digest, Revoked: true}
			list[i] = revoked
		}
	}
	if revoked == nil {
		return refuse("there is no credential %q", name)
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

func (c *Catalog) changeCredentials(list []*tampv1.Credential, changed *tampv1.Credential) *refusal {
	c.setCredentials(list, fmt.Sprintf("%s %d %x %t", changed.Name, int32(changed.Role), changed.Digest, changed.Revoked))
	return nil
}

// The stamp hashes every change so far. A counter would repeat its values after a loss of history.
func (c *Catalog) setCredentials(list []*tampv1.Credential, change string) {
	stamp := xxhash.Sum64(fmt.Appendf(nil, "%x %s", c.credentials.GetStamp(), change))
	c.credentials = &tampv1.CredentialList{Credentials: list, Stamp: stamp | 1}
}

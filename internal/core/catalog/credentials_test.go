package catalog_test

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestCopiesOfACredentialEndRevokedInAnyOrder(t *testing.T) {
	copyOf := func(revoked bool) *wire.Command {
		copied := &tampv1.Credential{Name: "a", Role: tampv1.Role_ROLE_READER, Digest: make([]byte, 32), Revoked: revoked}
		return &wire.Command{Op: &wire.Command_CopyCredential{CopyCredential: copied}}
	}
	byName := &wire.Command{Op: &wire.Command_RevokeCredential{RevokeCredential: &tampv1.RevokeCredentialRequest{Name: "a"}}}
	for i, commands := range [][]*wire.Command{
		{copyOf(false), copyOf(true)}, {copyOf(true), copyOf(false)}, {copyOf(false), byName, copyOf(false)},
	} {
		c := catalog.New(1, 1, nil)
		c.Apply(&wire.Entry{Commands: commands})
		if list := c.Reader().Credentials().GetCredentials(); len(list) != 1 || !list[0].Revoked {
			t.Errorf("order %d left %v", i, list)
		}
	}
}

func TestARevocationOutlastsASnapshotAndALateRetry(t *testing.T) {
	request := &tampv1.CreateCredentialRequest{Name: "a", Role: tampv1.Role_ROLE_READER, Digest: make([]byte, 32)}
	create := &wire.Command{Op: &wire.Command_CreateCredential{CreateCredential: request}}
	revoke := &wire.Command{Op: &wire.Command_RevokeCredential{RevokeCredential: &tampv1.RevokeCredentialRequest{Name: "a"}}}
	c := catalog.New(0, 1, nil)
	outcomes := c.Apply(&wire.Entry{Commands: []*wire.Command{create, create}})
	before := c.Reader().Credentials()
	for _, outcome := range append(outcomes, c.Apply(&wire.Entry{Commands: []*wire.Command{revoke, revoke}})...) {
		if outcome.Refusal != nil {
			t.Fatal(outcome.Refusal)
		}
	}
	if before.Credentials[0].Revoked || before.Stamp == c.Reader().Credentials().Stamp {
		t.Errorf("the list was changed in place, or kept its stamp: %v", before)
	}
	var snapshot bytes.Buffer
	if _, err := c.Storage().Freeze().WriteTo(&snapshot); err != nil {
		t.Fatal(err)
	}
	loaded, err := catalog.Load(&snapshot)
	if err != nil {
		t.Fatal(err)
	}
	late := loaded.Apply(&wire.Entry{Commands: []*wire.Command{create}})[0]
	if late.Refusal == nil || !proto.Equal(loaded.Reader().Credentials(), c.Reader().Credentials()) || !loaded.Reader().Credentials().Credentials[0].Revoked {
		t.Errorf("got %v and %v", late, loaded.Reader().Credentials())
	}
}

func TestACredentialIsCopiedWithAnIncarnationThatHasNotEnded(t *testing.T) {
	request := &tampv1.CreateCredentialRequest{Name: "a", Role: tampv1.Role_ROLE_READER, Digest: make([]byte, 32)}
	entry := &wire.Entry{Commands: []*wire.Command{
		{Op: &wire.Command_Reincarnate{Reincarnate: &wire.Reincarnate{Incarnation: 8}}},
		{Op: &wire.Command_CreateCredential{CreateCredential: request}},
	}}
	c := catalog.New(0, 7, nil)
	copied := c.Apply(entry)[1].Credential
	if copied.Incarnation != 8 || !slices.Equal(c.Reader().EndedIncarnations(), []uint32{7, 0}) || c.Reader().Credentials().Credentials[0].Incarnation != 0 {
		t.Errorf("it copies %v, keeps %v and has ended %v", copied, c.Reader().Credentials(), c.Reader().EndedIncarnations())
	}
}

package takeover_test

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestGivingUpCommitsKeepsTheRevocationsAndExportsThatCanStillBeRead(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		e.tableIn(0).Do(&wire.Command{Op: &wire.Command_CreateCredential{CreateCredential: &tampv1.CreateCredentialRequest{Name: "leaked", Role: tampv1.Role_ROLE_READER, Digest: make([]byte, 32)}}})
		exported := e.Create("exported")
		e.write()
		saved := e.acknowledged.with(exported.Name)
		e.write()
		damaged := []string{e.lastLink(0), e.lastLink(1), e.lastLink(2)}
		e.tableIn(0).Do(&wire.Command{Op: &wire.Command_RevokeCredential{RevokeCredential: &tampv1.RevokeCredentialRequest{Name: "leaked"}}})
		exported.Do(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: exported.Name, Exported: new(true), DeletingPaused: new(true)}}})
		e.write()
		e.loseDisks(e.Genesis.GetSettings().GetStore().GetEndpoint(), e.latest())
		for _, link := range damaged {
			flipABit(e.old, link)
		}
		must(e.T, e.takeOver(&tampv1.TakeoverRequest{GiveUpCommits: true}))
		e.wantOneOf(saved)
		if !e.Table(exported.Name).Info().GetExported() {
			e.T.Error("the export is undone")
		}
		e.Look(0, func(c *catalog.Reader) {
			if list := c.Credentials().GetCredentials(); len(list) != 1 || !list[0].Revoked {
				e.T.Errorf("the credentials are %v", list)
			}
		})
	})
}

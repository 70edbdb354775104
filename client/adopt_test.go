package client_test

import (
	"errors"
	"testing"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestNoReaderSeesPartOfAnImport(t *testing.T) {
	n := servertest.Start(t, 1, 1, 1, nil)[0]
	c, err := client.New(client.Config{Addresses: []string{n.Address}})
	check(err)
	defer c.Close()
	table, err := c.CreateTable(t.Context(), &tampv1.TableSpec{Name: "t", Format: "f"})
	check(err)
	first := &tampv1.Run{Position: 1, Files: []*tampv1.File{{Path: "old/1", Bytes: 1, Rows: 1}}}
	_, err = c.Import(t.Context(), &tampv1.ImportRequest{Table: "t", Id: table.GetId(), Runs: []*tampv1.Run{first}, More: true})
	check(err)
	listing, err := c.List(t.Context(), &tampv1.ListFilesRequest{Table: "t"})
	if !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
		check(err)
	}
	var wrong error
	if len(listing.GetRuns()) > 0 {
		wrong = errors.New("the listing has the import's first run, and more are to come")
	}
	known.Bug(t, wrong)
}

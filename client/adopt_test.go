package client_test

import (
	"testing"

	"github.com/quarrystone/tamp/client"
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
	_, err = c.Import(t.Context(), &tampv1.ImportRequest{Table: "t", Id: table.GetId(), Name: "n", Runs: []*tampv1.Run{first}, More: true})
	check(err)
	request := &tampv1.ListFilesRequest{Table: "t"}
	_, listed := c.List(t.Context(), request)
	_, pinned := c.Snapshot(t.Context(), request)
	_, followed := c.Follow(request).Next(t.Context())
	for _, err := range []error{listed, pinned, followed} {
		if !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
			t.Errorf("a reader got %v, and more runs are to come", err)
		}
	}
	part := ok(c.List(t.Context(), &tampv1.ListFilesRequest{Table: "t", Unfinished: true}))
	ok(c.Import(t.Context(), &tampv1.ImportRequest{Table: "t", Id: table.GetId(), Name: "n"}))
	if whole := ok(c.List(t.Context(), request)); len(part.GetRuns()) != 1 || len(whole.GetRuns()) != 1 {
		t.Errorf("the unfinished table is %v, and the finished one %v", part, whole)
	}
}

package catalog_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/dispatch"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This is here for the need that capabilities_test.go adds.
func TestATablesJobsGoToOtherWorkersOnceItNeedsACapability(t *testing.T) {
	t.Parallel()
	c := catalog.New(0, 1, nil)
	d, now := dispatch.New(c), time.Duration(0)
	d.Lead()
	apply := func(cmd *wire.Command) *wire.Outcome {
		defer d.Settle(cmd)
		return c.Apply(&wire.Entry{Commands: []*wire.Command{cmd}})[0]
	}
	do := func(format string, args ...any) {
		cmd := &wire.Command{}
		if err := prototext.Unmarshal(fmt.Appendf(nil, format, args...), cmd); err != nil || apply(cmd).GetRefusal() != nil {
			t.Fatal(cmd, err)
		}
	}
	getsJob := func(offered string, capabilities ...string) bool {
		now += time.Second
		d.SetTime(now)
		if offers, _ := d.Offers(); len(offers) != 1 || offers[0].GetFormat() != offered {
			t.Fatalf("the offers are %v, and not for %q", offers, offered)
		}
		poll := &tampv1.PollRequest{Formats: []string{"f"}, Capabilities: capabilities}
		call, _ := door.CallOf(&tampv1.Call{Request: &tampv1.Call_Poll{Poll: poll}}, 1, nil)
		call.Command.GetClaim().Call = uint64(now)
		grant := d.Plan(call.Command.GetClaim(), 1)
		return grant != nil && apply(&wire.Command{Op: &wire.Command_Grant{Grant: grant}}).GetLease() != nil
	}
	do(`create_table {spec {name: "t" format: "f" policy {fan_in: 2}}}`)
	for i := range 6 {
		do(`import {table: "t" id: 64 runs {window: %d files {path: "old/%d" bytes: 1 rows: 1}}}`, i/2, i)
	}
	do(`alter_table {table: "t" merging_paused: false}`)
	if !getsJob("f") {
		t.Error("a plain table gives a plain worker no job")
	}
	do(`alter_table {table: "t" policy {weight: 999}}`)
	if getsJob("f+new") || getsJob("f+new", "f+other") {
		t.Error("a worker got a job that it cannot do")
	}
	for job := range 3 {
		if !getsJob("f+new", "f+new") {
			t.Errorf("a capable worker did not get job %d", job)
		}
	}
}

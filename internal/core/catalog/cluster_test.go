package catalog

import (
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/cluster"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestCopiesOfTheClusterRecordMayComeInAnyOrder(t *testing.T) {
	first := New(cluster.Shard, 1, nil)
	var records []*wire.ClusterRecord
	for i := range uint64(5) {
		change := &tampv1.ConfigureRequest{Settings: &tampv1.Settings{LeaseMs: 1000 + i}}
		records = append(records, applyOne(first, &wire.Command{Op: &wire.Command_Configure{Configure: change}}).GetCluster())
	}
	for seed := range uint64(20) {
		other := New(1, 1, nil)
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(2 * len(records)) {
			applyOne(other, &wire.Command{Op: &wire.Command_CopyCluster{CopyCluster: records[i/2]}})
			other = reloaded(t, other)
		}
		if !proto.Equal(other.Reader().Cluster(), first.Reader().Cluster()) {
			t.Fatalf("seed %d left %v", seed, other.Reader().Cluster())
		}
	}
	if CheckCommand(&wire.Command{Op: &wire.Command_CopyCluster{CopyCluster: &wire.ClusterRecord{Level: wire.Level + 1}}}) == nil {
		t.Error("a record of a later level may be logged")
	}
}
func TestARequestWithAFieldOfALaterReleaseIsRefused(t *testing.T) {
	spec := &tampv1.TableSpec{Name: "t", Format: "f", Policy: &tampv1.Policy{}}
	cmd := &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}}
	if err := CheckCommand(cmd); err != nil {
		t.Fatal(err)
	}
	wire.SetTrialField(spec.Policy, 1)
	if err := CheckCommand(cmd); err == nil || !strings.Contains(err.Error(), "a field that this release does not know") {
		t.Errorf("the check says %v", err)
	}
	if c := New(0, 1, nil); c.Reader().RefuseAboveLevel(cmd) != nil || c.Reader().RefuseAboveLevel(wire.TrialCommand(1)) == nil {
		t.Error("a leader must refuse exactly what is above its level")
	}
}

package compat

import (
	"encoding/hex"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A fixture is a cluster of one node at rest, so it has no seat in the middle of a move, and no later level. But a real
// folder may be left so, and its bytes must keep their meaning.
func TestOldRecordsOfMovesAndUpgradesKeepTheirMeaning(t *testing.T) {
	for _, record := range []struct {
		stored string
		want   proto.Message
	}{
		{"48025001590700000000000000", &wire.DiskState{Seat: 2, Tenure: wire.Tenure_TENURE_ARRIVING, Handover: 7}},
		{"48025002590700000000000000", &wire.DiskState{Seat: 2, Tenure: wire.Tenure_TENURE_DEPARTED, Handover: 7}},
		{"0801100418022201012805", &tampv1.Seat{Id: 1, Holder: 4, Epoch: 2, Former: []uint64{1}, Target: 5}},
		{"08012801", &tampv1.Member{Id: 1, State: tampv1.MemberState_MEMBER_STATE_LEAVING}},
		{"b00901", &tampv1.Settings{BalancerPaused: new(true)}},
		{"b00902", &wire.Command{Level: 2}},
		{"b00902", &wire.CatalogHeader{Level: 2}},
		{"980a05", &wire.TableHeader{Level1Version: 5}},
	} {
		data, err := hex.DecodeString(record.stored)
		must(t, err)
		got := record.want.ProtoReflect().New().Interface()
		must(t, proto.Unmarshal(data, got))
		if !proto.Equal(got, record.want) {
			t.Errorf("%s now means %T %v, and meant %v", record.stored, got, got, record.want)
		}
	}
}

package catalog

import (
	"errors"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestKnownBugTheDigestMissesADifferenceInALeasesDeadline(t *testing.T) {
	c := New(0, 1, nil)
	applyOne(c, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}}})
	pin := applyOne(c, &wire.Command{Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: "t"}}}).GetLease().GetToken()
	sound := c.Digest()
	c.leases.find(pin.GetCounter()).deadlineMs ^= 1 << 12
	var wrong error
	if reloaded(t, c).Digest() == sound {
		wrong = errors.New("a replica with a flipped bit has the digest of a sound one")
	}
	known.Bug(t, wrong)
}

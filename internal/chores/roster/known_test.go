package roster_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// unlessAfterAWhile returns an error unless the store then has, or lacks, an object.
func (c *cluster) unlessAfterAWhile(present bool, path string) error {
	time.Sleep(aWhile)
	if _, found := c.store.copyOfDisk()[path]; found != present {
		return fmt.Errorf("is %s in the store? %t", path, found)
	}
	return nil
}

func TestAnUploadFromBeforeAnOverrideIsDeleted(t *testing.T) {
	inCluster(t, func(c *cluster) {
		lease := c.apply(&wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}})
		c.stop()
		c.apply(&wire.Command{Op: &wire.Command_Release{Release: &tampv1.ReleaseRequest{Token: lease.Lease.Token}}})
		orphan := rules.Prefix(lease.Root, catalog.TableID(lease.TableId), lease.Lease.Token) + "f"
		c.putBack(disk{orphan: nil})
		c = c.override(c.snapshot()).settled()
		c.resumeDeleting()
		known.Bug(c.T, c.unlessAfterAWhile(deleted, orphan))
	})
}

func TestAnImageOfAStoppedClustersDisksDeletesNoneOfItsFiles(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files := c.ingest(2)
		c.stop()
		image := start(c.T, chores.Machine{}, c.store, c.genesis, c.snapshot())
		image.apply(&wire.Command{Op: &wire.Command_RecordLives{RecordLives: &wire.RecordLives{Lives: []uint64{1}}}})
		image.merge()
		known.Bug(c.T, image.unlessAfterAWhile(kept, files[0]))
	})
}

func TestAnOverrideOfACopyThatHasRunTakesWrites(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.must(c.Stamp(c.Context(), stamp.CopiedStep(c.settled().snapshot().Stamps())))
		c.stop()
		c = c.overrideCopy(c.snapshot())
		time.Sleep(aWhile)
		write := func() error {
			begin := &wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}}
			if refusal := c.snapshot().RefuseWhileForgetful(begin).GetRefusal(); refusal != nil {
				return errors.New(refusal.Reason)
			}
			return nil
		}
		known.Bug(c.T, write())
		c.moveStore()
		time.Sleep(time.Minute)
		c.must(write())
	})
}

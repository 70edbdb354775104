package shipper_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A lease outlasts the steps of commitInAnImageAndRollBack, and a block lasts four.
const lapsingLease = 3 * aWhile

func lapsing(shards uint32) onebox.Options {
	return onebox.Options{Shards: shards, Settings: &tampv1.Settings{LeaseMs: uint64(lapsingLease.Milliseconds()), BackupsKept: 2}}
}

// tokenFromABlock returns an ingest's lease, as a Go client makes it.
func tokenFromABlock(c onebox.Table) *wire.Outcome {
	lease := c.Do(c.BeginIngest())
	lease.Lease.Token = c.Do(&wire.Command{Op: &wire.Command_TakeBlock{TakeBlock: &tampv1.TakeBlockRequest{Shard: c.Shard, Count: 1}}}).GetLease().GetToken()
	lease.Lease.Token.Counter++
	lease.Lease.Token.TableId, lease.Lease.Token.Revision = c.Info().GetId(), c.Info().GetRevision()
	return lease
}

func outliveABackup(c onebox.Table) {
	for range c.Genesis.GetSettings().GetBackupsKept() + 1 {
		if _, err := backup.Create(c.T.Context(), chores.Machine{}, c, backup.Begin(c.Genesis.GetClusterId(), backup.NewRequest(), time.Now())); err != nil {
			c.T.Fatal(err)
		}
	}
	time.Sleep(aWhile)
}

func TestAClusterThatWasCutOffKeepsWhatAnImageAcknowledged(t *testing.T) {
	for shard := range uint32(2) {
		t.Run(fmt.Sprint("shard ", shard), func(t *testing.T) {
			inCluster(t, lapsing(2), func(c onebox.Table) {
				c = inShard(c, shard)
				c.Ingest(1)
				upload := commitInAnImageAndRollBack(c, 0)
				time.Sleep(lapsingLease)
				wantSpared(c, upload.Path)
			})
		})
	}
}

func TestAnOutageKeepsOnlyTheUploadsOfVanishedWritersAndOnlyForACycleOfBackups(t *testing.T) {
	inCluster(t, lapsing(2), func(c onebox.Table) {
		c = inShard(c, 1)
		c.Ingest(2)
		output, released := c.BeginMerge(), c.Upload(c.Do(c.BeginIngest()), 1)
		vanished := []string{c.Upload(c.Do(c.BeginIngest()), 1).Path, c.Upload(tokenFromABlock(c), 1).Path}
		c.Store.Before(down)
		time.Sleep(10 * time.Second)
		c.Do(released.Release)
		c.Store.Before(nil)
		time.Sleep(10 * time.Second)
		later := c.Upload(c.Do(c.BeginIngest()), 1)
		time.Sleep(5 * lapsingLease)
		c.WantFiles(deleted, output.Path, released.Path, later.Path)
		c.WantFiles(kept, vanished...)
		counted := c.Status(c.Shard).GetEarlierUploads()
		outliveABackup(c)
		c.WantFiles(deleted, vanished...)
		if left := c.Status(c.Shard).GetEarlierUploads(); counted != 2 || left != 0 {
			c.T.Errorf("status counted %d uploads, and then %d", counted, left)
		}
	})
}

func TestAShardThatWasNotToldOfASilenceAsksBeforeItSweeps(t *testing.T) {
	inCluster(t, lapsing(2), func(c onebox.Table) {
		c = inShard(c, 1)
		tell := func(shard uint32, after string) {
			if _, err := chores.LogChain(c.T.Context(), c, shard, &wire.ChainStep{Step: &wire.ChainStep_SilentAfter{SilentAfter: after}}); err != nil {
				c.T.Fatal(err)
			}
		}
		tell(0, "the last")
		time.Sleep(aWhile)
		tell(1, "an earlier")
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		time.Sleep(lapsingLease)
		wantSpared(c, upload.Path)
	})
}

func TestOrphansGoThoughEveryLinkFollowsASilence(t *testing.T) {
	for shard := range uint32(2) {
		t.Run(fmt.Sprint("shard ", shard), func(t *testing.T) {
			inCluster(t, lapsing(2), func(c onebox.Table) {
				c = inShard(c, shard)
				orphan := c.Upload(c.Do(c.BeginIngest()), 1)
				c.Store.Before(func(r onebox.Request) error {
					if r.Verb == "PUT" {
						time.Sleep(7500 * time.Millisecond)
					}
					return nil
				})
				c.Do(orphan.Release)
				time.Sleep(2 * aWhile)
				c.WantFiles(deleted, orphan.Path)
			})
		})
	}
}

// With links every second, an image watches for only 3 s, and so can win in a silence that is shorter than usual.
func TestASilenceThatIsLongEnoughForAnImageSparesUploads(t *testing.T) {
	options := lapsing(1)
	options.Settings.ShipEveryMs = 1000
	inCluster(t, options, func(c onebox.Table) {
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		time.Sleep(aWhile)
		c.Store.Before(down)
		time.Sleep(3 * time.Second)
		c.Store.Before(nil)
		time.Sleep(lapsingLease)
		wantSpared(c, upload.Path)
	})
}

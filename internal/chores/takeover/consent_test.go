package takeover_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A flag that was added for a missing file or a seal is no consent to this.
func TestSavedCommitsAreGivenUpOnlyByTheirOwnFlag(t *testing.T) {
	store := onebox.NewStore()
	inCluster(t, onebox.Options{Stores: map[string]*onebox.Store{onebox.Endpoint: store}}, func(c onebox.Table) {
		files := c.Ingest(1)
		time.Sleep(aWhile)
		earlier := store.Copy()
		c.Ingest(1)
		time.Sleep(aWhile)
		original := c.Image()
		c.Stop()
		store.Mount(earlier)
		c.Restore(fmt.Sprintf("%016x-latest", c.Genesis.GetClusterId()), &tampv1.TakeoverRequest{}).Stop()
		c = original.Start(c.T).Table(c.Name)
		time.Sleep(aWhile)

		_, err := operatorOf(c.Cluster).Takeover(c.T.Context(), &tampv1.TakeoverRequest{AcceptDataLoss: true, AllowMissing: true, OldStoreGone: true})
		if !strings.Contains(fmt.Sprint(err), "add --give-up-commits") {
			c.T.Fatalf("the takeover gave %v", err)
		}
		c.TakeOver(&tampv1.TakeoverRequest{GiveUpCommits: true})
		wantLive(c, append(files, c.Ingest(1)...)...)
	})
}

// The image's own log ends before the hole. It adopts the head unless that is its own last link.
func TestATakeoverFromBeforeAHoleInTheChainNeedsConsent(t *testing.T) {
	for _, tc := range []struct{ damaged, adopts bool }{{false, true}, {true, true}, {false, false}, {true, false}} {
		t.Run(fmt.Sprintf("%+v", tc), func(t *testing.T) {
			inCluster(t, onebox.Options{}, func(c onebox.Table) {
				files := c.Ingest(1)
				time.Sleep(aWhile)
				image := c.Image()
				if must(c.T, chores.Settle(c.T.Context(), c, 0)); tc.adopts {
					time.Sleep(aWhile)
				}
				hole := fmt.Sprintf("tamp/chain/%016x/0/%s", c.Genesis.GetClusterId(), c.Status(0).GetChain().GetSettledLink())
				c.Ingest(1)
				time.Sleep(aWhile)
				c.Stop()
				c = image.Start(c.T).Table(c.Name)
				time.Sleep(aWhile)
				c.Store.Edit(func(d onebox.Disk) {
					if d[hole] = make([]byte, len(d[hole])); !tc.damaged {
						delete(d, hole)
					}
				})

				_, err := operatorOf(c.Cluster).Takeover(c.T.Context(), &tampv1.TakeoverRequest{AcceptDataLoss: true, AllowMissing: true})
				if !strings.Contains(fmt.Sprint(err), hole) || !strings.Contains(fmt.Sprint(err), "add --give-up-commits") {
					c.T.Fatalf("the takeover gave %v", err)
				}
				c.TakeOver(&tampv1.TakeoverRequest{GiveUpCommits: true, AllowMissing: true})
				wantLive(c, files...)
			})
		})
	}
}

// The original has sealed the old store, and has yet to arrive in the new one.
func TestAnImageFollowsNoMoveWhileItCannotReadTheSeal(t *testing.T) {
	old, other, moved := onebox.NewStore(), onebox.NewStore(), &tampv1.Store{Endpoint: "http://new.invalid"}
	inCluster(t, onebox.Options{Stores: map[string]*onebox.Store{onebox.Endpoint: old, moved.Endpoint: other}}, func(c onebox.Table) {
		down := func(onebox.Request) error { return onebox.ErrDown }
		time.Sleep(aWhile)
		image, files := c.Image(), c.Ingest(1)
		other.Mount(old.Copy())
		o := operatorOf(c.Cluster)
		o.Cluster = deciding{c.Cluster, func() { other.Before(down) }}
		if _, err := o.Move(c.T.Context(), &tampv1.ConfigureRequest{Settings: &tampv1.Settings{Store: moved}}); !strings.Contains(fmt.Sprint(err), "the move is decided") {
			c.T.Fatalf("the move gave %v", err)
		}
		c.Stop()
		other.Before(nil)
		c = image.Start(c.T).Table(c.Name)
		time.Sleep(aWhile)

		old.Before(down)
		_, err := operatorOf(c.Cluster).Takeover(c.T.Context(), &tampv1.TakeoverRequest{AcceptDataLoss: true, MovedTo: moved.Endpoint})
		if !strings.Contains(fmt.Sprint(err), "may have later commits") {
			c.T.Errorf("the takeover gave %v", err)
		}
		old.Before(nil)
		c.TakeOver(&tampv1.TakeoverRequest{MovedTo: moved.Endpoint})
		wantLive(c, files...)
	})
}

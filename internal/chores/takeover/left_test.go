package takeover_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestTheBackupsOfAStoreThatWasLeftDoNotPassForTheLatest(t *testing.T) {
	for _, noSeal := range []bool{false, true} {
		t.Run(fmt.Sprint("with no seal: ", noSeal), func(t *testing.T) {
			old, other, moved := onebox.NewStore(), onebox.NewStore(), &tampv1.Store{Endpoint: "http://new.invalid"}
			inCluster(t, onebox.Options{Stores: map[string]*onebox.Store{onebox.Endpoint: old, moved.Endpoint: other}}, func(c onebox.Table) {
				ctx := c.T.Context()
				made, err := backup.Create(ctx, chores.Machine{}, c, backup.Begin(c.Genesis.GetClusterId(), backup.NewRequest(), time.Now()))
				must(c.T, err)
				other.Mount(old.Copy())
				_, err = operatorOf(c.Cluster).Move(ctx, &tampv1.ConfigureRequest{Settings: &tampv1.Settings{Store: moved}, OldStoreGone: noSeal})
				must(c.T, err)
				time.Sleep(aWhile)

				vault := backup.NewVault(chores.Machine{}, old, c.Genesis.GetSettings())
				listed, listErr := vault.List(ctx)
				_, latestErr := vault.Latest(ctx)
				if len(listed) == 0 || !strings.Contains(fmt.Sprint(listErr), moved.Endpoint) || !strings.Contains(fmt.Sprint(latestErr), moved.Endpoint) {
					c.T.Errorf("the list gave %v and %v, and the latest %v", listed, listErr, latestErr)
				}
				_, err = vault.FindComplete(ctx, backup.IDOf(made))
				must(c.T, err)
			})
		})
	}
}

func TestATakeoverThatAdoptsTheHeadOfACopyMarksTheOldStoreAsLeft(t *testing.T) {
	old, other := onebox.NewStore(), onebox.NewStore()
	inCluster(t, onebox.Options{Stores: map[string]*onebox.Store{onebox.Endpoint: old, otherStore: other}}, func(c onebox.Table) {
		time.Sleep(aWhile)
		image := c.Image()
		c.Ingest(1)
		time.Sleep(aWhile)
		c.Stop()
		other.Mount(old.Copy())
		c = image.Start(c.T).Table(c.Name)
		time.Sleep(aWhile)
		c.TakeOver(&tampv1.TakeoverRequest{MovedTo: otherStore, OldStoreGone: true})
		time.Sleep(aWhile)

		_, err := operatorOf(c.Cluster).CheckRestore(c.T.Context(), &tampv1.CheckRestoreRequest{From: "latest", Settings: c.Genesis.GetSettings()})
		if !strings.Contains(fmt.Sprint(err), "has moved") {
			c.T.Errorf("a restore from the old store gave %v", err)
		}
	})
}

func TestAStoreThatIsSlowToListIsNotTakenForGone(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		e.copyBucket()
		answersAt := time.Now().Add(6 * time.Second)
		e.old.Before(func(onebox.Request) error { time.Sleep(time.Until(answersAt)); return nil })
		_, err := e.Operator().Move(e.T.Context(), &tampv1.ConfigureRequest{Settings: inOtherStore()})
		must(e.T, err)
	})
}

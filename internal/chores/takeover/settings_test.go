package takeover_test

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestATakeoverGoesOnWithTheSettingsOfTheHistoryThatItAdopts(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		set := func(c onebox.Table, change *tampv1.Settings) {
			c.Do(&wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{Settings: change}}})
		}
		c.Store.Before(down)
		earlier := c.Image()
		set(c, &tampv1.Settings{LeaseMs: 11_000})
		set(c, &tampv1.Settings{DeleteDelayMs: 99_000})
		image := c.Image()
		c.Stop()
		c.Store.Before(nil)
		winner := earlier.Start(c.T).Table(c.Name)
		time.Sleep(aMoment)
		set(winner, &tampv1.Settings{BackupsKept: 77})
		time.Sleep(aMoment)
		winner.Stop()
		c = image.Start(c.T).Table(c.Name)
		time.Sleep(aMoment)
		c.TakeOver(&tampv1.TakeoverRequest{})
		c.Look(0, func(state *catalog.Reader) {
			if got := state.Settings(); got.GetBackupsKept() != 77 || got.GetLeaseMs() == 11_000 || got.GetDeleteDelayMs() != 99_000 {
				c.T.Errorf("the settings are %v", got)
			}
		})
	})
}

func TestATakeoverFinishesNoUpgrade(t *testing.T) {
	inCluster(t, onebox.Options{Level: wire.BaseLevel}, func(c onebox.Table) {
		image := c.Image()
		c.Stop()
		later := c.BeginRestoreIn(onebox.Endpoint, latestOf(c))
		later.TakeOver(&tampv1.TakeoverRequest{})
		later.Stop()
		c = image.Start(c.T).Table(c.Name)
		time.Sleep(aMoment)
		_, err := c.Operator().Takeover(c.T.Context(), consent)
		wantRefusal(c.T, err, "tamp upgrade finish")
		c.Do(&wire.Command{Op: &wire.Command_CopyCluster{CopyCluster: &wire.ClusterRecord{Level: wire.ReleaseLevel}}})
		c.TakeOver(&tampv1.TakeoverRequest{})
	})
}

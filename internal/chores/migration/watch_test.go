package migration

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/proof/known"
)

// An ingest that was open at a cold start is acknowledged only after this watch. A running original stamps every 30 s.
func TestKnownBugAColdUpgradeFromTheSecondReleaseWatchesForOverHalfAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watched := func(cold, thirdRelease bool) time.Duration {
			m := &migrator{env: chores.Machine{}, cfg: Config{Watch: shipper.DefaultConfig().Watch}, startedAt: time.Now()}
			v, r := view{chainID: 1}, &records{clusters: map[uint64]*traces{1: {pulse: 5, hasOrigin: thirdRelease}}}
			if cold {
				v.State = chainstate.State{}.BeginEpoch(1, 1)
			}
			for ; ; time.Sleep(rest) {
				if _, alone := m.isAlone(v, r, nil); alone {
					return time.Since(m.startedAt)
				}
			}
		}
		if warm, third := watched(false, false), watched(true, true); warm != 0 || third < 8*time.Second || third > 15*time.Second {
			t.Fatalf("a warm start watches for %v, and a cold one from the third release for %v", warm, third)
		}
		var wrong error
		if second := watched(true, false); second > 30*time.Second {
			wrong = fmt.Errorf("it watches for %v", second)
		}
		known.Bug(t, wrong)
	})
}

package takeover_test

import (
	"bytes"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestABackupIsNotCompletedByWhatAStoreHadThatHasSinceBeenLeft(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		e.other.Mount(e.old.Copy())
		looking, moved := make(chan struct{}), make(chan struct{})
		tell := sync.OnceFunc(func() { close(looking) })
		var isMoving atomic.Bool
		e.old.Before(func(onebox.Request) error {
			if bytes.Contains(debug.Stack(), []byte("TagSizes")) { // It is the search for a backup's links.
				tell()
				<-moved
			} else if isMoving.Load() { // A move gives up no backup that the old store can supply.
				return onebox.ErrDown
			}
			return nil
		})
		_, err := backup.Log(e.T.Context(), e, backup.Begin(e.chain, backup.NewRequest(), time.Now()))
		must(e.T, err)
		<-looking
		isMoving.Store(true)
		err = e.moveWith(&tampv1.ConfigureRequest{AllowMissing: true, OldStoreGone: true})
		isMoving.Store(false)
		close(moved)
		must(e.T, err)
		if time.Sleep(aMoment); len(e.backups()) > 0 {
			e.T.Errorf("the new store lacks the complete backups %v", e.backups())
		}
	})
}

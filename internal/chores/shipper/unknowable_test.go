package shipper_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// In these tests a cluster lacks knowledge that no store within its reach has. All that it can see is the same as in a run
// where it must act as it does, so no design ends them: see journal/bugs/what-no-store-knows.md.

func acknowledges(c onebox.Table, upload onebox.Upload) bool {
	return c.Ask(upload.Commit).GetVerdict().GetKind() == tampv1.VerdictKind_VERDICT_KIND_COMMITTED
}

// To the original, the writer has only died.
func TestKnownBugARollbackTakesAnImagesCommitAndItsOriginalSweepsTheUpload(t *testing.T) {
	inCluster(t, lapsing(1), func(c onebox.Table) {
		files, upload := c.Ingest(1), commitInAnImageAndRollBack(c, 0).Path
		time.Sleep(lapsingLease)
		c.WantFiles(kept, upload)
		outliveABackup(c)
		wantRestorable(c, files...)
		c.WantFiles(kept, files...)
		var wrong error
		if len(c.Store.Paths(upload)) == 0 {
			wrong = errors.New("an acknowledged upload was swept")
		}
		known.Bug(c.T, wrong)
	})
}

// To the image, there has only been a power cut.
func TestKnownBugAnImageGoesOnInAStoreThatHasYetToHearOfAMove(t *testing.T) {
	withASecondStore(t, func(c onebox.Table, next *onebox.Store) {
		files, upload := c.Ingest(1), c.Upload(c.Do(c.BeginIngest()), 1)
		time.Sleep(aWhile)
		disks, tried := c.Image(), make(chan struct{})
		next.Mount(c.Store.Copy())
		// The old store comes back just after one try of the note.
		c.Store.Before(func(r onebox.Request) error {
			if r.Verb == "PUT" && strings.Contains(r.Path, "/left/") {
				c.Store.Before(nil)
				close(tried)
			}
			return onebox.ErrDown
		})
		moveWithNoSeal(c)
		<-tried
		image := disks.Start(c.T).Table("t")
		time.Sleep(2 * time.Second)
		var wrong error
		if acknowledges(image, upload) {
			wrong, files = errors.New("a commit was acknowledged in a store that had been left"), append(files, upload.Path)
		}

		// Each history keeps all that it has acknowledged, in its own store.
		later := c.Ingest(1)
		time.Sleep(aWhile)
		wantRestorable(image, files...)
		image.WantFiles(kept, files...)
		for _, path := range []string{files[0], later[0]} {
			if len(next.Paths(path)) == 0 {
				c.T.Errorf("the new store lacks %s", path)
			}
		}
		known.Bug(c.T, wrong)
	})
}

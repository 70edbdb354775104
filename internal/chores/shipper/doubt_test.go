package shipper_test

import (
	"io/fs"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/s3store"
)

func isLink(object string) bool {
	name := chain.Name(path.Base(object))
	return name.Valid() && name.Number() > 0
}

// A quarter of the writes get no answer. Some of those have landed, some have not, and some are torn: listed, but never read.
func TestNoNameInTheChainIsWrittenTwice(t *testing.T) {
	inCluster(t, onebox.Options{Shipper: func(cfg *shipper.Config) { cfg.CheckpointLinks = 3 }}, func(c onebox.Table) {
		var mu sync.Mutex
		random, faulty := rand.New(rand.NewPCG(1, 2)), true
		written, torn, doubted := map[string]bool{}, map[string]bool{}, map[string]bool{}
		c.Store.After(func(r onebox.Request) error {
			mu.Lock()
			defer mu.Unlock()
			if r.Verb == "GET" && torn[r.Path] {
				return fs.ErrNotExist
			}
			if r.Verb != "PUT" {
				return nil
			}
			if written[r.Path] {
				c.T.Errorf("%s was written twice", r.Path)
			}
			if written[r.Path] = true; !faulty || random.IntN(4) > 0 {
				return nil
			}
			kind, _, _ := strings.Cut(path.Ext(r.Path), "-")
			doubted[kind] = true
			switch random.IntN(3) {
			case 0:
				c.Store.Edit(func(d onebox.Disk) { delete(d, r.Path) })
			case 1:
				torn[r.Path] = true
			}
			return s3store.ErrInDoubt
		})
		var files []string
		for range 100 {
			files = append(files, c.Ingest(1)...)
			time.Sleep(5 * time.Second)
		}
		mu.Lock()
		if faulty = false; !doubted[""] || !doubted[".piece"] || !doubted[".checkpoint"] {
			c.T.Errorf("only these kinds of object were in doubt: %v", doubted)
		}
		mu.Unlock()
		time.Sleep(20 * time.Second)
		wantRestorable(c, files...)
		wantPhase(c, chainstate.Open)
	})
}

func TestStatusShowsAStoreThatAnswersClaimsAndNoLink(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		time.Sleep(10 * time.Second)
		before := chain.Name(chainOf(c).SettledLink).Turn()
		c.Store.Before(func(r onebox.Request) error {
			if r.Verb == "PUT" && isLink(r.Path) {
				return s3store.ErrInDoubt
			}
			return nil
		})
		files := c.Ingest(1)
		time.Sleep(2 * time.Minute)
		wantTrouble(c, s3store.ErrInDoubt.Error())
		c.Store.Before(nil)
		time.Sleep(20 * time.Second)
		wantRestorable(c, files...)
		if turns := chain.Name(chainOf(c).SettledLink).Turn() - before; turns > 60 {
			c.T.Errorf("it claimed %d turns in two minutes", turns)
		}
	})
}

func TestEachWriteOfANoteHasItsOwnNameAndTheLastCounts(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		f, link := folderOf(c), chain.Claim(1, 1).Next()
		f.ID++ // The cluster would act on a note in its own chain.
		written := map[string]bool{}
		for _, endpoint := range []string{"http://b", "http://b", "http://a", "http://a"} {
			if err := f.PutNote(c.T.Context(), link, endpoint); err != nil {
				c.T.Fatal(err)
			}
			if got, err := f.NoteAfter(c.T.Context(), link); got != endpoint {
				c.T.Errorf("the note says %q, not %q: %v", got, endpoint, err)
			}
		}
		for _, r := range c.Store.Requests() {
			if r.Verb == "PUT" && written[r.Path] {
				c.T.Errorf("%s was written twice", r.Path)
			}
			written[r.Path] = written[r.Path] || r.Verb == "PUT"
		}
	})
}

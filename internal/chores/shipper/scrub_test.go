package shipper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// rot flips a bit of an object.
func rot(c onebox.Table, path string) {
	c.Store.Edit(func(d onebox.Disk) {
		d[path] = slices.Clone(d[path])
		d[path][len(d[path])/2] ^= 1
	})
}

func wantFault(c onebox.Table, path string) {
	c.T.Helper()
	if got := chainOf(c).Faults; len(got) != 1 || !strings.HasPrefix(got[0], path+": it is damaged") {
		c.T.Errorf("status reports %q, want %s", got, path)
	}
}

func firstCheckpoint(c onebox.Table) string {
	c.T.Helper()
	head, err := folderOf(c).Head(c.T.Context())
	if err != nil {
		c.T.Fatal(err)
	}
	return folderOf(c).Prefix() + string(head.Path.Checkpoint.Name())
}

func TestALinkThatRotsIsReportedAndACheckpointTakesItsPlace(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		time.Sleep(20 * time.Second)
		rotten := folderOf(c).Prefix() + chainOf(c).SettledLink
		c.Store.Edit(func(d onebox.Disk) { d[rotten] = make([]byte, len(d[rotten])) })
		files := c.Ingest(1)
		time.Sleep(aWhile)
		wantRestorable(c, files...)
		wantFault(c, rotten)
		wantTrouble(c, "")
	})
}

func TestACheckpointThatRotsInAnIdleShardIsWrittenAgain(t *testing.T) {
	for _, suffix := range []string{".checkpoint", ".piece-000000"} {
		t.Run(suffix, func(t *testing.T) {
			inCluster(t, onebox.Options{Shards: 2}, func(c onebox.Table) {
				for c.Shard == 0 {
					c = c.Create(c.Name + "t")
				}
				files := c.Ingest(1)
				time.Sleep(aWhile)
				rotten := firstCheckpoint(c) + suffix
				rot(c, rotten)
				for began := time.Now(); len(chainOf(c).Faults) == 0 && time.Since(began) < 45*time.Minute; {
					time.Sleep(time.Minute)
				}
				time.Sleep(10 * time.Second)
				wantFault(c, rotten)
				wantRestorable(c, files...)
			})
		})
	}
}

func TestNothingIsDeletedWhileTheChainRestsOnALinkThatHasRotted(t *testing.T) {
	inCluster(t, onebox.Options{Settings: &tampv1.Settings{DeleteDelayMs: 60_000}}, func(c onebox.Table) {
		time.Sleep(10 * time.Second) // The first backup has none of these files.
		inputs := c.Ingest(2)
		time.Sleep(10 * time.Second)
		c.Store.Before(func(r onebox.Request) error {
			if r.Verb == "PUT" && strings.Contains(r.Path, ".piece") {
				return onebox.ErrDown
			}
			return nil
		})
		c.Store.After(func(r onebox.Request) error {
			if r.Verb == "PUT" && strings.HasPrefix(r.Path, folderOf(c).Prefix()) {
				c.Store.After(nil)
				rot(c, r.Path)
			}
			return nil
		})
		time.Sleep(5 * time.Second)
		output := c.Merge()
		time.Sleep(2 * aWhile)
		wantRestorable(c, inputs...)
		c.WantFiles(kept, inputs...)
		c.Store.Before(nil)
		time.Sleep(aWhile)
		wantRestorable(c, output)
		c.WantFiles(deleted, inputs...)
	})
}

func TestABusyShardReadsBackEveryLinkAndAboutTwiceItsLog(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		for range 100 {
			c.Ingest(1)
			time.Sleep(2 * time.Second)
		}
		head, err := folderOf(c).Head(c.T.Context())
		if err != nil {
			c.T.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		reads := map[string]int64{}
		for _, r := range c.Store.Requests() {
			if r.Verb == "GET" {
				reads[strings.TrimPrefix(r.Path, folderOf(c).Prefix())]++
			}
		}
		var written, read int64
		for _, o := range head.Path.Objects() {
			if written, read = written+o.Bytes, read+o.Bytes*reads[o.Name]; reads[o.Name] == 0 {
				t.Errorf("%s was never read", o.Name)
			}
		}
		if read < written*3/2 || read > written*5/2 {
			t.Errorf("it wrote %d bytes, and read %d", written, read)
		}
	})
}

func TestAShardWhoseOnlyCheckpointIsHarmedWritesAnother(t *testing.T) {
	for name, harm := range map[string]func(onebox.Disk, string){
		"a piece is cut short": func(d onebox.Disk, link string) { d[link+".piece-000000"] = d[link+".piece-000000"][:9] },
		"the manifest is gone": func(d onebox.Disk, link string) { delete(d, link+".checkpoint") },
		"the manifest rots":    func(d onebox.Disk, link string) { d[link+".checkpoint"] = make([]byte, len(d[link+".checkpoint"])) },
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, onebox.Options{}, func(c onebox.Table) {
				files := c.Ingest(1)
				if _, err := backup.Create(c.T.Context(), chores.Machine{}, c, backup.Begin(c.Genesis.ClusterId, 1, time.Now())); err != nil {
					c.T.Fatal(err)
				}
				time.Sleep(20 * time.Second)
				link := firstCheckpoint(c)
				c.Store.Edit(func(d onebox.Disk) { harm(d, link) })
				for range 24 {
					files = append(files, c.Ingest(1)...)
					time.Sleep(5 * time.Second)
				}
				time.Sleep(5 * time.Second)
				wantTrouble(c, "")
				wantRestorable(c, files...)
			})
		})
	}
}

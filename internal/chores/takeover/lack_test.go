package takeover_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func lose(s *onebox.Store, path string) (putBack func()) {
	data := s.Copy()[path]
	s.Edit(func(d onebox.Disk) { delete(d, path) })
	return func() { s.Edit(func(d onebox.Disk) { d[path] = data }) }
}

// listed returns what a store alone says of its backups.
func (e *estate) listed(in *onebox.Store) map[backup.ID]backup.Info {
	e.T.Helper()
	infos, err := backup.NewVault(chores.Machine{}, in, &tampv1.Settings{Root: "tamp"}).List(e.T.Context())
	must(e.T, err)
	all := map[backup.ID]backup.Info{}
	for _, info := range infos {
		all[info.ID] = info
	}
	return all
}

// wantTrueListing compares each backup's mark with the files of its state.
func (e *estate) wantTrueListing(in *onebox.Store, leastLacking int) {
	e.T.Helper()
	vault, lacking := backup.NewVault(chores.Machine{}, in, &tampv1.Settings{Root: "tamp"}), 0
	for id, info := range e.listed(in) {
		if !info.Complete() {
			continue
		}
		path, err := vault.Lack(e.T.Context(), info)
		if must(e.T, err); info.LacksFiles != (path != "") {
			e.T.Errorf("backup %v is listed as lacking files: %v, and lacks %q", id, info.LacksFiles, path)
		}
		if info.LacksFiles {
			lacking++
		}
	}
	if lacking < leastLacking {
		e.T.Errorf("%d backups lack files, want at least %d", lacking, leastLacking)
	}
}

func (e *estate) dropRows(table onebox.Table) {
	drop := &tampv1.AlterTableRequest{Table: table.Name, Id: table.Info().GetId(), Revision: table.Info().GetRevision(), Drop: &tampv1.Cells{}}
	table.Do(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: drop}})
}

func TestAllowMissingGivesUpNothingThatTheOldStoreHas(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*estate) error{
		"a move": func(e *estate) error { return e.moveWith(&tampv1.ConfigureRequest{AllowMissing: true}) },
		"a move with no seal": func(e *estate) error {
			return e.moveWith(&tampv1.ConfigureRequest{AllowMissing: true, OldStoreGone: true})
		},
		"a takeover": func(e *estate) error {
			e.enterAll(chainstate.Copy)
			return e.takeOver(&tampv1.TakeoverRequest{AllowMissing: true, MovedTo: otherStore})
		},
		"a restore": func(e *estate) error {
			e.loseDisks(onebox.Endpoint, e.latest())
			return e.takeOver(&tampv1.TakeoverRequest{AllowMissing: true, MovedTo: otherStore})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inEstate(t, func(e *estate) {
				lost, uncopied := e.tableIn(1).Ingest(1)[0], e.tableIn(2).Ingest(1)[0]
				time.Sleep(aMoment)
				lose(e.old, lost)
				e.other.Mount(e.old.Copy())
				copyIt := lose(e.other, uncopied)
				wantRefusal(e.T, leave(e), uncopied+", which "+onebox.Endpoint+" still has")
				copyIt()
				must(e.T, leave(e))
			})
		})
	}
}

func TestARestoreKeepsABackupIfOnlyEarlierBackupsHaveFiles(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		e.backUp()
		for shard := range uint32(estateShards) {
			e.dropRows(e.tableIn(shard))
		}
		time.Sleep(aMoment)
		e.loseDisks(onebox.Endpoint, e.latest())
		must(e.T, e.takeOver(&tampv1.TakeoverRequest{}))
		time.Sleep(time.Minute)
		if !slices.ContainsFunc(slices.Collect(maps.Values(e.listed(e.old))), func(in backup.Info) bool { return in.Recovery }) {
			e.T.Errorf("the backups are %v", e.listed(e.old))
		}
	})
}

func TestAllowMissingLeavesNoAncestorOfALostFileBehind(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		table := e.tableIn(1)
		inputs := table.Ingest(2)
		output := table.Merge()
		lose(e.old, output)
		time.Sleep(aMoment)
		e.other.Mount(e.old.Copy())
		copyIt := lose(e.other, inputs[0])
		wantRefusal(e.T, e.moveWith(&tampv1.ConfigureRequest{AllowMissing: true}), inputs[0]+", which "+onebox.Endpoint+" still has")
		copyIt()
		must(e.T, e.moveWith(&tampv1.ConfigureRequest{AllowMissing: true}))
	})
}

func TestAllowMissingGivesUpNoBackupThatTheOldStoreHas(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		e.other.Mount(e.old.Copy())
		id := e.backUp()
		wantRefusal(e.T, e.moveWith(&tampv1.ConfigureRequest{AllowMissing: true}), "the backup "+id.String())
	})
}

func TestAMoveNamesWhatItGivesUpAndMarksTheBackups(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		e.backUp()
		lost := e.tableIn(1).Ingest(2)
		e.backUp()
		e.other.Mount(e.old.Copy())
		lose(e.other, lost[0])
		lose(e.other, lost[1])
		e.old.Before(down)
		settings, err := e.Operator().Move(e.T.Context(), &tampv1.ConfigureRequest{Settings: inOtherStore(), AllowMissing: true, OldStoreGone: true})
		must(e.T, err)
		if slices.Sort(lost); settings.GetStoreMove().GetGivenUpFiles() != 2 || !slices.Equal(settings.GetStoreMove().GetFirstGivenUpFiles(), lost) {
			e.T.Errorf("the move says %v, and gave up %v", settings.GetStoreMove(), lost)
		}
		e.wantTrueListing(e.other, 1)
	})
}

func TestABackupThatLacksFilesIsListedSoAndStopsNoLaterRecovery(t *testing.T) {
	t.Parallel()
	for shard := range uint32(2) {
		t.Run(fmt.Sprint("shard ", shard), func(t *testing.T) {
			t.Parallel()
			inEstate(t, func(e *estate) {
				e.backUp()
				lost := e.tableIn(shard).Ingest(1)[0]
				e.backUp()
				putBack := lose(e.old, lost)
				wantRefusal(e.T, e.restore(e.latest()), "--allow-missing")
				must(e.T, e.takeOver(&tampv1.TakeoverRequest{AllowMissing: true}))
				time.Sleep(aMoment)
				e.wantTrueListing(e.old, 2) // The second, and the restore's own.
				e.backUp()
				e.wantTrueListing(e.old, 3)
				e.dropRows(e.tableIn(shard))
				e.backUp()
				e.wantTrueListing(e.old, 3)

				must(e.T, e.restore(e.latest()))
				time.Sleep(aMoment)
				e.wantTrueListing(e.old, 3)

				// Only the file that was given up is excused.
				putOtherBack := lose(e.old, e.acknowledged[e.tableIn(shard).Name][0])
				wantRefusal(e.T, e.restore(e.latest()), "--allow-missing")
				putOtherBack()
				must(e.T, e.takeOver(&tampv1.TakeoverRequest{}))

				putBack()
				e.backUp()
				time.Sleep(aMoment)
				e.wantTrueListing(e.old, 0)
			})
		})
	}
}

func TestARestoreToAPastStateNeedsOnlyThatStatesFiles(t *testing.T) {
	t.Parallel()
	for name, pointOf := range map[string]func(*estate) string{
		"a backup": func(e *estate) string { return e.backUp().String() },
		"a time":   func(e *estate) string { return e.at(time.Now().Add(aMoment / 2)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inEstate(t, func(e *estate) {
				inputs := e.tableIn(1).Ingest(1)
				saved, point := e.tables(), pointOf(e)
				time.Sleep(aMoment)
				output := e.tableIn(1).Merge()
				time.Sleep(aMoment)
				lose(e.old, output)

				check := func() error {
					settings := &tampv1.Settings{Root: "tamp", Store: e.Genesis.GetSettings().GetStore()}
					_, err := e.Operator().CheckRestore(e.T.Context(), &tampv1.CheckRestoreRequest{Settings: settings, From: point})
					return err
				}
				putBack := lose(e.old, inputs[0])
				wantRefusal(e.T, e.restore(point), inputs[0])
				wantRefusal(e.T, check(), inputs[0])
				putBack()
				must(e.T, check())
				must(e.T, e.restore(point))
				e.wantTables(saved)
				time.Sleep(aMoment)
				e.wantTrueListing(e.old, 1) // It is the backup that would undo the restore.
			})
		})
	}
}

// The store loses the links of shard 1 from just before a backup. That shard then takes its tag again, at another link and with other files.
func TestABackupIsDisownedIfAShardGoesOnFromBeforeItsPart(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		e.old.Before(e.noLinksOf(1))
		e.tableIn(1).Ingest(1)
		time.Sleep(6 * time.Second) // The shard is stuck on that link, and so names none for the tag.
		begin := backup.Begin(e.chain, backup.NewRequest(), time.Now())
		_, err := backup.Log(e.T.Context(), e, begin)
		must(e.T, err)
		time.Sleep(time.Second)
		image, earlier := e.Image(), e.old.Copy()
		e.tableIn(1).Ingest(1)
		e.old.Before(nil)
		hold, err := backup.Create(e.T.Context(), chores.Machine{}, e, begin)
		must(e.T, err)
		e.Stop()

		whole := e.old.Copy()
		e.old.Edit(func(d onebox.Disk) {
			maps.DeleteFunc(d, func(path string, _ []byte) bool {
				_, had := earlier[path]
				return !had && strings.HasPrefix(path, e.folder(1))
			})
		})
		e.Cluster = image.Start(e.T)
		time.Sleep(aMoment)
		// Nothing but the takeover may disown it, since shard 1 can trim at once.
		o := e.Operator()
		o.Cluster = afterTake{e, func() {
			e.Look(catalog.BackupShard, func(c *catalog.Reader) {
				if part := catalog.Register(c.Backups())[0].GetParts()[1]; part.GetLink() != "" {
					e.T.Errorf("shard 0 goes on with the part %v, which shard 1 does not hold", part)
				}
			})
		}}
		_, err = o.Takeover(e.T.Context(), &tampv1.TakeoverRequest{AcceptDataLoss: true})
		must(e.T, err)

		time.Sleep(aMoment)
		e.old.Edit(func(d onebox.Disk) {
			for path, data := range whole {
				if strings.HasPrefix(path, e.folder(1)+hold.GetParts()[1].GetLink()[:16]) {
					d[path] = data
				}
			}
		})
		if _, err := backup.Lend(e.T.Context(), chores.Machine{}, e, backup.IDOf(hold), backup.Export(time.Now())); err == nil {
			e.T.Error("the backup is exported, though shard 1 does not hold its files")
		}
	})
}

// afterTake is a cluster that calls a function once shard 0 has been taken over.
type afterTake struct {
	chores.Logger
	then func()
}

func (a afterTake) Log(ctx context.Context, id uint32, commands ...*wire.Command) (*wire.Outcome, error) {
	outcome, err := a.Logger.Log(ctx, id, commands...)
	if id == catalog.BackupShard && commands[0].GetRecovery().GetTake() != nil {
		a.then()
	}
	return outcome, err
}

func TestAShardSaysThatItsTagIsOfAnotherStateThanTheRegistersPart(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		e.backUp()
		register := &wire.Backups{Holds: []*wire.BackupHold{catalog.WithoutCounters(e.backups()[0])}}
		for wantUnheld := range 2 {
			outcome, err := e.Log(e.T.Context(), 1, &wire.Command{Op: &wire.Command_Backup{Backup: catalog.FollowStepOf(register, 1)}})
			if must(e.T, err); len(outcome.GetTags()) != wantUnheld {
				e.T.Errorf("with the part %v, shard 1 does not hold %v", register.Holds[0].Parts[1], outcome.GetTags())
			}
			register.Holds[0].Parts[1].Link += "0"
		}
	})
}

// A restore has read the empty target, when the cluster that it is to replace moves there, and then back.
func TestATakeoverDoesNotPassASealThatCameAfterItsPlan(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		files := e.old.Copy()
		maps.DeleteFunc(files, func(path string, _ []byte) bool { return strings.HasPrefix(path, "tamp/chain/") })
		e.other.Mount(files)
		planned, movedBack := make(chan struct{}), make(chan struct{})
		tell := sync.OnceFunc(func() { close(planned) })
		e.other.Before(func(onebox.Request) error {
			if bytes.Contains(debug.Stack(), []byte("takeover.(*plan).survey(")) {
				tell()
				<-movedBack
			}
			return nil
		})
		restored, result := e.BeginRestoreIn(onebox.Endpoint, e.latest()), make(chan error)
		go func() {
			_, err := restored.Operator().Takeover(e.T.Context(), &tampv1.TakeoverRequest{AcceptDataLoss: true, MovedTo: otherStore})
			result <- err
		}()
		<-planned
		must(e.T, e.move())
		_, err := e.Operator().Move(e.T.Context(), &tampv1.ConfigureRequest{Settings: &tampv1.Settings{Store: &tampv1.Store{Endpoint: onebox.Endpoint}}})
		must(e.T, err)
		e.Stop()
		close(movedBack)
		wantRefusal(e.T, <-result, "has moved from "+otherStore)
	})
}

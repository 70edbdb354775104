package collector

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

func (w *world) stepBackup(id uint64, kinds ...wire.BackupStep_Kind) {
	for _, kind := range kinds {
		w.apply(&wire.Command{Op: &wire.Command_Backup{Backup: &wire.BackupStep{Kind: kind, Id: id, Request: id, WallMs: int64(id)}}})
		w.settle()
	}
}

func (w *world) saveBackup(id uint64) {
	w.stepBackup(id, wire.BackupStep_KIND_BEGIN, wire.BackupStep_KIND_COMPLETE)
}

func (w *world) endBackup(id uint64) {
	w.stepBackup(id, wire.BackupStep_KIND_DELETE, wire.BackupStep_KIND_RELEASE)
}

func (w *world) dropRows() {
	id := w.info("t").Id
	w.apply(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: "t", Drop: &tampv1.Cells{}}}})
	w.apply(&wire.Command{Op: &wire.Command_Tidy{Tidy: id}})
}

func (w *world) has(path string) (found bool) {
	w.with(func() { _, found = w.objects[path] })
	return found
}

func TestInputsStayWhileABackupsCopyOfTheirRowsIsUnsound(t *testing.T) {
	afterwards := map[string]func(*world){
		"dropped":                   func(w *world) { w.dropRows() },
		"dropped and written again": func(w *world) { w.dropRows(); w.ingest("t", 2); w.merge("t") },
		"merged":                    func(w *world) { w.ingest("t", 1); w.merge("t") },
		"replaced":                  func(w *world) { w.replace(w.beginIngest("t")) },
	}
	for name, leave := range afterwards {
		for _, fault := range []string{"missing", "damaged"} {
			for merges := 1; merges <= 2; merges++ {
				t.Run(fmt.Sprint(name, "/", fault, "/", merges), func(t *testing.T) {
					inWorld(t, func(w *world) {
						first := w.ingest("t", 2)
						w.saveBackup(1)
						kept := w.merge("t")
						if merges == 2 {
							w.ingest("t", 1)
							kept = w.merge("t")
						}
						w.saveBackup(2)
						leave(w)
						time.Sleep(time.Minute)
						w.with(func() {
							if w.damaged = kept; fault == "missing" {
								delete(w.objects, kept)
							}
						})
						w.endBackup(1)
						time.Sleep(time.Minute)
						w.wantGarbage("t", 2, 2)
						w.endBackup(2)
						if time.Sleep(time.Minute); w.has(first[0]) {
							w.Error("the inputs outlast the backup")
						}
					})
				})
			}
		}
	}
}

// endABackupOfDroppedRows makes garbage of so many jobs' inputs, whose outputs only a second backup keeps.
func (w *world) endABackupOfDroppedRows(jobs int) {
	for window := range int64(jobs) {
		l := w.beginIngest("t")
		w.commitIn(l, -window, 1, w.put(l.prefix+"a"), w.put(l.prefix+"b"))
	}
	w.saveBackup(1)
	var grants []*wire.Grant
	w.look(func(c *catalog.Catalog) {
		var positions []uint64
		for run := range c.Reader().Table("t").Runs {
			if positions = append(positions, uint64(run.Position)); len(positions) == 2 {
				grant := &wire.Grant{Table: uint64(c.Reader().Table("t").ID()), Session: 1, Call: uint64(len(grants) + 1), Window: run.Window, Positions: positions}
				grants, positions = append(grants, grant), nil
			}
		}
	})
	for _, grant := range grants {
		l := heldOf(w.apply(&wire.Command{Op: &wire.Command_Grant{Grant: grant}}))
		w.commitIn(l, grant.Window, 2, w.put(l.prefix+"out"))
	}
	w.saveBackup(2)
	w.dropRows()
	for range jobs / 100 {
		w.apply(&wire.Command{Op: &wire.Command_Tidy{Tidy: w.info("t").Id}})
	}
	w.endBackup(1)
	for range jobs / 100 {
		w.stepBackup(1, wire.BackupStep_KIND_RELEASE)
	}
}

func TestGarbageGoesInLinearTimeWhenABackupOfDroppedRowsEnds(t *testing.T) {
	const jobs = 5000
	inWorld(t, func(w *world) {
		w.endABackupOfDroppedRows(jobs)
		if requests := w.requestsIn(20 * time.Second); requests > jobs+500 {
			w.Errorf("the inputs of %d jobs took %d requests", jobs, requests)
		}
		w.wantGarbage("t", 0, 0)
		w.with(func() {
			if len(w.objects) != jobs || w.listed > 3*jobs {
				w.Errorf("%d objects are left, and %d were listed", len(w.objects), w.listed)
			}
		})
	})
}

// Gathering a backup's files for each round would take time by the square of their number.
func TestTheRoundsOfABacklogShareOneGatheringOfABackupsFiles(t *testing.T) {
	inWorld(t, func(w *world) {
		w.look(func(*catalog.Catalog) { w.leader = -1 })
		w.endABackupOfDroppedRows(500)
		time.Sleep(2 * deleteDelay)
		var condemn []*wire.Command
		w.look(func(c *catalog.Catalog) { condemn = c.Reader().Condemnations(1)() })
		w.apply(condemn[0])
		w.settle()
		cursor, views, files := &dueCursor{taken: map[catalog.TableID]uint64{}}, map[*collect.Garbage]bool{}, 0
		for range 10 {
			var tables []*collect.Garbage
			w.look(func(c *catalog.Catalog) { tables = collect.OpenGarbage(c.Reader().DueGarbage(1)) })
			round := cursor.next(tables, 100, w.desk, time.Now())
			views[round.removals[0].table], files = true, files+round.objects
		}
		if len(views) != 1 || files != 1000 {
			w.Errorf("%d files took %d views", files, len(views))
		}
	})
}

func TestAReadingOfABackupsFileInAnEarlierTurnDoesNotCount(t *testing.T) {
	inWorld(t, func(w *world) {
		w.ingest("t", 2)
		w.saveBackup(1)
		kept, later := w.merge("t"), w.ingest("t", 1)[0]
		w.saveBackup(2)
		w.dropRows()
		w.with(func() { w.damaged = later })
		w.endBackup(1)
		time.Sleep(time.Minute + heldRest/2)
		w.wantGarbage("t", 2, 2)
		w.with(func() { w.turn, w.damaged = "the next", kept })
		time.Sleep(time.Minute)
		w.wantGarbage("t", 2, 2)
	})
}

// The first merge's retry reads both outputs. The second is damaged later, while its inputs wait for the delay.
func TestAReadingFromBeforeFilesWereHeldDoesNotFreeThem(t *testing.T) {
	inWorld(t, func(w *world) {
		w.configure(&tampv1.Settings{DeleteDelayMs: 60_000})
		w.ingest("t", 2)
		first := w.merge("t")
		time.Sleep(40 * time.Second)
		l := w.beginIngest("t")
		inputs := []string{w.put(l.prefix + "a"), w.put(l.prefix + "b")}
		w.commitIn(l, 1, 1, inputs...)
		grant := &wire.Grant{Table: w.info("t").Id, Session: 1, Call: 100, Window: 1}
		w.look(func(c *catalog.Catalog) {
			for run := range c.Reader().Table("t").Runs {
				if run.Window == 1 {
					grant.Positions = append(grant.Positions, uint64(run.Position))
				}
			}
		})
		l = heldOf(w.apply(&wire.Command{Op: &wire.Command_Grant{Grant: grant}}))
		second := w.put(l.prefix + "out")
		w.commitIn(l, 1, 2, second)
		w.saveBackup(1)
		w.dropRows()
		w.with(func() { delete(w.objects, first) })
		time.Sleep(40 * time.Second)
		w.with(func() { w.damaged = second })
		if time.Sleep(2 * time.Minute); !w.has(inputs[0]) {
			w.Error("the inputs of the damaged file are gone")
		}
	})
}

// The rounds of a backlog share one reading. A job's inputs need only the files from its own token on.
func TestADamagedCopyInABackupHoldsExactlyTheEarlierJobsOfALongBacklog(t *testing.T) {
	const jobs, damaged = 3 * dueRoundFiles / 2, 5 * dueRoundFiles / 4
	inWorld(t, func(w *world) {
		w.endABackupOfDroppedRows(jobs)
		w.with(func() {
			paths := map[uint64]string{}
			for path := range w.objects {
				if name, _ := rules.ParsePath("tamp", path); strings.HasSuffix(path, "out") {
					paths[name.Counter] = path
				}
			}
			w.damaged = paths[slices.Sorted(maps.Keys(paths))[damaged-1]]
		})
		time.Sleep(20 * time.Second)
		w.wantGarbage("t", 2*damaged, 2*damaged)
	})
}

func TestABackupsFilesAreNotHeldInMemoryWhileTheyAreRead(t *testing.T) {
	const files = 40_000
	inWorld(t, func(w *world) {
		w.pauseDeleting(true)
		inputs := w.ingest("t", 2)
		w.merge("t")
		for window := range int64(files / 500) {
			l := w.beginIngest("t")
			var paths []string
			for i := range 500 {
				paths = append(paths, w.put(fmt.Sprint(l.prefix, i)))
			}
			w.commitIn(l, -window, 1, paths...)
		}
		w.saveBackup(1)
		w.dropRows()
		for range files / 500 {
			w.apply(&wire.Command{Op: &wire.Command_Tidy{Tidy: w.info("t").Id}})
		}
		heap := func() int64 {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int64(stats.HeapAlloc)
		}
		before, during := heap(), int64(0)
		w.with(func() { w.afterVerify = func() { during = heap() } })
		w.pauseDeleting(false)
		if requests := w.requestsIn(20 * time.Second); requests < files || w.has(inputs[0]) {
			w.Errorf("there were %d requests, and the inputs are left: %v", requests, w.has(inputs[0]))
		}
		if during-before > 100*files {
			w.Errorf("the first reading began with %d bytes for each file", (during-before)/files)
		}
	})
}

func TestAnUploadIsAbortedOnlyOnceNothingNeedsItsPath(t *testing.T) {
	inWorld(t, func(w *world) {
		kept := w.ingest("t", 1)[0]
		w.saveBackup(1)
		garbage := w.ingest("t", 1)[0]
		w.with(func() { w.locked = garbage })
		uploads := []s3store.Multipart{{Path: kept}, {Path: garbage}, {Path: w.merge("t")}}
		w.with(func() { w.uploads = slices.Clone(uploads) })
		wantUploads := func(want []s3store.Multipart) {
			w.release(w.beginIngest("t"))
			time.Sleep(2 * time.Minute)
			w.with(func() {
				if !slices.Equal(w.uploads, want) {
					w.Errorf("uploads left: %v, want %v", w.uploads, want)
				}
			})
		}
		wantUploads(uploads)
		w.with(func() { w.locked = "" })
		w.endBackup(1)
		wantUploads(uploads[2:])
	})
}

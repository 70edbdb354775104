package collector

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (w *world) backupSteps(kinds ...wire.BackupStep_Kind) {
	for _, kind := range kinds {
		w.apply(&wire.Command{Op: &wire.Command_Backup{Backup: &wire.BackupStep{Kind: kind, Id: 1, Request: 1, WallMs: 1}}})
		w.settle()
	}
}

// replace commits one file in the place of all that the table has.
func (w *world) replace(l held) (output string) {
	output = w.put(l.prefix + "corrected")
	table := w.info("t")
	guard := &tampv1.Replacement{TableId: table.Id, Incarnation: table.Incarnation, Cells: &tampv1.Cells{}, Version: &table.Version, RemoveRows: true, Read: []*tampv1.CellVersion{{}}}
	w.look(func(c *catalog.Catalog) {
		facts, _ := c.Reader().Table("t").Newest(catalog.Cell{})
		guard.Read[0].Written = uint64(facts.Written)
	})
	w.apply(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(&tampv1.CommitRequest{
		Token: l.token, Replace: guard, Runs: []*tampv1.Run{{Files: []*tampv1.File{{Path: output, Bytes: 100, Rows: 2, Checksum: new(uint32(soundChecksum))}}}},
	})}})
	w.apply(&wire.Command{Op: &wire.Command_Tidy{Tidy: w.info("t").Id}})
	return output
}

// rewriteAcrossAFence has a deletion's rewrite move the rows of the table's one run to a newer one.
func (w *world) rewriteAcrossAFence() {
	id := w.info("t").Id
	w.apply(&wire.Command{Op: &wire.Command_DeleteRows{DeleteRows: &wire.DeleteRows{
		Table: id, Deletion: &tampv1.Deletion{Request: 1}, Filter: &tampv1.RowFilter{Keys: []*tampv1.KeyRange{{}}},
	}}})
	w.ingest("t", 1)
	w.apply(&wire.Command{Op: &wire.Command_MergeStep{MergeStep: &wire.MergeStep{
		Table: id, Positions: []uint64{1, 3}, Round: &wire.MergeRound{Rewrite: wire.RewriteKind_REWRITE_KIND_DELETE, Parts: []*wire.Part{{}}},
	}}})
	// The first merge was job 1, and the rewrite is 2.
	l := heldOf(w.apply(&wire.Command{Op: &wire.Command_Grant{Grant: &wire.Grant{Table: id, Session: 2, Call: 1, Job: 3, Capability: "f+delete"}}}))
	w.commit(l, 3, w.put(l.prefix+"out"))
	w.apply(&wire.Command{Op: &wire.Command_CancelDeletion{CancelDeletion: &tampv1.CancelDeletionRequest{Table: "t", Request: 1}}})
}

// Each history follows a backup of two files, and returns the live file that then has their rows.
var histories = map[string]func(*world) string{
	"merged twice": func(w *world) string {
		w.merge("t")
		w.ingest("t", 1)
		return w.merge("t")
	},
	"merged three times": func(w *world) string {
		for range 2 {
			w.merge("t")
			w.ingest("t", 1)
		}
		return w.merge("t")
	},
	"moved to a newer run": func(w *world) string {
		w.merge("t")
		w.rewriteAcrossAFence()
		w.ingest("t", 1)
		return w.merge("t")
	},
	"replaced and merged": func(w *world) string {
		w.replace(w.beginIngest("t"))
		w.ingest("t", 1)
		return w.merge("t")
	},
	"merged and replaced under an earlier token": func(w *world) string {
		writer := w.beginIngest("t")
		w.merge("t")
		return w.replace(writer)
	},
	"replaced twice": func(w *world) string {
		writer := w.beginIngest("t")
		w.replace(w.beginIngest("t"))
		return w.replace(writer)
	},
}

func TestWhatABackupKeptIsHeldWhileItsRowsHaveNoOtherSoundCopy(t *testing.T) {
	for name, history := range histories {
		for _, fault := range []string{"missing", "damaged"} {
			t.Run(name+"/"+fault, func(t *testing.T) {
				inWorld(t, func(w *world) {
					first := w.ingest("t", 2)
					w.backupSteps(wire.BackupStep_KIND_BEGIN, wire.BackupStep_KIND_COMPLETE)
					live := history(w)
					time.Sleep(time.Minute)
					w.wantObjects(append(first, live)...)
					w.with(func() {
						if w.damaged = live; fault == "missing" {
							delete(w.objects, live)
						}
					})
					w.backupSteps(wire.BackupStep_KIND_DELETE, wire.BackupStep_KIND_RELEASE)
					time.Sleep(time.Minute)
					w.wantGarbage("t", 2, 2)

					removal := &tampv1.AlterTableRequest{Table: "t", Remove: &tampv1.FileRemoval{Path: live}}
					w.look(func(c *catalog.Catalog) {
						_, found := c.Reader().Table("t").Image().Locate(removal.Remove)
						got := c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_AlterTable{AlterTable: removal}}}})[0]
						if found.GetFiles() != 2 || !strings.Contains(got.GetRefusal().GetReason(), first[0]) {
							w.Fatalf("a removal of the live file finds %v, and gets %v", found, got.GetRefusal())
						}
					})

					w.put(live)
					w.with(func() { w.damaged = "" })
					time.Sleep(time.Minute)
					w.wantObjects(live)
				})
			})
		}
	}
}

func TestOneSlowAnswerDoesNotPutOffTheNextTryOfAFewHeldFiles(t *testing.T) {
	inWorld(t, func(w *world) {
		w.ingest("t", 2)
		output := w.merge("t")
		w.with(func() { delete(w.objects, output) })
		time.Sleep(time.Minute)
		answered := make(chan struct{})
		w.with(func() {
			w.afterVerify = func() {
				time.Sleep(maxStepWork - time.Second)
				close(answered)
			}
		})
		<-answered
		w.put(output)
		time.Sleep(heldRest + time.Second)
		w.wantObjects(output)
	})
}

// The first backup names two files, and the second only their output. That is then merged with ten more.
func TestALaterBackupsCopyIsReadInThePlaceOfALargeCell(t *testing.T) {
	for _, test := range []struct {
		name                        string
		copyDamaged, liveDamaged    bool
		liveMissing, firstFilesStay bool
	}{
		{name: "only the live file is damaged", liveDamaged: true},
		{name: "only the copy is damaged", copyDamaged: true, firstFilesStay: true},
		{name: "the copy is lost, and the live file damaged", copyDamaged: true, liveDamaged: true, firstFilesStay: true},
		{name: "the live file is missing", liveMissing: true, firstFilesStay: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				first := w.ingest("t", 2)
				w.saveBackup(1)
				kept := w.merge("t")
				w.saveBackup(2)
				w.ingest("t", 10)
				live := w.mergeInto("t", 1000)
				time.Sleep(time.Minute)
				w.with(func() {
					if test.liveDamaged {
						w.damaged = live
					} else if test.copyDamaged {
						w.damaged = kept
					}
					if test.liveMissing {
						delete(w.objects, live)
					} else if test.liveDamaged && test.copyDamaged {
						delete(w.objects, kept)
					}
				})
				w.endBackup(1)
				time.Sleep(time.Minute)
				w.with(func() {
					if _, stays := w.objects[first[0]]; stays != test.firstFilesStay {
						w.Errorf("the first backup's files stay: %v", stays)
					}
				})
				// With no later backup, only the live file can vouch for the copy.
				w.endBackup(2)
				time.Sleep(time.Minute)
				w.with(func() {
					if _, stays := w.objects[kept]; stays != (test.liveMissing || test.liveDamaged && !test.copyDamaged) {
						w.Errorf("the copy stays: %v", stays)
					}
				})
			})
		})
	}
}

// mergeInto is merge with an output of so many bytes.
func (w *world) mergeInto(table string, bytes uint64) (output string) {
	l := w.grant(table)
	output = l.prefix + "out"
	w.with(func() { w.objects[output] = int64(bytes) })
	file := &tampv1.File{Path: output, Bytes: bytes, Rows: w.info(table).Rows, Checksum: new(uint32(soundChecksum))}
	w.apply(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(&tampv1.CommitRequest{Token: l.token, Runs: []*tampv1.Run{{Files: []*tampv1.File{file}}}})}})
	return output
}

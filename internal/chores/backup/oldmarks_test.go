package backup_test

import (
	"errors"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/s3store"
)

// exportInDoubt repeats an export whose first write got no answer. That write then arrives, and destroys what has its name.
func exportInDoubt(w world) (isExported, hasPlainMark bool) {
	id, late := w.putOld(7, 1), ""
	w.Store.Before(func(r onebox.Request) error {
		if r.Verb == "PUT" && r.Path == oldFolder(id)+"exported" && late == "" {
			late = r.Path
			return s3store.ErrInDoubt
		}
		return nil
	})
	if err := w.alone().ExportAlone(w.T.Context(), w.find(id)); !errors.Is(err, s3store.ErrInDoubt) {
		w.T.Fatalf("the first export gave %v", err)
	}
	w.must(w.alone().ExportAlone(w.T.Context(), w.find(id)))
	w.Store.Edit(func(d onebox.Disk) { delete(d, late) })
	_, hasPlainMark = w.Store.Copy()[late]
	return w.find(id).Uses.GetExported(), hasPlainMark
}

func TestALateWriteDoesNotDestroyAnOldBackupsMark(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		if isExported, _ := exportInDoubt(w); !isExported {
			t.Error("the backup is not known to be exported")
		}
	})
}

// Those releases read one name, so the repeat must either write it again or leave them without the mark.
func TestKnownBugALateWriteHidesAnOldBackupsMarkFromEarlierReleases(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		var wrong error
		if _, hasPlainMark := exportInDoubt(w); !hasPlainMark {
			wrong = errors.New("no object has the name that earlier releases read")
		}
		known.Bug(t, wrong)
	})
}

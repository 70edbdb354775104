package level0

import (
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level0/wire"
)

// No token has counter 0, so such an origin marks files whose name is their whole path.
var (
	imported = origin{}
	// Only in garbage: an operator has allowed these to be deleted.
	released = origin{incarnation: 1}
)

// imports is a table's state that only imports give it.
type imports struct {
	importedRuns uint64
	importing    bool
	// Garbage records that were collected, cut down to their imported objects.
	unneeded garbageLog
}

// CheckOutsideRoot refuses a run with a path that is Tamp's own to name and to delete.
func CheckOutsideRoot(root string, run *tampv1.Run) error {
	for _, f := range run.GetFiles() {
		if rest, ok := strings.CutPrefix(f.GetPath(), root); ok && strings.HasPrefix(rest, "/") {
			return fmt.Errorf("%q is under this cluster's root, %q, where only Tamp names objects: move it, or use a cluster with another root", f.GetPath(), root)
		}
	}
	return nil
}

// judgeImport returns the refusal that an import would get, or else which of its runs are present.
func (c *Catalog) judgeImport(req *tampv1.ImportRequest) ([]bool, *refusal) {
	present := make([]bool, len(req.GetRuns()))
	t := c.byName[req.GetTable()]
	switch {
	case req.GetId() == 0 && req.GetDryRun():
		t = &Table{}
	case t == nil || t.table != req.GetId():
		return nil, refuse("there is no table %q with id %d", req.GetTable(), req.GetId())
	default:
		if refusal := t.judgeSequences(req.GetSequences()); refusal != nil {
			return nil, refusal
		}
	}
	for i, run := range req.GetRuns() {
		if err := CheckOutsideRoot(c.settings.GetRoot(), run); err != nil {
			return nil, refuse("%v", err)
		}
		for _, f := range run.GetFiles() {
			e, ok := c.ledger.get(f.GetPath())
			if !ok || present[i] {
				continue
			}
			if e.table != t.table {
				return nil, c.importedElsewhere(f.GetPath(), e.table)
			}
			if present[i] = e == c.entryOf(t, run); !present[i] {
				return nil, refuse("%q was already imported into this table, with other details or in another run, and a path is imported only once", f.GetPath())
			}
		}
		if reason := t.expired(run.GetWindow()); reason != "" && !present[i] {
			return nil, refuse("%s", reason)
		}
		if !present[i] && t.lastPosition != t.importedRuns {
			return nil, refuse("table %q has been written to, and imported rows would hide those writes: import into a new table", req.GetTable())
		}
	}
	return present, nil
}

func (c *Catalog) entryOf(t *Table, run *tampv1.Run) ledgerEntry {
	return ledgerEntry{t.table, xxhash.Sum64String(packRuns([]*tampv1.Run{run}, 0))}
}

// importRuns neither pauses nor blocks a table unless it adds something, so a delayed retry undoes no resume.
func (c *Catalog) importRuns(req *tampv1.ImportRequest) *refusal {
	present, refused := c.judgeImport(req)
	if refused != nil || req.GetDryRun() {
		return refused
	}
	t := c.tables[req.GetId()]
	var fresh []*tampv1.Run
	for i, run := range req.GetRuns() {
		if !present[i] {
			fresh = append(fresh, run)
			e := c.entryOf(t, run)
			for _, f := range run.GetFiles() {
				c.ledger.set(f.GetPath(), e)
			}
		}
	}
	if len(fresh) > 0 && !t.mergingPaused {
		t.mergingPaused = true
		t.revision++
	}
	raised := t.raiseSequences(req.GetSequences())
	t.importing = req.GetMore() && (t.importing || len(fresh) > 0 || raised)
	t.importedRuns += uint64(len(fresh))
	c.addRuns(t, packRuns(fresh, 0), imported)
	return nil
}

func (s *imports) writeUnneeded(w *snapshotWriter) {
	if s.importedRuns > 0 {
		for _, body := range s.unneeded.records {
			w.string(body)
		}
		w.string("")
	}
}

func (c *Catalog) loadImports(t *Table, h *wire.TableHeader, r *snapshotReader) {
	t.importedRuns, t.importing = h.GetImportedRuns(), h.GetImporting()
	t.unneeded.collected, t.unneeded.last = h.GetReleased(), h.GetReleased()
	if t.importedRuns > 0 {
		for body := r.item(); len(body) > 0; body = r.item() {
			c.shelve(t, string(body))
		}
	}
}

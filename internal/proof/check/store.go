package check

import (
	"slices"
	"strings"
	"time"
)

type object struct {
	path     string
	contents *objectRows
	// file is the one that may have committed the object.
	file *file
	// deleted is the last request to delete it, and putAt is when it was last put.
	deleted *stamp
	putAt   time.Duration
	// importer is set if Tamp did not name the object, and released once an operator may have let it go.
	importer *lease
	released *stamp
	// replacement is the first request to replace that file.
	replacement *stamp
}

type objectRows struct {
	at   stamp
	rows []row
}

// A removal is a delete, or a read that found the object gone.
type removal struct {
	stamp
	object *object
	// at is the latest time at which the delete can have been sent.
	at time.Duration
	// inferred is true for a read.
	inferred bool
}

type inventory struct {
	stamp
	paths            []string
	stored           map[string]bool
	settled, cutting bool
}

func (c *Checker) addInventory(at stamp, e *Inventory) {
	stored := make(map[string]bool, len(e.GetPaths()))
	for _, path := range e.GetPaths() {
		stored[path] = true
	}
	c.inventories = append(c.inventories, inventory{at, e.GetPaths(), stored, e.GetSettled(), e.GetCutting()})
}

// A need is a listing's claim on its files.
type need struct {
	read  *read
	until time.Duration
}

func (c *Checker) object(path string) *object {
	o := c.objects[path]
	if o == nil {
		o = &object{path: path}
		c.objects[path] = o
	}
	return o
}

func (c *Checker) addObject(at stamp, e *Object) {
	o := c.object(e.GetPath())
	switch e.GetAccess() {
	case Access_ACCESS_DELETE:
		if o.deleted == nil || o.deleted.sent < at.sent {
			o.deleted = &at
		}
		c.removals = append(c.removals, removal{at, o, at.sent, false})
	case Access_ACCESS_MISSING:
		c.removals = append(c.removals, removal{at, o, at.received, true})
	case Access_ACCESS_PUT, Access_ACCESS_GET:
		if e.GetAccess() == Access_ACCESS_PUT {
			o.putAt = max(o.putAt, at.received)
		}
		if len(e.GetRows()) == 0 {
			return
		}
		rows := make([]row, len(e.GetRows()))
		for i, r := range e.GetRows() {
			rows[i] = row{string(r.GetKey()), r.GetValue(), r.GetTombstone()}
		}
		if o.contents == nil {
			o.contents = &objectRows{at, rows}
		} else if !slices.Equal(o.contents.rows, rows) {
			c.violate(3, "object changed", by(o.contents.at, at), "%s has had two contents", o.path)
		}
	}
}

// needOf says how long a listing's files must stay: for the delete delay, and while an earlier pin is held.
// A pin that was asked for before the table was known to exist may be on another of the same name.
func (c *Checker) needOf(t *table, r *read) need {
	until := c.earliest(deadline{r.sent, millis(c.settings.GetDeleteDelayMs())})
	for _, l := range t.name.pins {
		if l.granted.received < r.sent && t.seen.received < l.granted.sent && l.expiry.from+l.expiry.after > until {
			until = max(until, c.heldUntil(l))
		}
	}
	return need{r, until}
}

// IsOwnRecord reports whether a path is of the coordinators' own records, such as backups, which a history leaves out.
// Data is in an incarnation's folder, whose name is eight hex digits, or outside the root.
func IsOwnRecord(root, path string) bool {
	rest, underRoot := strings.CutPrefix(path, root+"/")
	folder, _, _ := strings.Cut(rest, "/")
	return underRoot && (len(folder) != 8 || strings.Trim(folder, "0123456789abcdef") != "")
}

// issuer returns the lease under whose prefix a path lies, or nil.
func (c *Checker) issuer(path string) *lease {
	folder := strings.LastIndexByte(path, '/') + 1
	prefix := path[:folder+strings.IndexByte(path[folder:], '-')+1]
	if l := c.byPrefix[prefix]; l != nil {
		return l
	}
	return c.unheardIssuer(prefix)
}

func (c *Checker) checkStore() {
	c.spreadPacks()
	for _, r := range c.removals {
		if r.inferred && c.mayHaveBeenHidden(r) {
			// If the object never came back, it was gone by the inventory at the latest.
			i := slices.IndexFunc(c.inventories, func(inv inventory) bool { return inv.sent > r.received && !inv.stored[r.object.path] })
			if i < 0 {
				continue
			}
			r.stamp, r.at = c.inventories[i].stamp, c.inventories[i].received
		}
		c.verified("deletes")
		c.checkRemoval(r)
	}
	for _, inv := range c.inventories {
		c.checkInventory(inv)
		c.checkConverged(inv)
	}
}

func (c *Checker) duringStoreLoss(request stamp) bool {
	return slices.ContainsFunc(c.faults, func(f fault) bool { return f.losesStoreDuring(request) })
}

func (f fault) losesStoreDuring(request stamp) bool {
	return f.effect == Effect_EFFECT_STORE_LOSS && f.sent <= request.received && request.sent <= f.received
}

// mayHaveBeenHidden reports whether a loss of the store explains why a read missed an object.
func (c *Checker) mayHaveBeenHidden(r removal) bool {
	return slices.ContainsFunc(c.faults, func(f fault) bool {
		kept := f.rolledBack && r.object.putAt != 0 && r.object.putAt < f.sent
		return f.losesStoreDuring(r.stamp) && !kept
	})
}

func (c *Checker) checkRemoval(r removal) {
	l, made := c.issuer(r.object.path), r.object.file
	if released := r.object.released; r.object.importer != nil {
		l = r.object.importer
		if released == nil || r.at < released.sent || !l.certain && !l.applied {
			c.violate(11, "imported object deleted", by(r.stamp), "%s was deleted at %v, and no operator had released it", r.object.path, r.at)
			return
		}
		c.verified("deletes of released objects")
	}
	if l == nil {
		c.violate(11, "foreign object deleted", by(r.stamp), "%s is under no lease's prefix", r.object.path)
		return
	}
	if !made.committed() {
		if r.at < c.heldUntil(l) {
			c.violate(11, "open output deleted", by(l.lastOpen, r.stamp), "%s was deleted at %v, while %v could still commit it", r.object.path, r.at, l.token)
		}
		return
	}
	switch replaced := made.replacedFrom(); {
	case r.at < replaced:
		c.violate(11, "live file deleted", by(made.maker.result.first, r.stamp), "%s was deleted at %v, before anything replaced it", r.object.path, r.at)
	case r.at < c.earliest(deadline{replaced, millis(c.settings.GetDeleteDelayMs())}):
		c.violate(11, "deleted without the delay", by(r.stamp), "%s was deleted at most %v after it was replaced", r.object.path, r.at-replaced)
	case r.at < made.readers.until:
		c.violate(11, "listed file deleted", by(made.readers.read.stamp, r.stamp), "%s was deleted at %v, and a listing needs it until %v", r.object.path, r.at, made.readers.until)
	}
}

// replacedFrom is the earliest time at which a committed file can have left its table.
func (f *file) replacedFrom() time.Duration {
	from := min(f.maker.table.dropSent, f.maker.table.swappedFrom(f, f.maker.result.first.sent))
	if f.cut != nil {
		from = min(from, f.cut.sent)
	}
	winner := certainOf(f.replacers())
	for _, l := range f.replacers() {
		if l.result != nil && (winner == nil || l == winner) {
			from = min(from, l.result.first.sent)
		}
	}
	return from
}

func (c *Checker) checkInventory(inv inventory) {
	for _, path := range inv.paths {
		c.verified("stored objects")
		l := c.issuer(path)
		if l == nil {
			continue
		}
		o := c.objects[path]
		// An override or a cold start leaves the orphans from before it to the operator. A deleted object becomes one,
		// too, if it is put again, or if the store forgets the delete.
		orphan := o == nil || !o.file.committed() || o.deleted != nil && (o.deleted.sent < o.putAt || c.duringStoreLoss(*o.deleted))
		if orphan && (c.overriddenFrom(l) != never || c.during(l, l.granted.sent, never, Effect_EFFECT_COLD_START)) {
			continue
		}
		if o == nil || o.file == nil || o.file.replacedBy != nil || o.file.dropped || l.table.dropped.answered() {
			c.violate(11, "garbage left", by(inv.stamp), "%s is not live, and is still in the store", path)
		}
	}
	for _, l := range slices.Concat(c.leaseOrder, c.imports, c.wholes()) {
		if !l.certain || l.kind == pin || l.slice != nil {
			continue
		}
		for _, f := range l.result.files {
			if !inv.stored[f.object.path] && f.replacedFrom() == never {
				c.violate(11, "live file missing", by(l.result.first, inv.stamp), "%s is live, and is not in the store", f.object.path)
			}
		}
	}
}

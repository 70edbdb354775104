package check

import (
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// addImport models an import as an ingest that has no token.
func (c *Checker) addImport(at stamp, request *tampv1.ImportRequest, answer *Admin) {
	if request.GetDryRun() || len(request.GetRuns()) == 0 {
		return
	}
	n := c.name(request.GetTable())
	n.altered = min(n.altered, at.sent)
	l := c.object(request.GetRuns()[0].GetFiles()[0].GetPath()).importer
	if l == nil {
		l = &lease{kind: ingest, name: n, table: c.table(request.GetId()), acknowledged: stamp{received: never}}
		l.result = c.result(l, &tampv1.CommitRequest{Runs: request.GetRuns()})
		l.table.leases, c.imports = append(l.table.leases, l), append(c.imports, l)
		l.adoptOutputs()
		for _, f := range l.result.files {
			f.object.importer = l
		}
	}
	if at.sent < l.result.first.sent {
		l.result.first = at
	}
	if answer.GetTable() == nil {
		return
	}
	c.verified("imports")
	// Only the call that added the runs says at which version.
	if slices.Contains(answer.GetPresent(), false) {
		if l.version != 0 {
			c.violate(6, "committed twice", by(l.acknowledged, at), "%v was imported by two calls", l.result.files[0])
		}
		l.version, l.acknowledged = answer.GetTable().GetVersion(), at
	}
	l.certain = true
}

func (c *Checker) resolveImports() {
	for _, l := range c.imports {
		l.certain = l.certain || l.result.wasShown()
		for _, f := range l.result.files {
			f.cut = c.firstCut(l.table, f, l.result.first.sent)
		}
	}
}

func (c *Checker) addRelease(at stamp, unneeded *tampv1.Unneeded) {
	for _, path := range unneeded.GetPaths() {
		if o := c.object(path); o.released == nil || at.sent < o.released.sent {
			o.released = &at
		}
	}
}

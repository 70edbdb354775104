package table

import "fmt"

// A Phase says whether a table may be read and written. Pauses are apart from it: they hold back only merging and deleting.
type Phase uint8

const (
	// PhaseOpen allows both.
	PhaseOpen Phase = iota
	// PhaseExported allows only reads, since a cluster that imports the table would miss a write.
	PhaseExported
	// PhaseRestoring allows only the restore's own writes.
	PhaseRestoring
	// PhaseImporting allows only the rest of the import.
	PhaseImporting
	// PhaseDropped leaves only garbage.
	PhaseDropped
)

// Phase returns the table's phase.
func (t *State) Phase() Phase {
	return PhaseOf(t.Dropped, t.Importing, t.CachedSpec.restoring, t.Exported)
}

// A table that lacks some of its rows is in no manifest, even if an export has marked it.
func PhaseOf(dropped, importing, restoring, exported bool) Phase {
	switch {
	case dropped:
		return PhaseDropped
	case importing:
		return PhaseImporting
	case restoring:
		return PhaseRestoring
	case exported:
		return PhaseExported
	}
	return PhaseOpen
}

// Unfinished names what has yet to give the table all its rows, or returns "" if it has them.
func (p Phase) Unfinished() string {
	switch p {
	case PhaseImporting:
		return "import"
	case PhaseRestoring:
		return "restore"
	default:
		return ""
	}
}

// NoReads says why a table in this phase is not listed, or returns "".
func (p Phase) NoReads(table string) string {
	switch p {
	case PhaseImporting:
		return fmt.Sprintf(`table %q has only part of its rows, since its import is unfinished. `+
			`If that was interrupted, run "tamp import" again; to give up on the rest, import a manifest with only the table's spec`, table)
	case PhaseRestoring:
		return fmt.Sprintf(`table %q is only part-way through its restore; if that was interrupted, repeat "tamp table restore". `+
			`If an Iceberg engine was creating the table, repeat that`, table)
	default:
		return ""
	}
}

// NoWrites says why the table takes no new rows now, or "". Those of a restore are told apart when they commit.
func (t *State) NoWrites() string {
	switch t.Phase() {
	case PhaseImporting:
		return fmt.Sprintf("table %q is part-way through an import, whose older rows would hide this write: let the import finish, or run it again", t.Spec.GetName())
	case PhaseExported:
		return fmt.Sprintf("table %q was exported, and a cluster that imports it would never see this write: write to that cluster. "+
			`If nothing needs the export, run "tamp resume --deleting --exported" on the table`, t.Spec.GetName())
	default:
		return ""
	}
}

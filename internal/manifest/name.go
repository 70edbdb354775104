package manifest

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// An import's name says enough of its manifest to tell whether a later one has all of that.
const importNameFormat = "%s of %d runs, %016x"

// ImportName is the same for every try at importing the table.
func (t *Table) ImportName() string {
	kind := "manifest"
	if t.Folder {
		kind = "folder"
	}
	return fmt.Sprintf(importNameFormat, kind, len(t.Runs), t.Fingerprint(len(t.Runs)))
}

// Covers reports whether the manifest has all that an unfinished import was to add, given that it names the last run that came.
// A folder's must be no smaller than before, or it may be a subfolder's. An export is like any manifest, since nothing in it says how old it is.
func (t *Table) Covers(importName string, edited bool) bool {
	var (
		kind        string
		runs        uint
		fingerprint uint64
	)
	if _, err := fmt.Sscanf(importName, importNameFormat, &kind, &runs, &fingerprint); err != nil || runs > uint(len(t.Runs)) {
		return false
	}
	return kind == "folder" && t.Folder && !edited || t.Fingerprint(int(runs)) == fingerprint
}

// Fingerprint is the same for any manifest that has the same sequences for the table, and the same paths in so many first runs.
func (t *Table) Fingerprint(runs int) uint64 {
	hash := xxhash.New()
	for _, s := range t.Sequences {
		fmt.Fprintf(hash, "%q %d\n", s.GetProducer(), s.GetLast())
	}
	for _, run := range t.Runs[:runs] {
		for _, f := range run.Decode().Files {
			fmt.Fprintln(hash, f.Path)
		}
	}
	return hash.Sum64()
}

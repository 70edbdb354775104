package logstore

import (
	"fmt"
	"io"
)

const (
	aidMagic    = "TAMPAIDS"
	annexSuffix = ".annex"
	siteName    = "site"
)

// An Aid is a file that a shard needs only to be rebuilt from the store. It lies apart from the snapshot, so that it outlives damage to that.
type Aid struct {
	of   Snapshots
	path string
}

// Annex has the entries between a link of the chain and a snapshot. It is deleted with that.
func (s Snapshots) Annex(file uint64) Aid {
	return Aid{s, s.fs.PathJoin(s.dir, fmt.Sprintf("%016x%s", file, annexSuffix))}
}

// Site says where the chain is.
func (s Snapshots) Site() Aid { return Aid{s, s.fs.PathJoin(s.dir, siteName)} }

// Save durably replaces the content.
func (a Aid) Save(content io.WriterTo) error {
	if err := a.of.MakeDir(); err != nil {
		return err
	}
	return writeAtomically(a.of.fs, a.path, func(w io.Writer) error { return WriteFramed(w, aidMagic, content) })
}

// Load verifies the content, which is one message.
func (a Aid) Load(into interface{ UnmarshalVT([]byte) error }) error {
	file, err := a.of.fs.Open(a.path)
	if err != nil {
		return err
	}
	defer file.Close()
	return readMessage(file, aidMagic, into.UnmarshalVT)
}

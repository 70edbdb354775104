package logstore

import "io"

const (
	aidMagic = "TAMPAIDS"
	siteName = "site"
)

// An Aid is a file that a shard needs only to be rebuilt from the store. It lies apart from the snapshot, so that it outlives damage to that.
type Aid struct {
	of   Snapshots
	path string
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
	return a.read(func(r io.Reader) error { return readMessage(r, aidMagic, into.UnmarshalVT) })
}

func (a Aid) read(consume func(io.Reader) error) error {
	file, err := a.of.fs.Open(a.path)
	if err != nil {
		return err
	}
	defer file.Close()
	return consume(file)
}

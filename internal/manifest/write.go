package manifest

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"io"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Writer writes a manifest. It keeps its first error, and each method returns it.
type Writer struct {
	out     *bufio.Writer
	line    bytes.Buffer
	encoder *json.Encoder // Into line.
	check   runningCheck
	run     runJSON
	err     error
}

// NewWriter begins a manifest of whole tables. Read refuses it unless Finish ends it.
func NewWriter(to io.Writer) *Writer { return newWriter(to, &Line{Begin: version}) }

// NewFolderWriter is NewWriter for the files of one folder.
func NewFolderWriter(to io.Writer, newestByName bool) *Writer {
	return newWriter(to, &Line{Begin: version, Folder: true, NewestByName: newestByName})
}

func newWriter(to io.Writer, begin *Line) *Writer {
	w := &Writer{out: bufio.NewWriterSize(to, 64<<10)}
	w.encoder = json.NewEncoder(&w.line)
	w.encoder.SetEscapeHTML(false)
	w.err = w.write(begin)
	return w
}

// Table writes all of a table but its runs.
func (w *Writer) Table(table *tampv1.Table, sequences []*tampv1.Sequence) error {
	return w.table(table, sequences, nil, false)
}

// ExportedTable is Table for an export, which says whether the files are only lent.
func (w *Writer) ExportedTable(table *tampv1.Table, sequences []*tampv1.Sequence, lent bool) error {
	return w.table(table, sequences, &lent, false)
}

// TableOfBackup lends the files, and pauses the retention. Its period may have been lengthened since the backup, so it waits for an operator, as after a restore.
func (w *Writer) TableOfBackup(table *tampv1.Table, sequences []*tampv1.Sequence) error {
	return w.table(table, sequences, new(true), !table.GetRetention().GetPaused())
}

func (w *Writer) table(table *tampv1.Table, sequences []*tampv1.Sequence, lent *bool, pause bool) error {
	spec := proto.CloneOf(table.GetSpec())
	spec.Iceberg = nil // A published table takes no import.
	if spec.Packs == tampv1.Packs_PACKS_ENDING {
		spec.Packs = tampv1.Packs_PACKS_ON // Only such a table imports packed files.
	}
	name, err := spec.GetName(), w.write(&Line{Spec: spec, Borrowed: lent, OffsetsInDoubt: table.GetOffsetsInDoubt()})
	if r := proto.CloneOf(table.GetRetention()); r != nil {
		r.Paused = r.Paused || pause
		err = w.write(&Line{Table: name, Retention: r, WasRunning: pause})
	} else if seconds := table.GetUnretainedWindowSeconds(); seconds != 0 {
		err = w.write(&Line{Table: name, Retention: &tampv1.Retention{WindowSeconds: seconds}})
	}
	if table.GetJoining() != nil {
		err = w.write(&Line{Table: name, Joining: table.GetJoining()})
	}
	for _, s := range sequences {
		err = w.write(&Line{Table: name, Sequence: s})
	}
	return err
}

// A runJSON is a Line that has a run, as protojson would write it. Nearly every line is one, and
// encoding/json is seven times as fast: 1.2 µs a line against 8. FuzzRoundTrip keeps the two in step.
type runJSON struct {
	Table         string       `json:"table"`
	Partition     string       `json:"partition,omitempty"`
	Window        int64        `json:"window,omitempty,string"`
	WindowSeconds int64        `json:"window_seconds,omitempty,string"`
	Files         []objectJSON `json:"files"`
}

type objectJSON struct {
	Path         string  `json:"path"`
	Bytes        uint64  `json:"bytes,omitempty,string"`
	Rows         uint64  `json:"rows,omitempty,string"`
	MinKeyText   *string `json:"min_key_text,omitempty"`
	MinKeyBase64 *string `json:"min_key_base64,omitempty"`
	MaxKeyText   *string `json:"max_key_text,omitempty"`
	MaxKeyBase64 *string `json:"max_key_base64,omitempty"`
	Digest       *uint64 `json:"digest,omitempty,string"`
	BlobBase64   []byte  `json:"blob_base64,omitempty"`
	Checksum     *uint32 `json:"checksum,omitempty"`
	ColumnDigest *uint64 `json:"column_digest,omitempty,string"`
	Tombstones   *uint64 `json:"tombstones,omitempty,string"`
	BoundsBase64 []byte  `json:"bounds_base64,omitempty"`
}

// Run writes one run. Give a cell's runs oldest first, as a listing does.
func (w *Writer) Run(table string, run *tampv1.Run) error {
	w.run = runJSON{Table: table, Partition: run.GetPartition(), Window: run.GetWindow(), WindowSeconds: run.GetWindowSeconds(), Files: w.run.Files[:0]}
	for _, f := range run.GetFiles() {
		o := objectJSON{
			Path: f.GetPath(), Bytes: f.GetBytes(), Rows: f.GetRows(), Digest: f.Digest, BlobBase64: f.GetBlob(),
			Checksum: f.Checksum, ColumnDigest: f.ColumnDigest, Tombstones: f.Tombstones, BoundsBase64: f.GetBounds(),
		}
		if isText(f.GetMinKey()) && isText(f.GetMaxKey()) {
			o.MinKeyText, o.MaxKeyText = new(string(f.GetMinKey())), new(string(f.GetMaxKey()))
		} else {
			encode := base64.StdEncoding.EncodeToString
			o.MinKeyBase64, o.MaxKeyBase64 = new(encode(f.GetMinKey())), new(encode(f.GetMaxKey()))
		}
		w.run.Files = append(w.run.Files, o)
	}
	if w.err == nil {
		w.err = w.encode(&w.run)
	}
	return w.err
}

func isText(key []byte) bool {
	return utf8.Valid(key) && !bytes.ContainsFunc(key, func(r rune) bool { return !unicode.IsPrint(r) })
}

// Finish marks the manifest as whole, and flushes it.
func (w *Writer) Finish() error { return cmp.Or(w.write(&Line{End: true}), w.out.Flush()) }

func (w *Writer) write(line *Line) error {
	var text []byte
	if w.err == nil {
		text, w.err = protojson.MarshalOptions{UseProtoNames: true}.Marshal(line)
	}
	if w.err == nil {
		// This also takes out the spaces that protojson varies from build to build.
		w.err = w.encode(json.RawMessage(text))
	}
	return w.err
}

// encode writes an object as a line that ends in its check.
func (w *Writer) encode(object any) error {
	w.line.Reset()
	if err := w.encoder.Encode(object); err != nil {
		return err
	}
	w.line.Truncate(w.line.Len() - len("}\n"))
	w.line.Write(w.check.next(w.line.Bytes()))
	w.line.WriteByte('\n')
	_, err := w.out.Write(w.line.Bytes())
	return err
}

package manifest

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Writer writes a manifest. It keeps its first error, and each method returns it.
type Writer struct {
	out  *bufio.Writer
	line bytes.Buffer
	err  error
}

// NewWriter begins a manifest. Read refuses it unless Finish ends it.
func NewWriter(to io.Writer) *Writer {
	w := &Writer{out: bufio.NewWriterSize(to, 64<<10)}
	w.err = w.write(&Line{Begin: version})
	return w
}

// Table writes all of a table but its runs.
func (w *Writer) Table(table *tampv1.Table, sequences []*tampv1.Sequence) error {
	name, err := table.GetSpec().GetName(), w.write(&Line{Spec: table.GetSpec()})
	if r := table.GetRetention(); r != nil {
		err = w.write(&Line{Table: name, Retention: r})
	}
	for _, s := range sequences {
		err = w.write(&Line{Table: name, Sequence: s})
	}
	return err
}

// Run writes one run. Give a cell's runs oldest first, as a listing does.
func (w *Writer) Run(table string, run *tampv1.Run) error {
	line := &Line{Table: table, Partition: run.GetPartition(), Window: run.GetWindow()}
	for _, f := range run.GetFiles() {
		o := &Object{Path: f.GetPath(), Bytes: f.GetBytes(), Rows: f.GetRows(), Digest: f.Digest, BlobBase64: f.GetBlob()}
		if isText(f.GetMinKey()) && isText(f.GetMaxKey()) {
			o.Min, o.Max = &Object_MinKeyText{string(f.GetMinKey())}, &Object_MaxKeyText{string(f.GetMaxKey())}
		} else {
			o.Min, o.Max = &Object_MinKeyBase64{f.GetMinKey()}, &Object_MaxKeyBase64{f.GetMaxKey()}
		}
		line.Files = append(line.Files, o)
	}
	return w.write(line)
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
		// The encoder varies its spaces from build to build, on purpose.
		w.line.Reset()
		w.err = json.Compact(&w.line, text)
	}
	if w.err == nil {
		_, w.err = w.out.Write(append(w.line.Bytes(), '\n'))
	}
	return w.err
}

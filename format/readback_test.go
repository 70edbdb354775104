package format_test

import (
	"io"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// forgetful is a format whose writer leaves out every value.
type forgetful struct{ format.Format }

type forgetfulCodec struct{ format.Codec }

type forgetfulWriter struct{ format.Writer }

func (f forgetful) Codec(table *tampv1.TableSpec) (format.Codec, error) {
	codec, err := f.Format.Codec(table)
	return forgetfulCodec{codec}, err
}

func (c forgetfulCodec) NewWriter(file io.Writer) (format.Writer, error) {
	writer, err := c.Codec.NewWriter(file)
	return forgetfulWriter{writer}, err
}

func (w forgetfulWriter) Add(row *format.Row) error { return w.Writer.Add(&format.Row{Key: row.Key}) }

func TestAWriterThatChangesRowsNeverGetsAResult(t *testing.T) {
	tb := smallJob(t)
	merger := format.Merger(forgetful{sstable.Format})
	for range 3 {
		_, err := merger.Merge(t.Context(), tb.task(&tampv1.Job{Inputs: tb.runs}))
		if err == nil || !strings.Contains(err.Error(), "does not read back") {
			t.Fatalf("got %v", err)
		}
	}
}

package sstable_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage"
	pebble "github.com/cockroachdb/pebble/v2/sstable"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
)

// read returns the rows of a table that Pebble's own writer made.
func read(t *testing.T, write func(*pebble.Writer) error) (string, error) {
	t.Helper()
	var file objstorage.MemObj
	w := pebble.NewWriter(&file, pebble.WriterOptions{TableFormat: pebble.TableFormatPebblev4})
	if err := errors.Join(write(w), w.Close()); err != nil {
		t.Fatal(err)
	}
	codec, err := sstable.Format.Codec(nil)
	if err != nil {
		t.Fatal(err)
	}
	reader, err := codec.NewReader(bytes.NewReader(file.Data()), file.Size())
	if err != nil {
		return "", err
	}
	defer reader.Close()
	var rows strings.Builder
	for {
		var row format.Row
		if err := reader.Next(&row); errors.Is(err, io.EOF) {
			return rows.String(), nil
		} else if err != nil {
			return "", err
		}
		fmt.Fprintf(&rows, "%s=%s,%t;", row.Key, row.Value, row.Deleted)
	}
}

func TestPebblesOwnSetsAndDeletesAreRead(t *testing.T) {
	got, err := read(t, func(w *pebble.Writer) error {
		return errors.Join(w.Set([]byte("a"), []byte("1")), w.Delete([]byte("b")))
	})
	if err != nil || got != "a=1,false;b=,true;" {
		t.Fatal(got, err)
	}
}

func TestEntriesThatAMergeWouldLoseAreRefused(t *testing.T) {
	a, b := []byte("a"), []byte("b")
	for name, write := range map[string]func(*pebble.Writer) error{
		"range deletion": func(w *pebble.Writer) error { return w.DeleteRange(a, b) },
		"range key":      func(w *pebble.Writer) error { return w.RangeKeySet(a, b, nil, b) },
		"merge operand":  func(w *pebble.Writer) error { return w.Merge(a, b) },
	} {
		if _, err := read(t, write); err == nil || !strings.Contains(err.Error(), "cannot merge") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

package main

import (
	"bytes"
	"testing"

	"github.com/quarrystone/tamp/format"
)

func TestALongRowReadsBack(t *testing.T) {
	var file bytes.Buffer
	w, _ := kv{}.NewWriter(&file)
	want := format.Row{Key: []byte("k"), Value: bytes.Repeat([]byte("x"), 1<<20)}
	if err := w.Add(&want); err != nil {
		t.Fatal(err)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	r, _ := kv{}.NewReader(bytes.NewReader(file.Bytes()), int64(file.Len()))
	var got format.Row
	if err := r.Next(&got); err != nil || !bytes.Equal(got.Value, want.Value) {
		t.Fatalf("read %d of %d bytes: %v", len(got.Value), len(want.Value), err)
	}
}

package parquet

import (
	"bytes"
	"testing"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/internal/merging"
)

func FuzzNotes(f *testing.F) {
	const endBytes = 4 + len(notesMagic)
	seed := encodeNotes([]note{{Block: merging.Block{First: []byte("a"), Last: []byte("bc"), Repeats: true, Checksum: 7}, level: 9}, {lacksStatistics: true}})
	f.Add(seed[:len(seed)-endBytes], byte(2))
	f.Add(seed, byte(2))
	f.Fuzz(func(t *testing.T, data []byte, groups byte) {
		notes := parseNotes(data, make([]footer.RowGroup, groups))
		if again := encodeNotes(notes); notes != nil && (len(notes) != int(groups) || !bytes.Equal(again[:len(again)-endBytes], data)) {
			t.Fatalf("%x was read as %v", data, notes)
		}
	})
}

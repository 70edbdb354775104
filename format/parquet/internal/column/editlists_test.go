package column

import (
	"bytes"
	"slices"
	"testing"

	footer "github.com/parquet-go/parquet-go/format"
)

func FuzzEditLists(f *testing.F) {
	for _, entries := range []int{1, 14, 15, 200} {
		encoded, err := Marshal(&footer.FileMetaData{NumRows: 1 << 40, CreatedBy: "a writer", KeyValueMetadata: make([]footer.KeyValue, entries)})
		if err != nil {
			f.Fatal(err)
		}
		if _, err := EditLists(encoded, nil); err != nil {
			f.Fatal(err)
		}
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		same, err := EditLists(encoded, nil)
		if err != nil {
			return
		}
		if !bytes.HasPrefix(encoded, same[:len(same)-1]) {
			t.Fatalf("with no edit, %x became %x", encoded, same)
		}
		const keyValues = 5
		var before, after [][]byte
		edited, err := EditLists(encoded, map[int16]ListEdit{keyValues: func(had [][]byte) (_ [][]byte, err error) {
			had, err = AppendEncoded(had, []footer.KeyValue{{Key: "added"}})
			before = append(before, had...)
			return had, err
		}})
		if err == nil {
			_, err = EditLists(edited, map[int16]ListEdit{keyValues: func(had [][]byte) ([][]byte, error) {
				after = append(after, had...)
				return had, nil
			}})
		}
		if err != nil || !slices.EqualFunc(before, after, bytes.Equal) {
			t.Fatalf("the items %x were read back as %x, with %v", before, after, err)
		}
	})
}

package parquet_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/format/parquet"
)

func TestStoredTextThatIsNotUTF8IsNotMergedWithSoundRows(t *testing.T) {
	t.Parallel()
	for hosts, want := range map[string]string{
		"sound caf\xe9":         `its column "host" has text that is not UTF-8`,
		"sound caf\xe9 th\xe9":  "its neighbours' column",
		"caf\xe9 th\xe9":        "",
		"sound caf\xc3\xa9 thé": "",
	} {
		tb := gaugeTable(false)
		tb.rewrite = nil
		for host := range strings.SplitSeq(hosts, " ") {
			tb.mustIngest(t, fileOf(t, gauge{Host: host}))
		}
		if _, err := tb.tryMerge(tb.runs); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("a merge of %q gives %v", hosts, err)
		}
		if want == "" {
			continue
		}
		if tb.scanStrictly(t) == nil {
			t.Error("a check of the contents found nothing")
		}
		tb.deleteRows(t, "host = 'sound'", "", "")
		if _, err := tb.tryMerge(tb.runs); err != nil {
			t.Errorf("a deletion beside that text gives %v", err)
		}
	}
}

func TestADeletionDoesNotMergeTextThatIsNotUTF8WithSoundRows(t *testing.T) {
	t.Parallel()
	tb := gaugeTable(true)
	tb.rewrite = nil
	tb.mustIngest(t, fileOf(t, gauge{Host: "gone"}, gauge{Host: "sound"}), fileOf(t, gauge{Host: "caf\xe9"}))
	tb.deleteRows(t, "host = 'gone'", "", "")
	if _, err := tb.tryMerge(tb.runs); err == nil || !strings.Contains(err.Error(), "text that is not UTF-8") {
		t.Fatalf("a deletion that would leave both kinds of row gives %v", err)
	}
	tb.deleteRows(t, "host < 'd'", "", "")
	if result, err := tb.tryMerge(tb.runs); err != nil || len(result.Files) != 1 || result.Files[0].Rows != 1 {
		t.Errorf("once that text is deleted too, it gives %v and %v", result.Files, err)
	}
}

// The catalog doubts a digest only in a table whose schema says so.
func TestASchemaNotesUnsignedNumbersThatAreStoredBesideWiderOnes(t *testing.T) {
	t.Parallel()
	narrow, wide := fileOf(t, withNote[uint32]{K: 1, Note: new(uint32(1<<32 - 1))}), fileOf(t, withNote[int64]{K: 1, Note: new(int64(-1))})
	signed := fileOf(t, withNote[int32]{K: 1, Note: new(int32(1))})
	for i, files := range [][][]byte{{narrow, wide}, {wide, narrow}, {signed, wide, narrow}} {
		table := newTable("k").spec
		for _, file := range files {
			var err error
			if _, table, err = parquet.Describe(table, bytes.NewReader(file), int64(len(file))); err != nil {
				t.Fatal(err)
			}
		}
		if !strings.Contains(table.Schema, `"widened":1`) {
			t.Errorf("in order %d the schema is %s", i, table.Schema)
		}
	}
}

package parquet_test

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"strings"
	"testing"

	pq "github.com/parquet-go/parquet-go"

	"github.com/quarrystone/tamp/format/parquet"
)

type logLine struct {
	K      int64    `parquet:"k"`
	Text   string   `parquet:"text,dict"`
	Traces []string `parquet:"traces,list,dict" parquet-element:",dict"`
}

// shrunkenLimit stands for the 2 GiB that pyarrow can read.
const shrunkenLimit = 2 << 20

func logLines(first, count int, line func(k int) logLine) (lines []logLine) {
	for k := first; k < first+count; k++ {
		lines = append(lines, line(k))
	}
	return lines
}

func TestRowGroupsAndFilesEndBeforeTheirTextsAreTooLongForPyarrow(t *testing.T) {
	defer parquet.ShrinkWeights()()
	long := strings.Repeat("x", 2000)
	for name, line := range map[string]func(k int) logLine{
		"flat":   func(k int) logLine { return logLine{K: int64(k), Text: long} },
		"nested": func(k int) logLine { return logLine{K: int64(k), Traces: []string{long, "a"}} },
		"in one stretch": func(k int) logLine {
			return logLine{K: int64(k % 900), Traces: []string{long[:k%900/600*2000]}}
		},
	} {
		tb := newTable("k")
		for file := range 12 {
			tb.mustIngest(t, fileWith(t, logLines(900*file, 900, line)))
		}
		tb.merge(t, 3)
		outputs := tb.merge(t, len(tb.runs))
		for _, data := range outputs {
			file, err := pq.OpenFile(bytes.NewReader(data), int64(len(data)))
			if err != nil {
				t.Fatal(err)
			}
			lines, nestedInFile := rowsOf[logLine](t, data), 0
			for _, group := range file.Metadata().RowGroups {
				flat := 0
				for _, line := range lines[:group.NumRows] {
					flat, nestedInFile = flat+len(line.Text), nestedInFile+len(strings.Join(line.Traces, ""))
				}
				if lines = lines[group.NumRows:]; flat > shrunkenLimit || nestedInFile > shrunkenLimit {
					t.Fatalf("%s: a row group has %d bytes of flat text, and its file %d of nested text", name, flat, nestedInFile)
				}
			}
		}
		if len(outputs) > 30 {
			t.Errorf("%s: there are %d outputs", name, len(outputs))
		}
	}
}

func TestARowGroupThatIsTooHeavyIsRefusedNamedAndMended(t *testing.T) {
	heavy := fileWith(t, logLines(0, 2000, func(k int) logLine { return logLine{K: int64(k), Traces: []string{strings.Repeat("x", 2000)}} }))
	tb := newTable("k")
	tb.mustIngest(t, heavy)
	defer parquet.ShrinkWeights()()
	for what, err := range map[string]error{"ingest": newTable("k").ingest(heavy), "a strict scan": tb.scanStrictly(t)} {
		if err == nil || !strings.Contains(err.Error(), "over 2 GiB") {
			t.Errorf("%s gave %v", what, err)
		}
	}
	tb.merge(t, 1)
	if err := tb.scanStrictly(t); err != nil {
		t.Error(err)
	}
}

func TestADictionaryOfLongTextsIsKept(t *testing.T) {
	random, texts := rand.NewChaCha8([32]byte{}), make([]string, 200)
	for i := range texts {
		text := make([]byte, 25_000)
		_, _ = random.Read(text)
		texts[i] = hex.EncodeToString(text)
	}
	tb, size := newTable("k"), 0
	for file := range 2 {
		data := fileWith(t, logLines(2000*file, 2000, func(k int) logLine { return logLine{K: int64(k), Text: texts[random.Uint64()%200]} }))
		tb.mustIngest(t, data)
		size += len(data)
	}
	if merged := len(bytes.Join(tb.merge(t, 2), nil)); merged > size {
		t.Errorf("%d bytes became %d", size, merged)
	}
}

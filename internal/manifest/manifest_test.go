package manifest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	specLine = `{"spec":{"name":"t","format":"f"}}` + "\n"
	runLine  = `{"table":"t","window":-5,"files":[{"path":"old/é 1","bytes":9,"rows":"2","min_key_text":"user","max_key_base64":"/w=="}]}` + "\n"
)

func TestReadsAsEditorsSave(t *testing.T) {
	want := &tampv1.Run{Window: -5, Files: []*tampv1.File{{Path: "old/é 1", Bytes: 9, Rows: 2, MinKey: []byte("user"), MaxKey: []byte{0xff}}}}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(specLine + runLine)
	for _, text := range []string{
		specLine + runLine, runLine + specLine + specLine, "\ufeff" + specLine + " \n\n" + strings.TrimSpace(runLine),
		strings.ReplaceAll(specLine+runLine, "\n", "\r\n"), strings.ReplaceAll(specLine+runLine, "\n", "\r"), utf16,
	} {
		tables, err := Read(strings.NewReader(text), "tamp", false)
		if err != nil || len(tables) != 1 || len(tables[0].Runs) != 1 || tables[0].Spec.GetFormat() != "f" || !proto.Equal(tables[0].Runs[0].Decode(), want) {
			t.Errorf("%q gives %v, %v", text, tables, err)
		}
	}
}

func TestAMistakeIsNamedWithItsLine(t *testing.T) {
	edited := func(from, to string) string { return strings.Replace(runLine, from, to, 1) }
	for text, want := range map[string]string{
		runLine + runLine:                              `line 3: "old/é 1" is also on line 2`,
		edited("min_key_text", "min_key"):              `line 2: unknown field "min_key": say how a key is spelled`,
		edited(`"min_key_text":"user",`, ""):           "line 2: \"old/é 1\" lacks its key range",
		edited("old/", "tamp/"):                        "line 2: \"tamp/é 1\" is under this cluster's root",
		edited("old/", "old/../tamp/"):                 "line 2: the path",
		edited("old/", "s3://bucket/"):                 "line 2: the path",
		edited("é", "\xe9"):                            "line 2: invalid UTF-8",
		edited("/w==", "AA=="):                         "line 2: \"old/é 1\" has a min key above",
		edited(`"bytes":9`, `"bytes":9.5`):             "line 2: invalid value for uint64 field bytes",
		edited(`"table":"t",`, ""):                     "line 2: the table's name is empty",
		runLine[:40]:                                   "line 2: unexpected EOF",
		`{"table":"t"}`:                                "line 2: a run has no files",
		`{}`:                                           "line 2: a line is either",
		`{"spec":{"name":"t","format":"other"}}`:       `line 2: table "t" already has another spec`,
		`{"begin":3}`:                                  "line 2: the manifest has version 3",
		`{"begin":1}` + "\n" + runLine:                 "begins on line 2 has no",
		"{\"begin\":1}\n{\"begin\":1}\n{\"end\":true}": "begins on line 2 has no",
	} {
		if _, err := Read(strings.NewReader(specLine+text), "tamp", false); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

func TestAnExportImportsOnlyAsItWasWritten(t *testing.T) {
	var written bytes.Buffer
	w := NewWriter(&written)
	_ = w.Table(&tampv1.Table{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}, nil)
	for _, path := range []string{"old/1", "old/2", "old/3"} {
		_ = w.Run("t", &tampv1.Run{Files: []*tampv1.File{{Path: path, Bytes: 1, Rows: 1}}})
	}
	if err := w.Finish(); err != nil {
		t.Fatal(err)
	}
	whole := written.String()
	line := slices.Collect(strings.Lines(whole))
	read := func(text string, edited bool) error {
		_, err := Read(strings.NewReader(text), "tamp", edited)
		return err
	}
	for _, text := range []string{whole, "\ufeff" + strings.ReplaceAll(whole, "\n", " \r\n\r\n"), whole + runLine} {
		if err := read(text, false); err != nil {
			t.Errorf("%q gives %v", text, err)
		}
	}
	for text, want := range map[string]string{
		strings.Replace(whole, line[3], "", 1):                      "line 4: the export is not as it was written",
		strings.Replace(whole, line[4], "", 1):                      "line 5: the export is not as it was written",
		strings.Replace(whole, line[2]+line[3], line[3]+line[2], 1): "line 3: the export is not as it was written",
		strings.Replace(whole, line[2], line[2]+runLine, 1):         "line 4: the export is not as it was written",
		strings.Replace(whole, "old/2", "old/4", 1):                 "line 4: the export is not as it was written",
		line[1] + line[2]: "line 1: this line is from an export whose first line is lost",
	} {
		if err := read(text, false); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
		if err := read(text, true); err != nil {
			t.Errorf("%q, edited on purpose, gives %v", text, err)
		}
	}
}

// Whatever reads is written, and reads back the same.
func FuzzRoundTrip(f *testing.F) {
	f.Add(specLine + runLine)
	f.Add(`{"table":"a\u2028","partition":"p","files":[{"path":"x","bytes":1,"rows":1,"min_key_text":"","max_key_text":"\t","digest":18446744073709551615,"blob_base64":"AAE=","checksum":4294967295,"column_digest":0,"tombstones":1}]}`)
	f.Add(`{"spec":{"name":"t","format":"f","merge_rule":"MERGE_RULE_APPEND_ONLY","policy":{"fan_in":3,"own_planner":true}}}`)
	f.Fuzz(func(t *testing.T, text string) {
		tables, err := Read(strings.NewReader(text), "tamp", false)
		if err != nil {
			return
		}
		var written bytes.Buffer
		w := NewWriter(&written)
		for _, table := range tables {
			if table.Spec != nil {
				_ = w.Table(&tampv1.Table{Spec: table.Spec, Retention: table.Retention}, table.Sequences)
			}
			for _, run := range table.Runs {
				_ = w.Run(table.Name, run.Decode())
			}
		}
		if err := w.Finish(); err != nil {
			t.Fatal(err)
		}
		again, err := Read(&written, "tamp", false)
		if err != nil || len(again) != len(tables) {
			t.Fatalf("read %d tables of %d: %v", len(again), len(tables), err)
		}
		for i, table := range tables {
			if again[i].Name != table.Name || !proto.Equal(again[i].Spec, table.Spec) || len(again[i].Runs) != len(table.Runs) {
				t.Fatalf("%v came back as %v", table, again[i])
			}
			for k, run := range table.Runs {
				if !proto.Equal(again[i].Runs[k].Decode(), run.Decode()) {
					t.Fatalf("%v came back as %v", run.Decode(), again[i].Runs[k].Decode())
				}
			}
		}
	})
}

func TestALargeManifestsRunsLeaveMemory(t *testing.T) {
	defer func(usual int) { spoolBytes = usual }(spoolBytes)
	spoolBytes = 100
	var text strings.Builder
	for i := range 100 {
		fmt.Fprintf(&text, `{"table":"t%d","files":[{"path":"old/%d","bytes":1,"rows":1,"min_key_text":"a","max_key_text":"m"}]}`+"\n", i%2, i)
	}
	tables, err := Read(strings.NewReader(text.String()), "tamp", false)
	if err != nil {
		t.Fatal(err)
	}
	for i := range 100 {
		if run := tables[i%2].Runs[i/2]; run.Decode().Files[0].Path != fmt.Sprint("old/", i) || len(run.spool.rest) > 2*spoolBytes {
			t.Fatalf("run %d is %v, beside %d bytes in memory", i, run.Decode(), len(run.spool.rest))
		}
	}
	t.Setenv("TMPDIR", t.TempDir()+"/none")
	if _, err := Read(strings.NewReader(text.String()), "tamp", false); err == nil || !strings.Contains(err.Error(), "TMPDIR") {
		t.Error(err)
	}
}

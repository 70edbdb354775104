package rowfile

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"strings"
	"testing"
	"testing/iotest"
)

func describe(input string, options Options) (string, error) {
	var parts []string
	// One byte at a time, so that every record straddles reads.
	err := Read(iotest.OneByteReader(strings.NewReader(input)), options, func(row *Row) error {
		part := fmt.Sprintf("%s=%s", row.Key, row.Value)
		if row.Delete {
			part = "-" + string(row.Key)
		}
		if row.Partition != "" || row.Window != 0 {
			part += fmt.Sprintf("@%s/%d", row.Partition, row.Window)
		}
		parts = append(parts, part)
		return nil
	})
	return strings.Join(parts, " "), err
}

var accepted = []struct {
	name, input string
	options     Options
	want        string
}{
	{name: "an empty array", input: "[]"},
	{name: "a heading alone", input: "key,value"},
	{name: "JSON Lines", input: `{"key":"a","value":"1"}` + "\r\n\r\n" + `{"key":"b","delete":true}`, want: "a=1 -b"},
	{name: "indented array", input: "[\n {\"key\": 7,\n \"value\": {\"x\": 1.10}}\n]\n", want: `7={"x":1.10}`},
	{name: "large number", input: `{"key":12345678901234567890,"value":""}`, want: "12345678901234567890="},
	{name: "base64", input: `{"key_base64":"/w==","value_base64":"AA=="}`, want: "\xff=\x00"},
	{name: "cells", input: "key,value,partition,window\na,1,eu,60\nb,2,,\n", options: Options{Partition: new("us")}, want: "a=1@eu/60 b=2@us/0"},
	{name: "Excel", input: "\ufeffsep=;\r\nMarch\r\n;;\r\nKey; Value ;\r\na;1,5;\r\n;;\r\nb;\"x\r\ny\";\r\n", want: "a=1,5 b=x\r\ny"},
	{name: "UTF-16", input: "\xff\xfek\x00e\x00y\x00\t\x00v\x00a\x00l\x00u\x00e\x00\n\x00\xe9\x00\t\x001\x00", want: "é=1"},
	{name: "spaces are data", input: "key,value\n a, 1 \n", want: " a= 1 "},
	{name: "typed by hand", input: "key, value\na, \"1, 2\"\n", want: "a=1, 2"},
	{name: "Macintosh", input: "key,value,window\ra,1,60.0\rb,2,0\r", want: "a=1@/60 b=2"},
	{name: "delete column", input: "key,value,delete\na,1,FALSE\nb,2,TRUE\nc,3,\n", want: "a=1 -b c=3"},
	{name: "delete all", input: "key\na\nb\n", options: Options{Delete: true}, want: "-a -b"},
	{name: "whole record", input: "id,delete\n1,<x>\n", options: Options{KeyField: "id"}, want: `1={"id":"1","delete":"<x>"}`},
	{name: "line breaks in cells", input: "key,value\r\n\r\n\"a\r\nb\",\"\n\r\"\r\n\"a\nb\",2\r\n", want: "a\r\nb=\n\r a\nb=2"},
	{name: "line breaks in a Macintosh file", input: "key,value\r\"a\rb\",\"\r\n\"\r\"a\nb\",2\r", want: "a\rb=\r\n a\nb=2"},
	{name: "a partition of spaces", input: `{"key":"k","value":"1","partition":" "}`, want: "k=1@ /0"},
	{name: "a key of spaces", input: "key,value\n \n\" \",\n", want: " ="},
	{name: "a surrogate pair", input: `{"key":"\ud83d\ude00","value":""}`, want: "😀="},
	{name: "a cell like the key's name", input: "id,state\n3,ID\n", options: Options{KeyField: "id", ValueField: "state"}, want: "3=ID"},
	{name: "a heading that is pointed at", input: "Sorted by,id\nid,name\n1,Ann\n", options: Options{KeyField: "id", ValueField: "name", HeadingLine: 2}, want: "1=Ann"},
	{name: "a cleared column after tabs", input: "id\t\r\nalice\t\r\n", options: Options{KeyField: "id", Delete: true}, want: "-alice"},
	{name: "a list in the second column", input: "\tid\n\talice\n", options: Options{KeyField: "id", Delete: true}, want: "-alice"},
	{name: "a first cell's spaces", input: "key, value\n a, 1\na, 2\n, \n", want: " a=1 a=2"},
	{name: "an indented file", input: "  key, value\n  a, 1\n", want: "a=1"},
	{name: "an object for a key", input: `{"key":{"host":"a"},"value":"v"}`, want: `{"host":"a"}=v`},
	{name: "named value", input: `{"id":1,"n":2,"m":3}`, options: Options{KeyField: "id", ValueField: "m"}, want: "1=3"},
}

func TestReadsRowsAsPeopleSaveThem(t *testing.T) {
	for _, c := range accepted {
		if got, err := describe(c.input, c.options); err != nil || got != c.want {
			t.Errorf("%s: got %q, %v; want %q", c.name, got, err, c.want)
		}
	}
}

var refused = map[string]string{
	"\n":                         "it is blank",
	"a,1\nb,2\nkey,value\nz,3\n": `line 1, "a,1", has no column "key". If the heading is line 3`,
	"a,\nkey,value\nz,3\n":       `line 1, "a,", has no column`,
	"key\tvalue\na\t\"hello\nb\tmiddle\nc\tbye\"\n": "line 2: a quoted cell spans lines",
	"\ufeffkey,value\na,1\n\ufeffkey,value\n":       "line 3: the heading is repeated",
	"key,value\na,1\nvalue,key\n":                   "line 3: the heading is repeated",
	"key,value,value\n":                             "line 1: two columns are named",
	`{"key":"a\udce9","value":"1"}`:                 "line 1: invalid surrogate pair",
	"{\"key\":\"caf\xe9\",\"value\":\"1\"}":         "line 1: invalid UTF-8",
	"\xff\xfek\x00e\x00y\x00\n\x00\xe9\xdc\n\x00":   "line 2 has U+FFFD or is not valid UTF-16",
	"id,name\n1,x\n":                                `no column "key"`,
	"key,value,city\na,1,x\n":                       `line 2: "city" is none of`,
	"title\nkey,value\na,1\nb,1,5\n":                `line 4: cell 3, "5", has no heading`,
	"key,value\na,1\nb\n":                           "line 3: the row has 1 of",
	"key,value\na,1\nkey,value\n":                   "line 3: the heading is repeated",
	"key,value\n,1\n":                               "line 2: \"key\" is missing or empty",
	"key,value\na,\"open\nb,2\n":                    "line 2: extraneous or missing",
	"key,value\ncaf\xe9,1\n":                        "line 2 is not UTF-8",
	"key,value,window\na,1,2027-01-05\n":            "line 2: the window is",
	"key,value,delete\na,1,maybe\n":                 "line 2: delete is",
	`{"key":"a"}`:                                   "line 1: the row has no value",
	`{"key":"a","value":null}`:                      "line 1: the row has no value",
	`{"key":"a","key":"b","value":""}`:              "line 1: the key is given twice",
	`{"key":"a","value":""}` + "\n{\"ke":            "line 2: the JSON ends too early",
	`[{"key":"a","value":""}`:                       "line 1: the JSON ends too early",
	`[{"key":"a","value":""}]` + "\n[{}]":           "line 2: unexpected text",
	`{"key":"a","value":""}` + "\n\n[1,2]":          "line 3: each row must be a JSON object",
}

func TestRefusesWhatItWouldHaveToGuess(t *testing.T) {
	check := func(input string, options Options, want string) {
		if got, err := describe(input, options); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %q, %v; want an error with %q", input, got, err, want)
		}
	}
	for input, want := range refused {
		check(input, Options{}, want)
	}
	check("user_id,state\n1,CA\n3,ID\n4,TX\n", Options{KeyField: "id"}, `line 1, "user_id,state", has no column "id"`)
	check("Sorted by,id\nid,name\n1,Ann\n", Options{KeyField: "id"}, "lines 1 and 2 both name the column")
	check("name\nAnn\nid\n", Options{KeyField: "id"}, `line 1, "name", has no column`)
	check("\tid\n0\talice\n", Options{KeyField: "id"}, `line 2: cell 1, "0", has no heading`)
	check("ID\nid;name\nalice;Alice\n", Options{KeyField: "id"}, "lines 1 and 2 both name the column")
	check("key\nkey;value\na;1\n", Options{Delete: true}, "lines 1 and 2 both name the column")
	check("key\nalice\t\n", Options{Delete: true}, "line 2: the row has a tab")
	check("key,value\n , \n", Options{}, "line 2: the row has only spaces")
	check(`{"key":{"0":"a"},"value":{"0":1}}`, Options{}, "line 1: the key is an object")
	check("key,value\na,12", Options{WholeLines: true}, "line 2: the last line has no end")
	check("key,value\n", Options{HeadingLine: 7}, "line 7, which --heading-line names")
	check("key,delete\na,false\n", Options{Delete: true}, `line 2: delete is "false", but --delete`)
}

func FuzzEveryRowHasAKey(f *testing.F) {
	for _, c := range accepted {
		f.Add([]byte(c.input), c.options.KeyField)
	}
	for input := range refused {
		f.Add([]byte(input), "")
	}
	f.Fuzz(func(t *testing.T, input []byte, keyField string) {
		_ = Read(bytes.NewReader(input), Options{KeyField: keyField}, func(row *Row) error {
			if len(row.Key) == 0 || row.Delete && len(row.Value) > 0 {
				t.Fatalf("read %+v", row)
			}
			return nil
		})
	})
}

func FuzzACellComesBackAsItWasWritten(f *testing.F) {
	f.Add("a\r\nb", "\r\r\n\"\n")
	f.Fuzz(func(t *testing.T, key, value string) {
		var file strings.Builder
		if err := csv.NewWriter(&file).WriteAll([][]string{{"key", "value"}, {"k" + key, value}}); err != nil {
			t.Fatal(err)
		}
		if got, err := describe(file.String(), Options{}); err == nil && got != "k"+key+"="+value {
			t.Fatalf("%q gives %q", file.String(), got)
		}
	})
}

package rowfile

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
)

func describe(rows []Row) string {
	var parts []string
	for _, row := range rows {
		part := fmt.Sprintf("%s=%s", row.Key, row.Value)
		if row.Delete {
			part = "-" + string(row.Key)
		}
		if row.Partition != "" || row.Window != 0 {
			part += fmt.Sprintf("@%s/%d", row.Partition, row.Window)
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, " ")
}

var accepted = []struct {
	name, input string
	options     Options
	want        string
}{
	{name: "nothing", input: " \n"},
	{name: "JSON Lines", input: `{"key":"a","value":"1"}` + "\r\n\r\n" + `{"key":"b","delete":true}`, want: "a=1 -b"},
	{name: "indented array", input: "[\n {\"key\": 7,\n \"value\": {\"x\": 1.10}}\n]\n", want: `7={"x":1.10}`},
	{name: "large number", input: `{"key":12345678901234567890,"value":""}`, want: "12345678901234567890="},
	{name: "base64", input: `{"key_base64":"/w==","value_base64":"AA=="}`, want: "\xff=\x00"},
	{name: "cells", input: "key,value,partition,window\na,1,eu,60\nb,2,,\n", options: Options{Partition: "us"}, want: "a=1@eu/60 b=2@us/0"},
	{name: "Excel", input: "\ufeffsep=;\r\nMarch;;\r\n\r\nKey; Value ;\r\na;1,5;\r\n;;\r\nb;\"x\r\ny\";\r\n", want: "a=1,5 b=x\ny"},
	{name: "UTF-16", input: "\xff\xfek\x00e\x00y\x00\t\x00v\x00a\x00l\x00u\x00e\x00\n\x00\xe9\x00\t\x001\x00", want: "é=1"},
	{name: "spaces are data", input: "key,value\n a, 1 \n", want: " a= 1 "},
	{name: "typed by hand", input: "key, value\na, \"1, 2\"\n", want: "a=1, 2"},
	{name: "Macintosh", input: "key,value,window\ra,1,60.0\rb,2,0\r", want: "a=1@/60 b=2"},
	{name: "delete column", input: "key,value,delete\na,1,FALSE\nb,2,TRUE\nc,3,\n", want: "a=1 -b c=3"},
	{name: "delete all", input: "key\na\nb\n", options: Options{Delete: true}, want: "-a -b"},
	{name: "whole record", input: "id,delete\n1,<x>\n", options: Options{KeyField: "id"}, want: `1={"id":"1","delete":"<x>"}`},
	{name: "named value", input: `{"id":1,"n":2,"m":3}`, options: Options{KeyField: "id", ValueField: "m"}, want: "1=3"},
}

func TestReadsRowsAsPeopleSaveThem(t *testing.T) {
	for _, c := range accepted {
		rows, err := Read(strings.NewReader(c.input), c.options)
		if got := describe(rows); err != nil || got != c.want {
			t.Errorf("%s: got %q, %v; want %q", c.name, got, err, c.want)
		}
	}
}

var refused = map[string]string{
	"id,name\n1,x\n":                       `no column "key"`,
	"key,value,city\na,1,x\n":              `line 2: "city" is none of`,
	"title\nkey,value\na,1\nb,1,5\n":       `line 4: cell 3, "5", has no heading`,
	"key,value\na,1\nb\n":                  "line 3: the row has 1 of",
	"key,value\na,1\nkey,value\n":          "line 3: the heading is repeated",
	"key,value\n,1\n":                      "line 2: \"key\" is missing or empty",
	"key,value\na,\"open\nb,2\n":           "line 2: extraneous or missing",
	"key,value\ncaf\xe9,1\n":               "line 2 is not UTF-8",
	"key,value,window\na,1,2027-01-05\n":   "line 2: the window is",
	"key,value,delete\na,1,maybe\n":        "line 2: delete is",
	`{"key":"a"}`:                          "line 1: the row has no value",
	`{"key":"a","value":null}`:             "line 1: the row has no value",
	`{"key":"a","key":"b","value":""}`:     "line 1: the key is given twice",
	`{"key":"a","value":""}` + "\n{\"ke":   "line 2: the JSON ends too early",
	`[{"key":"a","value":""}`:              "line 1: the JSON ends too early",
	`[{"key":"a","value":""}]` + "\n[{}]":  "line 2: unexpected text",
	`{"key":"a","value":""}` + "\n\n[1,2]": "line 3: each row must be a JSON object",
}

func TestRefusesWhatItWouldHaveToGuess(t *testing.T) {
	for input, want := range refused {
		rows, err := Read(strings.NewReader(input), Options{})
		if rows != nil || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %q, %v; want an error with %q", input, describe(rows), err, want)
		}
	}
}

func FuzzEveryRowHasAKey(f *testing.F) {
	for _, c := range accepted {
		f.Add([]byte(c.input), c.options.KeyField)
	}
	for input := range refused {
		f.Add([]byte(input), "")
	}
	f.Fuzz(func(t *testing.T, input []byte, keyField string) {
		rows, _ := Read(bytes.NewReader(input), Options{KeyField: keyField})
		for _, row := range rows {
			if len(row.Key) == 0 || row.Delete && row.Value != nil {
				t.Fatalf("read %+v", row)
			}
		}
	})
}

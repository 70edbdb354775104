package columns

import (
	"strings"
	"testing"
)

func TestTypesWidenToHoldBoth(t *testing.T) {
	for _, c := range [][3]string{
		{"INT64 NOT NULL", "INT64", "INT64"},
		{"INT32/NULL", "LIST<DOUBLE NOT NULL> NOT NULL", "LIST<DOUBLE NOT NULL>"},
		{"LIST<INT32/NULL>", "LIST<INT64/TIMESTAMP(MICROS,+01:00)>", "LIST<INT64/TIMESTAMP(MICROS,+01:00)>"},
		{"FIXED(4)/DECIMAL(9,2)", "INT32/DECIMAL(9,2)", "FIXED(4)/DECIMAL(9,2)"},
		{`STRUCT<"a, ""b>" INT32 NOT NULL>`, `STRUCT<"c" FLOAT, "a, ""b>" INT32>`, `STRUCT<"a, ""b>" INT32, "c" FLOAT>`},
		{"MAP<INT32 NOT NULL, LIST(3)<FLOAT>>", "MAP<INT32 NOT NULL, LIST<FLOAT>>", "MAP<INT32 NOT NULL, LIST<FLOAT>>"},
		{`BYTE_ARRAY/GEOMETRY("a\")<") NOT NULL`, `BYTE_ARRAY/GEOMETRY("a\")<")`, `BYTE_ARRAY/GEOMETRY("a\")<")`},
		{"INT32", "INT64", "INT64"},
		{"INT64", "INT32/INT8", "INT64"},
		{"INT32/UINT8", "INT32/INT8", "INT32/INT16"},
		{"INT32", "INT32/UINT32", "INT64"},
		{"INT32/UINT16", "INT64/UINT64", "INT64/UINT64"},
		{"FIXED(2)/FLOAT16", "FLOAT", "FLOAT"},
		{"LIST<FLOAT>", "LIST<DOUBLE>", "LIST<DOUBLE>"},
		{"INT32/DECIMAL(9,2)", "FIXED(6)/DECIMAL(12,2)", "INT64/DECIMAL(12,2)"},
		{"INT64/DECIMAL(18,2)", "BYTE_ARRAY/DECIMAL(38,2)", "FIXED(16)/DECIMAL(38,2)"},
		{"INT64/TIMESTAMP(MICROS,UTC)", "INT64/TIMESTAMP(NANOS,Asia/Tokyo)", "INT64/TIMESTAMP(MICROS,UTC)"},
		{`STRUCT<"a" INT32>`, `STRUCT<"a" INT32, "b" INT32 NOT NULL>`, `STRUCT<"a" INT32, "b" INT32>`},
		{`STRUCT/LIST<"array" INT32 REPEATED>`, "LIST<INT32>", "LIST<INT32>"},
		{"INT32 REPEATED", `STRUCT/LIST<"b" INT32 REPEATED> NOT NULL`, "LIST<INT32 NOT NULL> NOT NULL"},
		{"INT64", "INT64/UINT64"},
		{"INT64", "DOUBLE"},
		{"INT64", "INT64/DURATION(s)"},
		{"INT64/TIMESTAMP(MICROS,UTC)", "INT64/TIMESTAMP(MICROS)"},
		{"INT32", "INT32 REPEATED"},
		{"INT32/DECIMAL(9,2)", "INT32/DECIMAL(9,3)"},
		{"LIST(2)<FLOAT>", "LIST(3)<FLOAT>"},
		{`STRUCT<"a" INT32>`, `STRUCT<"A" INT32>`},
		{"LIST<INT32", "LIST<INT32>"},
	} {
		got, err := admitted(c[0], c[1])
		if (err == nil) != (c[2] != "") || got != c[2] {
			t.Errorf("%s beside %s gave %q and %v, want %q", c[0], c[1], got, err, c[2])
		}
	}
}

func withColumn(text string) (*Schema, error) {
	return Load(optionsOnly((&Options{Keys: Keys{SortBy: []string{"k"}}, Columns: TypeTexts{{"k", "INT64"}, {"v", text}}}).String()))
}

func admitted(table, rows string) (string, error) {
	s, err := withColumn(table)
	if err != nil {
		return "", err
	}
	own, err := withColumn(rows)
	if err == nil {
		s, err = s.Admit(own, Converted)
	}
	if err != nil {
		return "", err
	}
	return s.Column("v").Text(), nil
}

func TestAWriterMayOnlyExtendOptions(t *testing.T) {
	const before = `{"sort_by":["k"],"columns":{"v":"INT64","k":"INT32/DECIMAL(9,2) NOT NULL","n":"INT32/NULL"},"marks":{"v":"days"},"field_ids":{"k":1}}`
	if parsed, err := Parse(before); err != nil || parsed.String() != before {
		t.Fatalf("the options came back as %v: %v", parsed, err)
	}
	for _, c := range []struct {
		from, to string
		allowed  bool
	}{
		{`"v":"INT64"`, `"w":"FLOAT","v":"INT64"`, true},
		{` NOT NULL`, ``, true},
		{`INT32/NULL"},"marks":{`, `INT64"},"marks":{"n":"months",`, true},
		{`"k":1`, `"k":1,"v":2`, true},
		{`"v":"INT64"`, `"V":"FLOAT","v":"INT64"`, false},
		{`"v":"INT64"`, `"w":"FLOAT NOT NULL","v":"INT64"`, false},
		{`"v":"INT64"`, `"v":"INT64 NOT NULL"`, false},
		{`,"n":"INT32/NULL"`, ``, false},
		{`INT32/DECIMAL`, `FIXED(4)/DECIMAL`, false},
		{`["k"]`, `["v"]`, false},
		{`days`, `months`, false},
		{`"marks":{`, `"marks":{"k":"days",`, false},
		{`"k":1`, `"k":1,"v":1`, false},
		{`"k":1`, `"k":2`, false},
		{`"marks"`, `"other":1,"marks"`, false},
	} {
		if after := strings.Replace(before, c.from, c.to, 1); after == before || Extends(before, after) != c.allowed {
			t.Errorf("allowing %s should be %v", after, c.allowed)
		}
	}
}

package predicate

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
)

var parsed = map[string]string{
	`user = 'u3'`:                                 `user = 'u3'`,
	`a=1 or b<>2 and c<=-3.5e+2`:                  `a = 1 OR (b != 2 AND c <= -3.5e+2)`,
	`(a == 1 OR b > 2) AND "my ""x" >= 'it''s'`:   `(a = 1 OR b > 2) AND "my ""x" >= 'it''s'`,
	`not (a in (1, 2) and b is null or c < true)`: `(a NOT IN (1, 2) OR b IS NOT NULL) AND c >= TRUE`,
	`a not between 1 and 2 and "and" is not null`: `(a < 1 OR a > 2) AND "and" IS NOT NULL`,
	`time > timestamp '2026-01-31' and x = X'0A'`: `time > '2026-01-31' AND x = x'0a'`,
	`größe not in ('')`:                           `"größe" NOT IN ('')`,
}

func TestParse(t *testing.T) {
	for text, want := range parsed {
		if p, err := Parse(text); err != nil || Format(p) != want {
			t.Errorf("%s gave %s, %v", text, Format(p), err)
		}
	}
	for text, want := range map[string]string{
		``:                              "ends where it needs a column's name",
		`user = u3`:                     `needs a value, such as 5 or 'text', at "u3"`,
		`user = "u3"`:                   "needs a value",
		`user = 'u3`:                    "not closed",
		`a = null`:                      "IS NULL",
		`a = 1 b = 2`:                   `needs AND, OR or the end at "b = 2"`,
		`a = 1and b = 2`:                "needs a value",
		`a = 1 -- and b = 2`:            "needs AND, OR or the end",
		`1 = 1`:                         "needs a column's name",
		`a in ()`:                       "needs a value",
		`(a = 1`:                        `ends where it needs ")"`,
		`a like 'x%'`:                   "needs a comparison",
		`a = x'0'`:                      "hexadecimal",
		"a = '\xff'":                    "not UTF-8",
		strings.Repeat("(", 100_000):    "nested",
		strings.Repeat(" ", MaxBytes+1): "the limit is",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40s gave %v, want %q", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	for text := range parsed {
		f.Add(text, byte(Exact), "\x01a\x12\x00\x01\x80\x02\x81\x05")
	}
	f.Fuzz(func(t *testing.T, text string, kind byte, record string) {
		p, err := Parse(text)
		if err != nil {
			return
		}
		c, err := Bind(p, func(string) (Column, error) {
			return Column{Type: Type{Kind(kind%8 + 1), kind / 32}, IsWindow: kind&8 != 0, IsPartition: kind&16 != 0, KeyLayout: "tbiufw"[kind%6:]}, nil
		})
		if err != nil {
			return
		}
		if again, err := Parse(Format(p)); err != nil || !proto.Equal(p, again) {
			t.Fatalf("%q is written as %q, which gives %v, %v", text, Format(p), again, err)
		}
		file := &File{Cell{Partition: record}, record, record, record}
		if MayMatch(c, file) && !MayShow(c, file, true) {
			t.Fatal("a file that may match is not shown")
		}
	})
}

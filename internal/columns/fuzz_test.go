package columns

import (
	"encoding/binary"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
)

// Whatever parses must come back from its own text, and have an Arrow type.
func FuzzParseColumn(f *testing.F) {
	for _, text := range []string{
		`MAP<BYTE_ARRAY/STRING NOT NULL, LIST(3)<FIXED(4)/DECIMAL(9,2)>>`, `STRUCT/LIST<"a""" INT64/TIMESTAMP(MICROS,UTC) REPEATED>`, `BYTE_ARRAY/GEOMETRY("\")")`,
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		c, err := ParseColumn("v", text)
		if err != nil {
			return
		}
		if again, err := ParseColumn("v", c.Text()); c.olderText == "" && (err != nil || again.Text() != c.Text()) {
			t.Fatalf("%s came back as %v: %v", c.Text(), again, err)
		}
		s := &Schema{Columns: []*Field{c}}
		if _, err := EncodeArrow(s.Arrow(s.Metadata(), nil)); err != nil {
			t.Fatal(err)
		}
	})
}

func sampleMessage(t testing.TB) []byte {
	message, err := EncodeArrow(arrow.NewSchema([]arrow.Field{
		{Name: "k", Type: &arrow.TimestampType{TimeZone: "UTC"}},
		{Name: "v", Type: arrow.MapOf(arrow.BinaryTypes.String, arrow.ListOf(&arrow.Decimal128Type{Precision: 5})), Metadata: arrow.MetadataFrom(map[string]string{fieldIDKey: "4"})},
		{Name: "d", Type: &arrow.DictionaryType{IndexType: arrow.PrimitiveTypes.Int8, ValueType: arrow.BinaryTypes.LargeString}},
	}, new(arrow.MetadataFrom(map[string]string{GeoKey: `{"columns":{"d":{"encoding":"WKB"}}}`}))))
	if err != nil {
		t.Fatal(err)
	}
	return message
}

// A table must load what it has admitted, and take the same rows again with no change.
func FuzzAdmitArrow(f *testing.F) {
	f.Add(sampleMessage(f))
	f.Fuzz(func(t *testing.T, message []byte) {
		rows, err := FromArrowMessage(message)
		if err != nil {
			return
		}
		s, err := (&Schema{Keys: Keys{SortBy: []string{"k"}}}).Admit(rows, Converted)
		if err != nil {
			return
		}
		if s, err = Load(specOf(s.Numbered())); err != nil {
			t.Fatal(err)
		}
		if again, err := s.Admit(rows, Converted); again != s {
			t.Fatalf("it changed the table again: %v", err)
		}
		if _, err := EncodeArrow(s.Arrow(s.Metadata(), nil)); err != nil {
			t.Fatal(err)
		}
	})
}

// Any one word of a message may be a length or an offset. The library would allocate for the first, and follow the second round.
func TestNoWordOfAnArrowSchemaCanEndTheProcess(t *testing.T) {
	t.Parallel()
	refused := 0
	for at := 0; at < len(sampleMessage(t)); at += 4 {
		for _, word := range []int32{1<<31 - 1, 0, -4, -8, -12, -16, -20, -24, -28, -32, -36, -40, -44, -48} {
			message := sampleMessage(t)
			binary.LittleEndian.PutUint32(message[at:], uint32(word))
			if _, err := FromArrowMessage(message); err != nil {
				refused++
			}
		}
	}
	if refused == 0 {
		t.Error("no damage was noticed")
	}
}

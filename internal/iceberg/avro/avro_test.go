package avro

import (
	"bytes"
	"testing"
)

func FuzzDecode(f *testing.F) {
	f.Add((&Container{Header: map[string]string{SchemaKey: `"long"`}, Records: Encoder{}.Long(-5).Long(300), Count: 2}).Encode())
	f.Add([]byte(magic + "\xfe\xff\xff\xff\x0f"))
	f.Fuzz(func(t *testing.T, file []byte) {
		c, err := Decode(file)
		if err != nil || c.Count == 0 {
			return
		}
		delete(c.Header, codecKey)
		if again, err := Decode(c.Encode()); c.Count <= MaxBytes && (err != nil || again.Count != c.Count || !bytes.Equal(again.Records, c.Records)) {
			t.Fatalf("%+v came back as %+v, %v", c, again, err)
		}
	})
}

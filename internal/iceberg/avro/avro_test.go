package avro

import (
	"bytes"
	"testing"
)

func FuzzDecode(f *testing.F) {
	const schema = `{"type":"record","name":"r","fields":[{"name":"a","type":["null","r"]},{"name":"b","type":{"type":"map","values":"long"}}]}`
	f.Add((&Container{Header: map[string]string{SchemaKey: schema}, Records: Encoder{}.Some().None().None().Long(1).Text("k").Long(300).None(), Count: 1}).Encode())
	f.Add([]byte(magic + "\xfe\xff\xff\xff\x0f"))
	f.Fuzz(func(t *testing.T, file []byte) {
		c, err := Decode(file)
		if err != nil || c.Count == 0 {
			return
		}
		_ = c.Each(func(Record) error { return nil }) // It must only end.
		delete(c.Header, codecKey)
		if again, err := Decode(c.Encode()); c.Count <= MaxBytes && (err != nil || again.Count != c.Count || !bytes.Equal(again.Records, c.Records)) {
			t.Fatalf("%+v came back as %+v, %v", c, again, err)
		}
	})
}

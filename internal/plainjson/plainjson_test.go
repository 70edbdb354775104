package plainjson

import (
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func FuzzAListingIsPrintedAsProtojsonPrintsIt(f *testing.F) {
	file := &tampv1.File{Path: "a \"<é>\"\n\x01", Bytes: 1<<64 - 1, MinKey: []byte{0xff}, Digest: new(uint64), Checksum: new(uint32(7))}
	seed, _ := proto.Marshal(&tampv1.Listing{ChangesOnly: true, Runs: []*tampv1.Run{{Partition: "p", Window: -1, Files: []*tampv1.File{file, {}}}}})
	f.Add(seed)
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		listing := &tampv1.Listing{}
		if proto.Unmarshal(encoded, listing) != nil {
			return
		}
		want, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(listing)
		if err == nil {
			err = (*jsontext.Value)(&want).Compact()
		}
		if got, ok := Append(nil, listing.ProtoReflect()); err != nil || ok && string(got) != string(want) {
			t.Errorf("got %s, want %s: %v", got, want, err)
		}
	})
}

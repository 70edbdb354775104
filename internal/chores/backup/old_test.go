package backup

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/wire"
)

var someID = ID{Cluster: 0xabc, Number: 1_767_366_245_678}

func headerOf(shard uint32) *wire.BackupHeader {
	return &wire.BackupHeader{Cluster: someID.Cluster, Number: someID.Number, Shard: shard, Shards: 2}
}

func somePart(t testing.TB) []byte {
	var content, b bytes.Buffer
	_, headerErr := protodelim.MarshalTo(&content, headerOf(0))
	_, stateErr := catalog.New(0, 1, nil).Storage().Freeze().WriteTo(&content)
	if err := errors.Join(headerErr, stateErr, logstore.WriteFramed(&b, partMagic, &content)); err != nil {
		t.Fatal(err)
	}
	return b.Bytes()
}

func TestADamagedCutOrMisplacedPartIsRefused(t *testing.T) {
	t.Parallel()
	whole, header := somePart(t), headerOf(0)
	if _, err := decodePart(bytes.NewReader(whole), header, catalog.Load); err != nil {
		t.Fatal(err)
	}
	if _, err := decodePart(bytes.NewReader(whole), headerOf(1), catalog.Load); err == nil {
		t.Error("one shard's part passed for another's")
	}
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1
		for _, bad := range [][]byte{flipped, whole[:i]} {
			if _, err := decodePart(bytes.NewReader(bad), header, catalog.Load); err == nil {
				t.Errorf("damage at byte %d passed", i)
			}
		}
	}
}

func FuzzDecodePart(f *testing.F) {
	f.Add(somePart(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := decodePart(bytes.NewReader(data), headerOf(0), catalog.Load); err == nil && c == nil {
			t.Error("no catalog and no error")
		}
	})
}

func FuzzParseID(f *testing.F) {
	for _, text := range []string{"0000000000000abc-20260102T150405.678Z", "abc-20260102T150405.678Z", "../x", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		id, err := ParseID(text)
		if err == nil && id.String() != text || text == someID.String() && id != someID {
			t.Errorf("%q parsed as %v, %v", text, id, err)
		}
	})
}

package compat

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The script leaves every kind of record, so a stored field that the digest leaves out fails here.
func TestTheDigestCoversEveryByteOfASnapshot(t *testing.T) {
	bytesOf := func(c *catalog.Reader) []byte {
		var b bytes.Buffer
		_, err := c.Freeze().WriteTo(&b)
		must(t, err)
		return b.Bytes()
	}
	store := &tampv1.Store{Endpoint: "https://s3.invalid", Bucket: "tamp"}
	for shard := range shards {
		s := &script{t: t, Catalog: catalog.New(shard, 0xa1, &tampv1.Settings{LeaseMs: leaseMs, MaxPinMs: leaseMs, NoProgressMs: leaseMs, DeleteDelayMs: 1000, Store: store})}
		s.run("a", 0xa2, wallMs)
		sound, digest, compared := bytesOf(s.Reader()), s.Storage().Digest(), 0
		// The shards differ in few records, so each takes every other byte.
		for i := int(shard); i < len(sound); i += int(shards) {
			if bytes.HasPrefix(sound[i:], make([]byte, 32)) {
				continue // Most of a page of verdicts is unused.
			}
			flipped := slices.Clone(sound)
			flipped[i] ^= 1
			c, err := catalog.Load(bytes.NewReader(flipped))
			if err != nil {
				continue
			}
			if compared++; c.Storage().Digest() == digest && !bytes.Equal(bytesOf(c.Reader()), sound) {
				t.Errorf("shard %d: byte %d, after %q, is not covered", shard, i, sound[max(0, i-30):i])
			}
		}
		if compared < 1000 {
			t.Errorf("shard %d: only %d damaged snapshots of %d could be loaded", shard, compared, len(sound))
		}
	}
}

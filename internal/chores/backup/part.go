package backup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A part is framed as a node's own files are, with a version and a checksum for each block.
const partMagic = "TAMPBACK"

// A part is one shard of one backup.
type part struct {
	header *wire.BackupHeader
	state  io.WriterTo
}

func headerOf(id ID, shard, shards uint32) *wire.BackupHeader {
	return &wire.BackupHeader{Cluster: id.Cluster, Number: id.Number, Shard: shard, Shards: shards}
}

func (v *Vault) partPath(h *wire.BackupHeader) string {
	return v.path(ID{h.Cluster, h.Number}, partName(h.Shard, h.Shards))
}

func (p part) WriteTo(w io.Writer) (int64, error) {
	n, err := protodelim.MarshalTo(w, p.header)
	if err != nil {
		return int64(n), err
	}
	rest, err := p.state.WriteTo(w)
	return int64(n) + rest, err
}

type byteCount int64

func (n *byteCount) Write(p []byte) (int, error) {
	*n += byteCount(len(p))
	return len(p), nil
}

// save encodes the part twice, first for its size. That needs neither a disk nor room for a whole copy.
func (v *Vault) save(ctx context.Context, p part) (int64, error) {
	var size byteCount
	if err := logstore.WriteFramed(&size, partMagic, p); err != nil {
		return 0, err
	}
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(logstore.WriteFramed(w, partMagic, p)) }()
	if err := v.store.PutStream(ctx, v.partPath(p.header), r, int64(size)); err != nil {
		return 0, err
	}
	return int64(size), v.mark(ctx, ID{p.header.Cluster, p.header.Number}, receiptName(p.header.Shard, int64(size)))
}

func decodePart(from io.Reader, want *wire.BackupHeader, load func(io.Reader) (*catalog.Catalog, error)) (c *catalog.Catalog, err error) {
	err = logstore.ReadFramed(from, partMagic, func(content io.Reader) error {
		r, header := bufio.NewReader(content), &wire.BackupHeader{}
		if err := protodelim.UnmarshalFrom(r, header); err != nil || !proto.Equal(header, want) {
			return cmp.Or(err, errors.New("it belongs to another backup or shard"))
		}
		c, err = load(r)
		return err
	})
	return c, err
}

// Load reads and verifies one shard of a complete backup.
func (v *Vault) Load(ctx context.Context, in Info, shard uint32) (*catalog.Catalog, error) {
	return v.loadWith(ctx, in, shard, legacy.Load)
}

func (v *Vault) loadWith(ctx context.Context, in Info, shard uint32, load func(io.Reader) (*catalog.Catalog, error)) (*catalog.Catalog, error) {
	header := headerOf(in.ID, shard, in.Shards)
	r, err := v.store.Get(ctx, v.partPath(header), 0, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	c, err := decodePart(r, header, load)
	if err != nil {
		return nil, fmt.Errorf("cannot use %s: %w", v.partPath(header), err)
	}
	return c, nil
}

// Seed returns what gives each shard of a new cluster its first state: nil, unless it is restored.
func Seed(ctx context.Context, genesis *tampv1.Genesis) func(shard uint32) (io.WriterTo, error) {
	return func(shard uint32) (io.WriterTo, error) {
		if genesis.GetRestoredFrom() == "" {
			return nil, nil
		}
		id, err := ParseID(genesis.GetRestoredFrom())
		if err != nil {
			return nil, err
		}
		v, err := Open(genesis.GetSettings())
		if err != nil {
			return nil, err
		}
		defer v.Close()
		return v.restore(ctx, id, genesis, shard)
	}
}

func (v *Vault) restore(ctx context.Context, id ID, genesis *tampv1.Genesis, shard uint32) (io.WriterTo, error) {
	in, err := v.FindComplete(ctx, id)
	switch {
	case err != nil:
		return nil, err
	case in.Shards != genesis.GetShards():
		return nil, fmt.Errorf("the backup has %d shards, so the new cluster cannot have %d", in.Shards, genesis.GetShards())
	case id.Cluster == genesis.GetClusterId():
		return nil, errors.New("a restored cluster needs a new id")
	}
	c, err := v.Load(ctx, in, shard)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(v.EncryptAs(c.Settings()), c.Restore(genesis)); err != nil {
		return nil, err
	}
	return c.Freeze(), v.claim(ctx, id, restoredName(genesis.GetClusterId()))
}

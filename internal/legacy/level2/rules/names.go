package rules

import (
	"strconv"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level2/runstore"
	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
)

// Objects are named ROOT/INCARNATION/TABLE/COUNTER-NAME. Each lease has its own prefix, up to the
// dash, so no attempt can overwrite another's file and every object leads back to its token.

// A Folder is what a table's paths are made from.
type Folder struct {
	Root  string
	Table wire.TableID
}

// AppendIncarnationFolder appends the start of every path of an incarnation.
func AppendIncarnationFolder(b []byte, root string, incarnation uint32) []byte {
	b = append(append(b, root...), '/')
	for shift := 28; shift >= 0; shift -= 4 {
		b = append(b, "0123456789abcdef"[incarnation>>shift&0xf])
	}
	return append(b, '/')
}

// AppendFolder appends the start of the table's paths in an incarnation.
func (f Folder) AppendFolder(b []byte, incarnation uint32) []byte {
	return append(strconv.AppendUint(AppendIncarnationFolder(b, f.Root, incarnation), uint64(f.Table), 10), '/')
}

// Path returns the path of a file that was written under a token.
func (f Folder) Path(o runstore.Origin, name string) string {
	return string(append(f.AppendPrefix(make([]byte, 0, 128), o), name...))
}

// AppendPrefix appends the start of a token's paths.
func (f Folder) AppendPrefix(b []byte, o runstore.Origin) []byte {
	if o.Counter == 0 {
		return b // Tamp did not name it.
	}
	return append(strconv.AppendUint(f.AppendFolder(b, o.Incarnation), o.Counter, 10), '-')
}

// FirstIncarnation returns the incarnation with which a shard starts in a cluster.
func FirstIncarnation(genesis *tampv1.Genesis, shard uint32) uint32 {
	if genesis.GetIncarnationPerShard() {
		return genesis.GetIncarnation() + shard
	}
	return genesis.GetIncarnation()
}

// ShardOfTableID returns the shard that issued a table id.
func ShardOfTableID(id wire.TableID) uint32 { return uint32(id & (MaxShards - 1)) }

// NewTableID returns the id of the table that is a shard's nth, from 1.
func NewTableID(shard uint32, n uint64) wire.TableID {
	return wire.TableID(n<<shardBits | uint64(shard))
}

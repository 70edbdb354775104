package level0

import (
	"strconv"
)

// Objects are named ROOT/INCARNATION/TABLE/COUNTER-NAME. Each lease has its own prefix, up to the
// dash, so no attempt can overwrite another's file and every object leads back to its token.

// A folder is what a table's paths are made from.
type folder struct {
	root  string
	table uint64
}

func appendIncarnationFolder(b []byte, root string, incarnation uint32) []byte {
	b = append(append(b, root...), '/')
	for shift := 28; shift >= 0; shift -= 4 {
		b = append(b, "0123456789abcdef"[incarnation>>shift&0xf])
	}
	return append(b, '/')
}

func (f folder) appendFolder(b []byte, incarnation uint32) []byte {
	return append(strconv.AppendUint(appendIncarnationFolder(b, f.root, incarnation), f.table, 10), '/')
}

func (f folder) path(o origin, name string) string {
	return string(append(f.appendPrefix(make([]byte, 0, 128), o), name...))
}

func (f folder) appendPrefix(b []byte, o origin) []byte {
	if o.counter == 0 {
		return b // Tamp did not name it.
	}
	return append(strconv.AppendUint(f.appendFolder(b, o.incarnation), o.counter, 10), '-')
}

// ShardOfTableID returns the shard that issued a table id.
func ShardOfTableID(id uint64) uint32 { return uint32(id & (MaxShards - 1)) }

func (c *Catalog) tableID(number uint64) uint64 { return number<<shardBits | uint64(c.shard) }

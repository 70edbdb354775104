package catalog

import (
	"strconv"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Objects are named ROOT/INCARNATION/TABLE/COUNTER-NAME. Each lease has its own prefix, up to the
// dash, so no attempt can overwrite another's file and every object leads back to its token.

// A folder is what a table's paths are made from.
type folder struct {
	root  string
	table TableID
}

func appendIncarnationFolder(b []byte, root string, incarnation uint32) []byte {
	b = append(append(b, root...), '/')
	for shift := 28; shift >= 0; shift -= 4 {
		b = append(b, "0123456789abcdef"[incarnation>>shift&0xf])
	}
	return append(b, '/')
}

func (f folder) appendFolder(b []byte, incarnation uint32) []byte {
	return append(strconv.AppendUint(appendIncarnationFolder(b, f.root, incarnation), uint64(f.table), 10), '/')
}

func (f folder) path(o Origin, name string) string {
	return string(append(f.appendPrefix(make([]byte, 0, 128), o), name...))
}

func (f folder) appendPrefix(b []byte, o Origin) []byte {
	if o.Counter == 0 {
		return b // Tamp did not name it.
	}
	return append(strconv.AppendUint(f.appendFolder(b, o.Incarnation), o.Counter, 10), '-')
}

// FirstIncarnation returns the incarnation with which a shard starts in a cluster.
func FirstIncarnation(genesis *tampv1.Genesis, shard uint32) uint32 {
	if genesis.GetIncarnationPerShard() {
		return genesis.GetIncarnation() + shard
	}
	return genesis.GetIncarnation()
}

// Prefix returns the start of every path that a lease may write.
func Prefix(root string, table TableID, token *tampv1.Token) string {
	return folder{root, table}.path(Origin{Incarnation: token.GetIncarnation(), Counter: token.GetCounter()}, "")
}

// Folder returns the start of every path of the current incarnation. Other shards may have the same one.
func (c *Catalog) Folder() string {
	return string(appendIncarnationFolder(nil, c.settings.GetRoot(), c.Incarnation()))
}

// TableFolder returns the start of a table's paths in the current incarnation.
func (c *Catalog) TableFolder(table TableID) string {
	return string(folder{c.settings.GetRoot(), table}.appendFolder(nil, c.Incarnation()))
}

// An ObjectName is the parts of a path that Tamp issued.
type ObjectName struct {
	Incarnation uint32
	Table       TableID
	Counter     uint64
	Name        string
}

// ParsePath splits a path. It reports false unless Tamp could have issued exactly this path.
func ParsePath(root, path string) (ObjectName, bool) {
	incarnation, rest, _ := strings.Cut(strings.TrimPrefix(path, root+"/"), "/")
	table, rest, _ := strings.Cut(rest, "/")
	counter, name, _ := strings.Cut(rest, "-")
	// A part that does not parse does not format back to the same path.
	inc, _ := strconv.ParseUint(incarnation, 16, 32)
	n := ObjectName{Incarnation: uint32(inc), Name: name}
	id, _ := strconv.ParseUint(table, 10, 64)
	n.Table = TableID(id)
	n.Counter, _ = strconv.ParseUint(counter, 10, 64)
	return n, n.Counter != 0 && validName(name) && folder{root, n.Table}.path(Origin{Incarnation: n.Incarnation, Counter: n.Counter}, name) == path
}

// ShardOfTableID returns the shard that issued a table id.
func ShardOfTableID(id TableID) uint32 { return uint32(id & (MaxShards - 1)) }

func (c *Catalog) tableID(number uint64) TableID { return TableID(number<<shardBits | uint64(c.shard)) }

// inNames has the bytes that a file's name may have. Comparing ranges instead would mispredict on most random names.
var inNames = func() (allowed [256]bool) {
	for _, b := range "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-" {
		allowed[b] = true
	}
	return allowed
}()

func validName(name string) bool {
	for i := range len(name) {
		if !inNames[name[i]] {
			return false
		}
	}
	return name != "" && len(name) <= maxFileNameBytes
}

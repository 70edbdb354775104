package rules

import (
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Objects are named ROOT/INCARNATION/TABLE/[LANE]COUNTER-NAME. Each lease has its own prefix, up to the
// dash, so no attempt can overwrite another's file and every object leads back to its token.
//
// The lane is a letter that follows from the counter. A store limits requests by ranges of keys, and cannot divide
// the load of keys that only rise, so lanes make a table's keys rise in many places. Clients that make their own
// prefixes may leave the lane out. Paths are rebuilt from their counters, so none of this may change.
const (
	lanes = "abcdefghijklmnopqrstuvwxyz"
	// The catalog keeps only a file's name, which starts with this if its path has a lane.
	laneMark = "/"
)

// AfterEveryName sorts after the last part of every path that Tamp issues.
const AfterEveryName = "{"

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

// Path returns the path of a file that was written under a token. The name is as the catalog keeps it.
func (f Folder) Path(o runstore.Origin, name string) string {
	return string(f.AppendPath(make([]byte, 0, 128), o, name))
}

// AppendPath appends what Path returns.
func (f Folder) AppendPath(b []byte, o runstore.Origin, name string) []byte {
	if o.Counter == 0 {
		return append(b, name...) // Tamp did not name it.
	}
	name, inLane := strings.CutPrefix(name, laneMark)
	return append(appendCounter(f.AppendFolder(b, o.Incarnation), o.Counter, inLane), name...)
}

// MarkOf returns what the catalog's name for a file starts with, and so do all that were committed with it.
func MarkOf(name string) string { return name[:len(name)-len(strings.TrimPrefix(name, laneMark))] }

func appendCounter(b []byte, counter uint64, inLane bool) []byte {
	if inLane {
		b = append(b, lanes[counter%uint64(len(lanes))])
	}
	return append(strconv.AppendUint(b, counter, 10), '-')
}

// FirstIncarnation returns the incarnation with which a shard starts in a cluster.
func FirstIncarnation(genesis *tampv1.Genesis, shard uint32) uint32 {
	if genesis.GetIncarnationPerShard() {
		return genesis.GetIncarnation() + shard
	}
	return genesis.GetIncarnation()
}

// Prefix returns the start of every path that a lease may write.
func Prefix(root string, table wire.TableID, token *tampv1.Token) string {
	return Folder{root, table}.Path(runstore.Origin{Incarnation: token.GetIncarnation(), Counter: token.GetCounter()}, laneMark)
}

// PrefixIn is Prefix for one who has the table's folder, up to its last slash.
func PrefixIn(folder string, counter uint64) string {
	return folder + string(appendCounter(make([]byte, 0, 24), counter, true))
}

// An ObjectName is the parts of a path that Tamp issued.
type ObjectName struct {
	Incarnation uint32
	Table       wire.TableID
	Counter     uint64
	Name        string // As the catalog keeps it.
}

// ParsePath splits a path. It reports false unless Tamp could have issued exactly this path.
func ParsePath(root, path string) (ObjectName, bool) {
	incarnation, rest, _ := strings.Cut(strings.TrimPrefix(path, root+"/"), "/")
	table, rest, _ := strings.Cut(rest, "/")
	counter, name, _ := strings.Cut(rest, "-")
	// A part that does not parse does not format back to the same path.
	inc, _ := strconv.ParseUint(incarnation, 16, 32)
	n := ObjectName{Incarnation: uint32(inc), Name: name}
	if digits := strings.TrimLeft(counter, lanes); digits != counter {
		counter, n.Name = digits, laneMark+name
	}
	id, _ := strconv.ParseUint(table, 10, 64)
	n.Table = wire.TableID(id)
	n.Counter, _ = strconv.ParseUint(counter, 10, 64)
	return n, n.Counter != 0 && (validName(name) || validPackedName(name)) && Folder{root, n.Table}.Path(runstore.Origin{Incarnation: n.Incarnation, Counter: n.Counter}, n.Name) == path
}

// ShardOfTableID returns the shard that issued a table id.
func ShardOfTableID(id wire.TableID) uint32 { return uint32(id & (MaxShards - 1)) }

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

// ShardOf returns the shard that holds a table.
func ShardOf(table string, shards uint32) uint32 {
	return uint32(xxhash.Sum64String(table) % uint64(shards))
}

// NewTableID returns the id of the table that is a shard's nth, from 1.
func NewTableID(shard uint32, n uint64) wire.TableID {
	return wire.TableID(n<<shardBits | uint64(shard))
}

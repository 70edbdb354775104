package rules

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An edition's objects are named ROOT/iceberg/INCARNATION/NUMBER/TABLE/NAME. The number is the time at which it ends,
// so a listing has all that may be deleted before all that may not.

// EditionsFolder is the folder of the root that has them all.
const EditionsFolder = "iceberg"

const (
	minKeepMs, maxKeepMs = 1000, 7 * 24 * 3600 * 1000
	maxTags              = 100
	maxCreationBytes     = 64 << 10
)

// CreationPrefix starts the TableSpec.restoring of a table that an Iceberg engine's commit is creating. Until that commit
// has added its rows, the table is closed in the same way as one that a restore is filling.
const CreationPrefix = "iceberg-creation-"

// IsCreation reports whether a table's restoring producer is an engine's commit, and no restore.
func IsCreation(producer string) bool {
	return strings.HasPrefix(producer, CreationPrefix) && !strings.ContainsFunc(producer, unicode.IsSpace)
}

// An EditionName is the parts of an edition's folder.
type EditionName struct {
	Incarnation uint32
	Number      uint64
	Table       wire.TableID
}

// EditionsPrefix returns the start of the paths of an incarnation's editions.
func EditionsPrefix(root string, incarnation uint32) string {
	return string(AppendIncarnationFolder(nil, root+"/"+EditionsFolder, incarnation))
}

// Folder returns the start of the edition's paths.
func (n EditionName) Folder(root string) string {
	return fmt.Sprintf("%s%013d/%d/", EditionsPrefix(root, n.Incarnation), n.Number, n.Table)
}

// ParseEditionPath reports false unless a path is in a folder that an edition could have had.
func ParseEditionPath(root, path string) (EditionName, bool) {
	parts := strings.SplitN(strings.TrimPrefix(path, root+"/"+EditionsFolder+"/")+"//", "/", 4)
	// A part that does not parse does not format back to the same path.
	incarnation, _ := strconv.ParseUint(parts[0], 16, 32)
	number, _ := strconv.ParseUint(parts[1], 10, 63)
	table, _ := strconv.ParseUint(parts[2], 10, 64)
	n := EditionName{uint32(incarnation), number, wire.TableID(table)}
	return n, strings.HasPrefix(path, n.Folder(root))
}

func checkIceberg(settings interface {
	GetKeepMs() uint64
	GetTags() uint32
},
) error {
	if keepMs := cmp.Or(settings.GetKeepMs(), minKeepMs); keepMs < minKeepMs || keepMs > maxKeepMs {
		return fmt.Errorf("the files of a load would stay for %d ms, and that must be from a second to a week", keepMs)
	}
	if spec, is := settings.(*tampv1.Iceberg); is && spec.GetCreation().SizeVT() > maxCreationBytes {
		return fmt.Errorf("the table's properties have %d bytes, and the limit is %d", spec.GetCreation().SizeVT(), maxCreationBytes)
	}
	return atMost("the number of tags", settings.GetTags(), maxTags)
}

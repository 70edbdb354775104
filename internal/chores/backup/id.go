package backup

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

const timeLayout = "20060102T150405.000Z"

// An ID names a backup among those of all clusters. Cluster is the id of a chain, which a restored cluster goes on with.
type ID struct{ Cluster, Number uint64 }

// IDOf returns the id of a hold's backup.
func IDOf(h *wire.BackupHold) ID { return ID{h.GetCluster(), h.GetId()} }

// Time returns when the backup began, by the store's clock.
func (id ID) Time() time.Time { return time.UnixMilli(int64(id.Number)).UTC() }

func (id ID) String() string {
	return fmt.Sprintf("%016x-%s", id.Cluster, id.Time().Format(timeLayout))
}

// ParseID is the reverse of String.
func ParseID(text string) (ID, error) {
	// A part that does not parse does not format back to the same text.
	hex, when, _ := strings.Cut(text, "-")
	cluster, _ := strconv.ParseUint(hex, 16, 64)
	at, _ := time.Parse(timeLayout, when)
	if id := (ID{cluster, uint64(at.UnixMilli())}); id.String() == text {
		return id, nil
	}
	return ID{}, fmt.Errorf("%q is not a backup's id, such as 0123456789abcdef-20260102T150405.000Z", text)
}

package manifests

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A snapshot's id is its edition's number and then a count, so any process can find its manifest list.
const (
	countBits = 22
	// tagBit is set in the count of a backup's snapshot.
	tagBit = 1 << (countBits - 1)
)

// IsTag reports whether a snapshot is of a backup.
func IsTag(snapshot int64) bool { return snapshot&tagBit != 0 }

// An Edition is one that this process was granted, and so the only one to write in.
type Edition struct {
	*tampv1.Edition
	Table string
	// Asked is when the request for it was sent.
	Asked              time.Time
	snapshots, objects atomic.Int64
}

func (e *Edition) use() time.Duration { return time.Duration(e.GetUseMs()) * time.Millisecond }

// Serves reports whether a request of some time may be answered from it. It is used for only a quarter of its time, so
// that what is written in it can be shared by later snapshots.
func (e *Edition) Serves(table *tampv1.Table, asked time.Time) bool {
	return e != nil && e.GetTableId() == table.GetId() && e.GetIncarnation() == table.GetIncarnation() &&
		e.GetKeepMs() == table.GetSpec().GetIceberg().GetKeepMs() && asked.Before(e.Asked.Add(e.use()/4)) && e.snapshots.Load() < tagBit/2
}

// Path returns a new one in its folder.
func (e *Edition) Path(suffix string) string {
	return fmt.Sprintf("%s%05d-%s", e.GetFolder(), e.objects.Add(1), suffix)
}

func (e *Edition) nextSnapshot() (int64, error) {
	count := e.snapshots.Add(1)
	if e.GetNumber() >= 1<<(63-countBits) || count >= tagBit {
		return 0, errors.New("the edition has no more ids for snapshots")
	}
	return int64(e.GetNumber())<<countBits | count, nil
}

// sharedUntil returns the last time at which a request may be answered with one of its objects. The times differ, so that
// a table's manifests are not all copied to a later edition at once.
func (e *Edition) sharedUntil() time.Time { return e.Asked.Add(e.use() - rand.N(e.use()/2+1)) }

func listName(snapshot int64) string { return fmt.Sprintf("snap-%d.avro", snapshot) }

func listPath(root string, incarnation uint32, table *tampv1.Table, snapshot int64) string {
	name := rules.EditionName{Incarnation: incarnation, Number: uint64(snapshot) >> countBits, Table: wire.TableID(table.GetId())}
	return name.Folder(root) + listName(snapshot)
}

package migration

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/s3store"
)

// Beside their backups, the second and third releases kept empty objects under the root. These still matter:
//
//	stamps/CLUSTER/SHARD/COUNTER-RANDOM                      the shard was here
//	stamps/CLUSTER/SHARD/origin-INCARNATION-COUNTER-BACKUP   its first incarnation, and the last token that it inherited
//	stamps/CLUSTER/0/watched-BACKUP                          a manifest names this backup's files, even if it is missing
//	stamps/CLUSTER/left-REVISION                             the cluster moved to another store
//	exports/CLUSTER/SHARD/TABLE_ID-HASH                      the hash is of the table's name
//	revocations/CLUSTER/HASH                                 the hash is of the credential's digest
const (
	stampFormat  = "%020d-%016x"
	originFormat = "origin-%08x-%d-%d"
)

type stamp struct{ counter, random uint64 }

// lastStamp is later than any that an earlier release can name, so a copy that runs one finds it foreign, and deletes no more.
var lastStamp = stamp{counter: math.MaxUint64}

func (s stamp) String() string { return fmt.Sprintf(stampFormat, s.counter, s.random) }

func stampFolder(root string, cluster uint64, shard uint32) string {
	return fmt.Sprintf("%s/stamps/%016x/%d/", root, cluster, shard)
}

func exportName(id uint64, table string) string {
	return fmt.Sprintf("%d-%016x", id, xxhash.Sum64String(table))
}

func revocationName(digest []byte) string { return fmt.Sprintf("%016x", xxhash.Sum64(digest)) }

// records are what the store has for one shard, from every cluster that has used the root.
type records struct {
	clusters map[uint64]*traces
	revoked  map[string]bool
	backups  []backup.Old
}

// traces are one cluster's records of the shard.
type traces struct {
	stamps []stamp
	// The counter of its shard 0's latest stamp, which rises while it runs an earlier release.
	pulse uint64
	// It has left its last stamp, so what it needs is now said only in its own chain.
	upgraded  bool
	hasOrigin bool
	lineage   uint32
	inherited uint64
	leftAt    uint64
	watched   []backup.ID
	exports   map[string]bool
}

func (r *records) of(cluster uint64) *traces {
	if r.clusters[cluster] == nil {
		r.clusters[cluster] = &traces{exports: map[string]bool{}}
	}
	return r.clusters[cluster]
}

func (r *records) ids() []uint64 { return slices.Sorted(maps.Keys(r.clusters)) }

// readRecords ignores any object that Tamp did not name.
func readRecords(ctx context.Context, store backup.Store, vault *backup.Vault, root string, shard uint32) (r *records, err error) {
	r = &records{clusters: map[uint64]*traces{}, revoked: map[string]bool{}}
	if r.backups, err = vault.ListOld(ctx); err != nil {
		return nil, err
	}
	for _, b := range r.backups {
		r.of(b.ID.Cluster)
	}
	for _, kind := range []string{"exports", "revocations", "stamps"} {
		folder := root + "/" + kind + "/"
		if err := store.WalkAfter(ctx, folder, "", func(object s3store.Entry) { r.add(kind, strings.TrimPrefix(object.Path, folder), shard) }); err != nil {
			return nil, err
		}
	}
	return r, nil
}

func (r *records) add(kind, path string, shard uint32) {
	var cluster uint64
	hex, rest, _ := strings.Cut(path, "/")
	if !parse(hex, "%016x", &cluster) {
		return
	}
	t := r.of(cluster)
	name, ofShard := strings.CutPrefix(rest, fmt.Sprint(shard, "/"))
	switch {
	case kind == "revocations":
		r.revoked[rest] = true
	case kind == "exports" && ofShard:
		t.exports[name] = true
	case kind == "stamps":
		t.addNote(rest)
		if ofShard {
			t.addOfShard(name)
		}
	}
}

func (t *traces) addNote(name string) {
	var s stamp
	var revision uint64
	text, watched := strings.CutPrefix(name, "0/watched-")
	switch id, err := backup.ParseID(text); {
	case watched && err == nil:
		t.watched = append(t.watched, id)
	case backup.OldMarkOf(name) == "0/"+lastStamp.String():
		t.upgraded = true
	case parse(name, "0/"+stampFormat, &s.counter, &s.random):
		t.pulse = max(t.pulse, s.counter)
	case parse(name, "left-%d", &revision):
		t.leftAt = max(t.leftAt, revision)
	}
}

func (t *traces) addOfShard(name string) {
	var s stamp
	var lineage, inherited, newestBackup uint64
	switch {
	case parse(name, stampFormat, &s.counter, &s.random) && s != lastStamp:
		t.stamps = append(t.stamps, s)
	case parse(name, originFormat, &lineage, &inherited, &newestBackup):
		t.hasOrigin, t.lineage, t.inherited = true, uint32(lineage), max(t.inherited, inherited)
	}
}

// parse reports whether the text is exactly what a format makes of some numbers.
func parse(text, format string, numbers ...*uint64) bool {
	pointers, values := make([]any, len(numbers)), make([]any, len(numbers))
	for i, n := range numbers {
		pointers[i] = n
	}
	_, err := fmt.Sscanf(text, format, pointers...)
	for i, n := range numbers {
		values[i] = *n
	}
	return err == nil && fmt.Sprintf(format, values...) == text
}

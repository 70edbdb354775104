package migration

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/legacy/api"
	old "github.com/quarrystone/tamp/internal/legacy/level2/wire"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// The shard is the only one of cluster a, with the first incarnation 7 and 100 tokens. Its table "t" has the id 64.
const (
	a, b     = "000000000000000a", "000000000000000b"
	noon     = "-20270101T120000.000Z"
	ofA      = "backups/" + a + noon + "/"
	ofB      = "backups/" + b + noon + "/"
	whole    = "shard-0-of-1"
	upgraded = "stamps/" + b + "/0/18446744073709551615-0000000000000000"
	// The origins of a cluster that was restored from this one after 40 tokens, of its parent, and of a stranger.
	drill, parent, stranger = "stamps/" + b + "/0/origin-00000007-40-1", "stamps/" + b + "/0/origin-00000007-0-0", "stamps/" + b + "/0/origin-00000008-0-0"
)

// names is a store whose objects can be listed, and not read.
type names struct {
	backup.Store
	paths []string
}

func (n names) WalkAfter(_ context.Context, prefix, _ string, visit func(s3store.Entry)) error {
	for _, path := range n.paths {
		if strings.HasPrefix("tamp/"+path, prefix) {
			visit(s3store.Entry{Path: "tamp/" + path})
		}
	}
	return nil
}

func (names) Get(context.Context, string, int64, int64) (io.ReadCloser, error) {
	return nil, fs.ErrPermission
}

func readFrom(t *testing.T, paths ...string) (*records, *backup.Vault) {
	store := names{paths: slices.Sorted(slices.Values(paths))}
	vault := backup.NewVault(chores.Machine{}, store, nil)
	r, err := readRecords(t.Context(), store, vault, "tamp", 0)
	if err != nil {
		t.Fatal(err)
	}
	return r, vault
}

func describe(found *wire.OldRecords) string {
	var words []string
	for _, id := range found.GetExportedTables() {
		words = append(words, fmt.Sprint("table ", id, " exported"))
	}
	for _, digest := range found.GetRevokedDigests() {
		words = append(words, fmt.Sprintf("%s revoked", digest))
	}
	for _, h := range found.GetBackups() {
		words = append(words, fmt.Sprintf("%x's %s %v %x", h.Cluster, strings.TrimPrefix(h.State.String(), "BACKUP_STATE_"), h.Uses.GetExported(), h.Uses.GetClones()))
	}
	for _, c := range found.GetClaims() {
		words = append(words, fmt.Sprintf("claim of table %d or %x's through %d", c.Table, c.Cluster, c.Through))
	}
	return strings.Join(words, "; ")
}

func TestWhatOldRecordsBecome(t *testing.T) {
	t.Parallel()
	const complete, expired = wire.BackupState_BACKUP_STATE_COMPLETE, wire.BackupState_BACKUP_STATE_EXPIRED
	id, _ := backup.ParseID(a + noon)
	held := func(cluster uint64, state wire.BackupState) []*wire.BackupHold {
		return []*wire.BackupHold{{Cluster: cluster, Id: id.Number, State: state, OldLayout: true}}
	}
	exportBy := func(cluster, table string) string { return "exports/" + cluster + "/0/" + exportName(64, table) }
	for name, test := range map[string]struct {
		store               []string
		holds               []*wire.BackupHold
		restored, forgetful bool
		want                string
	}{
		"a backup's marks": {
			store: []string{ofA + whole, ofA + "complete", ofA + "exported", ofA + "restored-" + b}, holds: held(0xa, complete), want: "a's COMPLETE true [b]",
		},
		"a backup that the store has lost":        {holds: held(0xa, complete), want: "a's COMPLETE true []"},
		"one that has lost its mark and a part":   {store: []string{ofA + "complete"}, holds: held(0xa, complete), want: "a's COMPLETE true []"},
		"a sibling's export, just after restore":  {store: []string{parent, "stamps/000000000000000c/0/origin-00000007-40-1", exportBy("000000000000000c", "t")}, restored: true, forgetful: true, want: "claim of table 64 or 0's through 100"},
		"an exported one that the store has lost": {store: []string{"stamps/" + a + "/0/watched-" + a + noon}, holds: held(0xa, complete), want: "a's COMPLETE true []"},
		"one that was deleted with no cluster":    {store: []string{ofA + "deleted"}, holds: held(0xa, complete), want: "a's EXPIRED false []"},
		"one that was expiring":                   {store: []string{ofA + whole, ofA + "complete"}, holds: held(0xa, expired)},
		"one that was exported as it expired": {
			store: []string{ofA + whole, ofA + "complete", ofA + "exported"}, holds: held(0xa, expired), want: "a's COMPLETE true []; claim of table 0 or a's through 100",
		},
		"one that an override forgot":   {store: []string{ofA + whole, ofA + "complete"}, want: "a's COMPLETE false []; claim of table 0 or a's through 100"},
		"one that was never finished":   {store: []string{ofA + whole}},
		"a drill's backup":              {store: []string{drill, ofB + whole, ofB + "complete"}, want: "b's COMPLETE false []; claim of table 0 or b's through 40"},
		"a drill's that lacks its part": {store: []string{drill, ofB + "exported"}, want: "b's COMPLETE true []; claim of table 0 or b's through 40"},
		"a drill's export":              {store: []string{drill, exportBy(b, "t")}, want: "claim of table 64 or 0's through 40"},
		"a drill's of another table":    {store: []string{drill, exportBy(b, "other")}},
		"a stranger's":                  {store: []string{stranger, ofB + whole, ofB + "complete", ofB + "exported", exportBy(b, "t")}},
		"an old stranger's":             {store: []string{ofB + "shard-0-of-2", ofB + "shard-1-of-2", ofB + "complete", exportBy(b, "t")}},
		"an unknown cluster's export":   {store: []string{exportBy(b, "t")}, want: "claim of table 64 or 0's through 100"},
		"an unreadable backup of one":   {store: []string{ofB + whole, ofB + "complete"}, want: "b's COMPLETE false []; claim of table 0 or b's through 100"},
		"the parent's backup and its later export": {
			store: []string{parent, "stamps/" + a + "/0/origin-00000007-30-1", ofB + whole, ofB + "complete", ofB + "restored-" + a, exportBy(b, "t")},
			holds: held(0xb, complete), restored: true, want: "b's COMPLETE false []; claim of table 64 or 0's through 30; claim of table 0 or b's through 30",
		},
		"a relative that has its own chain, and a mark": {
			store: []string{drill, upgraded, ofA + whole, ofA + "complete", ofA + "restored-" + b}, holds: held(0xa, complete), want: "a's COMPLETE false [b]",
		},
		"one that took this cluster for gone": {
			store: []string{drill, upgraded, ofA + whole, ofA + "complete"}, holds: held(0xa, complete), want: "a's COMPLETE false [b]; claim of table 0 or a's through 40",
		},
		"a stranger that has its own chain": {store: []string{stranger, upgraded, ofA + whole, ofA + "complete"}, holds: held(0xa, complete), want: "a's COMPLETE false []"},
		"an export that was ended":          {store: []string{exportBy(a, "t")}},
		"an export that was forgotten":      {store: []string{exportBy(a, "t")}, forgetful: true, want: "table 64 exported"},
		"the parent's, just after restore":  {store: []string{parent, exportBy(b, "t")}, restored: true, forgetful: true, want: "table 64 exported"},
		"any cluster's revocation":          {store: []string{stranger, "revocations/" + b + "/" + revocationName([]byte("leaked"))}, want: "leaked revoked"},
		"stray objects":                     {store: []string{"stamps/x", "stamps/" + a + "/0/origin-7", "exports/" + a, "revocations/nobody/" + revocationName([]byte("leaked"))}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := &migrator{genesis: &tampv1.Genesis{ClusterId: 0xa, Shards: 1}, strangers: map[uint64]bool{}}
			if test.restored {
				m.genesis.RestoredFrom = b + noon
			}
			r, vault := readFrom(t, test.store...)
			v := view{
				chainID: 0xa, had: &old.CatalogHeader{Incarnations: []uint32{7}, LastCounter: 100}, forgetful: test.forgetful, holds: test.holds,
				tables: []table{{id: 64, name: "t"}}, digests: [][]byte{[]byte("sound"), []byte("leaked")}, vault: vault,
			}
			relatives, err := m.relatives(t.Context(), v, r)
			for range maxFailedLoads {
				if err != nil {
					relatives, err = m.relatives(t.Context(), v, r)
				}
			}
			if got := describe(m.translate(v, r, relatives)); got != test.want || err != nil {
				t.Errorf("got %q, %v", got, err)
			}
		})
	}
}

func TestWhichStampsPutTheStoreInDoubt(t *testing.T) {
	t.Parallel()
	written, named := &old.Stamp{Counter: 5, Random: 1}, &old.Stamp{Counter: 6, Random: 2}
	tied := &old.Stamps{Incarnation: 7, Written: written, Named: named}
	for name, test := range map[string]struct {
		logged      *old.Stamps
		stored      []stamp
		incarnation uint32
		want        string
	}{
		"its own":                  {logged: tied, stored: []stamp{{4, 9}, {5, 1}, {6, 2}}},
		"after its last stamp":     {logged: tied, stored: []stamp{{5, 1}, lastStamp}},
		"the first release":        {},
		"a copy's, as late":        {logged: tied, stored: []stamp{{5, 1}, {6, 3}}, want: "did not write"},
		"a copy's, beside none":    {stored: []stamp{{1000, 1}}, want: "did not write"},
		"a rollback":               {logged: tied, stored: []stamp{{4, 9}}, want: "lacks"},
		"folders that were copies": {logged: &old.Stamps{Incarnation: 7, Written: written, Trouble: loggedCopy}, stored: []stamp{{5, 1}}, want: "are copies"},
		"an override that waits":   {logged: &old.Stamps{Incarnation: 8, Named: named}, stored: []stamp{{6, 2}}, incarnation: 8, want: "override"},
		"one that has just ended":  {logged: tied, stored: []stamp{{5, 1}}, incarnation: 8, want: "override"},
		"one that was accepted":    {logged: &old.Stamps{Incarnation: 8, Written: written}, stored: []stamp{{5, 1}}, incarnation: 8},
	} {
		paths := []string{"stamps/" + a + "/left-2"} // It came back at revision 3.
		for _, s := range test.stored {
			paths = append(paths, "stamps/"+a+"/0/"+s.String())
		}
		r, _ := readFrom(t, paths...)
		m := &migrator{genesis: &tampv1.Genesis{ClusterId: 0xa, Incarnation: 7}}
		had := &old.CatalogHeader{Incarnations: []uint32{cmp.Or(test.incarnation, 7)}, Stamps: test.logged, Settings: &api.Settings{StoreAccepted: 3}}
		if got := m.doubt(view{State: chainstate.State{}, chainID: 0xa, had: had}, r, nil); !strings.Contains(got, test.want) || (got == "") != (test.want == "") {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func FuzzRecords(f *testing.F) {
	for _, path := range []string{drill, "stamps/" + a + "/0/" + lastStamp.String(), "stamps/" + a + "/0/watched-" + a + noon, "exports/" + a + "/0/64-1"} {
		f.Add(path)
	}
	f.Fuzz(func(t *testing.T, path string) {
		r, _ := readFrom(t, path)
		for id, found := range r.clusters {
			for _, s := range found.stamps {
				if "tamp/"+path != stampFolder("tamp", id, 0)+s.String() {
					t.Errorf("%q passes for the stamp %v", path, s)
				}
			}
		}
	})
}

func TestTheLastStampStandsWithoutItsPlainName(t *testing.T) {
	r, _ := readFrom(t, "stamps/"+a+"/0/"+lastStamp.String()+".0123456789abcdef")
	if found := r.of(0xa); !found.upgraded || len(found.stamps) > 0 {
		t.Errorf("the store shows %+v", found)
	}
}

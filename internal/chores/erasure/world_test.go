package erasure_test

import (
	"bytes"
	"io"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// secret is the value that each test deletes from the table "t".
const secret = "zq8Xv1kLp0Wm7RtY3bNc"

// A world is a cluster with all its chores, in virtual time. The test is its writers, its engines and its operator.
type world struct {
	*testing.T
	*onebox.Cluster
	requests uint64
	// slow has what the holders of open leases will do once the deletion waits for them, or else once it is called erased.
	slow []func()
}

func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) { test(newWorld(t, chores.Machine{})) })
}

func newWorld(t *testing.T, env chores.Env) *world {
	settings := &tampv1.Settings{BackupEveryMs: 20_000, BackupsKept: 1, LeaseMs: 600_000, VerdictMemoryMs: 60_000}
	return &world{T: t, Cluster: onebox.New(t, onebox.Options{Members: 3, Shards: 2, Settings: settings, Env: env})}
}

func (w *world) create(spec *tampv1.TableSpec) onebox.Table {
	t := w.Table(spec.Name)
	spec.Format = "f"
	t.Do(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
	return t
}

func (w *world) put(path string) { w.Store.Edit(func(d onebox.Disk) { d[path] = []byte(secret) }) }

func prefixOf(lease *wire.Outcome) string {
	return rules.Prefix(lease.Root, catalog.TableID(lease.TableId), lease.Lease.Token)
}

func fileWithSecret(path string) *tampv1.Run {
	return &tampv1.Run{Files: []*tampv1.File{{Path: path, Bytes: uint64(len(secret)), Rows: 1, MinKey: []byte(secret), MaxKey: []byte(secret)}}}
}

func (w *world) ingest(t onebox.Table) {
	lease := t.Do(t.BeginIngest())
	w.put(prefixOf(lease) + "f")
	commit := &tampv1.CommitRequest{Token: lease.Lease.Token, Runs: []*tampv1.Run{fileWithSecret(prefixOf(lease) + "f")}}
	t.Do(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(commit)}})
}

func release(lease *wire.Outcome) *wire.Command {
	return &wire.Command{Op: &wire.Command_Release{Release: &tampv1.ReleaseRequest{Token: lease.Lease.Token}}}
}

func (w *world) importFile(path string) {
	t := w.Table("t")
	w.put(path)
	t.Do(&wire.Command{Op: &wire.Command_Import{Import: &tampv1.ImportRequest{Table: "t", Id: t.Info().Id, Runs: []*tampv1.Run{fileWithSecret(path)}}}})
}

func (w *world) alter(req *tampv1.AlterTableRequest) {
	t := w.Table("t")
	req.Table, req.Id, req.Revision = "t", t.Info().Id, t.Info().Revision
	t.Do(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: req}})
}

func (w *world) request(description string) uint64 {
	t := w.Table("t")
	w.requests++
	t.Do(&wire.Command{Op: &wire.Command_DeleteRows{DeleteRows: &wire.DeleteRows{
		Table: t.Info().Id, LastDeletion: t.Info().LastDeletion, Deletion: &tampv1.Deletion{Request: w.requests, Description: description},
		Filter: &tampv1.RowFilter{Keys: []*tampv1.KeyRange{{MinKey: []byte(secret), MaxKey: []byte(secret)}}},
	}}})
	return w.requests
}

// deleteSecret drops the rows, since no worker is there to rewrite them.
func (w *world) deleteSecret() {
	w.request("the key " + secret)
	w.alter(&tampv1.AlterTableRequest{Drop: &tampv1.Cells{}})
}

// deletion describes the last one, as the API does.
func (w *world) deletion() *tampv1.Deletion {
	var all []*tampv1.Deletion
	var source catalog.TableID
	w.Look(w.Table("t").Shard, func(c *catalog.Reader) {
		all, source = c.Deletions(c.Table("t"), time.Now().UnixMilli()), catalog.TableID(c.Remains(c.Table("t").ID(), 0).Source)
	})
	if source != 0 {
		w.Look(rules.ShardOfTableID(source), func(c *catalog.Reader) {
			catalog.AlsoKeptBy(all, c.Remains(source, 0))
			catalog.AwaitPurgeOf(all, c.Remains(source, 0))
		})
	}
	return all[len(all)-1]
}

func (w *world) isErased() bool {
	return w.deletion().State == tampv1.DeletionState_DELETION_STATE_ERASED
}

var quoted = regexp.MustCompile(`"[^"]*"`)

// obey does what a deletion tells its operator to do, and nothing else.
func (w *world) obey(keptBy string) {
	t := w.Table("t")
	switch {
	case strings.Contains(keptBy, "delete it") || strings.Contains(keptBy, "delete the originals") || strings.Contains(keptBy, "delete the copy"):
		path, _ := strconv.Unquote(quoted.FindString(keptBy))
		w.Store.Edit(func(d onebox.Disk) { delete(d, path) })
		_ = w.Store.AbortMultipart(w.Context(), onebox.UploadOf(path))
	case strings.Contains(keptBy, "--remove-uploads"):
		for shard := range w.Genesis.Shards {
			asked := w.Try(w.Context(), shard, &wire.Command{Op: &wire.Command_Earlier{Earlier: &wire.EarlierStep{Kind: wire.EarlierStep_KIND_ASK}}})
			step := &wire.EarlierStep{Kind: wire.EarlierStep_KIND_REMOVE, Pass: asked.GetEarlier().GetAsked() + 1}
			w.Look(shard, func(c *catalog.Reader) { step.FirstCounter = c.Chain().FirstSwept() })
			w.Try(w.Context(), shard, &wire.Command{Op: &wire.Command_Earlier{Earlier: step}})
		}
		time.Sleep(5 * time.Second)
	case strings.Contains(keptBy, "tamp unneeded"):
		var through uint64
		w.Look(t.Shard, func(c *catalog.Reader) { through = c.Table("t").Image().UnneededLog().Last() })
		t.Do(&wire.Command{Op: &wire.Command_ReleaseUnneeded{ReleaseUnneeded: &tampv1.ReleaseUnneededRequest{Id: t.Info().Id, Through: through}}})
	case strings.Contains(keptBy, "tamp backup list"):
		var holds []*wire.BackupHold
		w.Look(catalog.BackupShard, func(c *catalog.Reader) { holds = catalog.Register(c.Backups()) })
		for _, h := range holds {
			_, _ = backup.Log(w.Context(), w, backup.Delete(backup.IDOf(h), &tampv1.DeleteBackupRequest{})) // It may have expired since.
		}
	case strings.Contains(keptBy, "lease"):
		w.finishSlowWriters()
	}
}

func (w *world) finishSlowWriters() {
	for _, finish := range w.slow {
		finish()
	}
	w.slow = nil
}

// wantErased fails unless the deletion comes to be called erased, and the secret is then nowhere in the store.
func (w *world) wantErased() {
	w.Helper()
	for began := time.Now(); !w.isErased(); time.Sleep(time.Second) {
		if w.obey(w.deletion().KeptBy); time.Since(began) > 20*time.Minute {
			w.Fatalf("the deletion is never erased: %v", w.deletion())
		}
	}
	w.finishSlowWriters()
	for path, data := range w.Store.Copy() {
		if strings.Contains(path, secret) || hasSecret(data) {
			w.Errorf("the deletion is erased, and %s has its value", path)
		}
	}
	if uploads, _ := w.Store.ListMultiparts(w.Context(), ""); len(uploads) > 0 {
		w.Errorf("the deletion is erased, and these uploads have its value: %v", uploads)
	}
}

// hasSecret also looks in each zstd frame.
func hasSecret(data []byte) bool {
	const frameMagic = "\x28\xb5\x2f\xfd"
	has := bytes.Contains(data, []byte(secret))
	for _, rest, found := bytes.Cut(data, []byte(frameMagic)); found && !has; _, rest, found = bytes.Cut(rest, []byte(frameMagic)) {
		frame, _ := zstd.NewReader(io.MultiReader(strings.NewReader(frameMagic), bytes.NewReader(rest)), zstd.WithDecoderConcurrency(1))
		plain, _ := io.ReadAll(frame) // A hash follows the frame.
		frame.Close()
		has = bytes.Contains(plain, []byte(secret))
	}
	return has
}

package roster_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/roster"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A disk is the objects of a store.
type disk map[string][]byte

// A store is a roster.Store in memory, whose disk can be swapped.
type store struct {
	mu   sync.Mutex
	disk disk
	// If set, it runs after each write has become visible, and its error is the write's.
	afterPut func(path string) error
	// How many clusters have been restored from it.
	restores uint32
}

func (s *store) with(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

// mount puts in another disk, and returns the old one.
func (s *store) mount(d disk) (old disk) {
	s.with(func() { old, s.disk = s.disk, d })
	return old
}

func (s *store) copyOfDisk() (d disk) {
	s.with(func() { d = maps.Clone(s.disk) })
	return d
}

// Verify goes by the size, since these files declare no checksum.
func (s *store) Verify(ctx context.Context, path string, size int64, _ uint32) error {
	stored, err := s.Stat(ctx, path)
	if err == nil && stored != size {
		return s3store.ErrDiffers
	}
	return err
}

func (s *store) VerifyRecorded(ctx context.Context, path string, size int64) error {
	return s.Verify(ctx, path, size, 0)
}

func (s *store) Stat(_ context.Context, path string) (int64, error) {
	if data, found := s.copyOfDisk()[path]; found {
		return int64(len(data)), nil
	}
	return 0, fs.ErrNotExist
}

func (s *store) Get(_ context.Context, path string, _, _ int64) (io.ReadCloser, error) {
	if data, found := s.copyOfDisk()[path]; found {
		return io.NopCloser(bytes.NewReader(data)), nil
	}
	return nil, fs.ErrNotExist
}

func (s *store) List(_ context.Context, prefix, after string) (page []s3store.Entry, err error) {
	d := s.copyOfDisk()
	for _, path := range slices.Sorted(maps.Keys(d)) {
		if strings.HasPrefix(path, prefix) && path > after {
			page = append(page, s3store.Entry{Path: path, Bytes: int64(len(d[path]))})
		}
	}
	return page, nil
}

func (s *store) Walk(ctx context.Context, prefix string, visit func(s3store.Entry)) error {
	page, err := s.List(ctx, prefix, "")
	for _, entry := range page {
		visit(entry)
	}
	return err
}

func (s *store) Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error {
	return s.PutStream(ctx, path, body, size)
}

func (s *store) PutStream(_ context.Context, path string, body io.Reader, _ int64) error {
	data, err := io.ReadAll(body)
	var after func(string) error
	s.with(func() { s.disk[path], after = data, s.afterPut })
	if after != nil {
		return after(path)
	}
	return err
}

func (s *store) Delete(_ context.Context, paths []string) map[string]error {
	s.with(func() {
		for _, path := range paths {
			delete(s.disk, path)
		}
	})
	return nil
}

func (*store) Now(context.Context, string) (time.Time, error)                      { return time.Now(), nil }
func (*store) ListMultiparts(context.Context, string) ([]s3store.Multipart, error) { return nil, nil }
func (*store) AbortMultipart(context.Context, s3store.Multipart) error             { return nil }
func (*store) Close()                                                              {}

// A cluster is one shard's catalog with all the shipped chores, on virtual time.
type cluster struct {
	*testing.T
	store   *store
	genesis *tampv1.Genesis
	stop    func()

	loop    sync.Mutex
	catalog *catalog.Catalog
	claims  uint64
	// If set, it is logged ahead of the next command, as a new leader's first entry is.
	first *wire.Command
}

// Long enough for every chore, the slowest sweep included, to have had several turns.
const aWhile = 20 * time.Minute

var epoch = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// newCluster has a table named "t", and keeps one backup.
func newCluster(t *testing.T, env chores.Env) *cluster {
	settings := &tampv1.Settings{Root: "tamp", DeleteDelayMs: 3000, BackupsKept: 1, BackupEveryMs: 24 * 3_600_000, Store: &tampv1.Store{Endpoint: "http://store.invalid"}}
	genesis := &tampv1.Genesis{ClusterId: 1, Incarnation: 0xa1, Shards: 1, Settings: settings}
	c := start(t, env, &store{disk: disk{}}, genesis, catalog.New(0, genesis.Incarnation, settings))
	c.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}}})
	time.Sleep(time.Second)
	// The chores wake at this same instant. One that saw the test's first files before its first backup would schedule another.
	synctest.Wait()
	return c
}

func start(t *testing.T, env chores.Env, s *store, genesis *tampv1.Genesis, state *catalog.Catalog) *cluster {
	return (&cluster{T: t, store: s, genesis: genesis, catalog: state}).run(env)
}

func (c *cluster) run(env chores.Env) *cluster {
	t, s, genesis := c.T, c.store, c.genesis
	ctx, cancel := context.WithCancel(t.Context())
	runner := chores.Runner{Env: env, Shard: c, Log: slog.New(slog.DiscardHandler)}
	var running sync.WaitGroup
	running.Go(func() {
		runner.RepeatAll(ctx, roster.Chores(env, genesis, 0, c, func(*tampv1.Store) (*store, error) { return s, nil }, runner.Log))
	})
	c.stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(c.stop)
	return c
}

func (*cluster) Leads() bool { return true }

func (c *cluster) Inspect(_ context.Context, f func(*catalog.Catalog)) error {
	c.look(f)
	return nil
}

func (c *cluster) Read(ctx context.Context, f func(*catalog.Catalog)) error { return c.Inspect(ctx, f) }

func (c *cluster) Stamp(_ context.Context, step *wire.StampStep) error {
	c.apply(&wire.Command{Op: &wire.Command_Stamp{Stamp: step}})
	return nil
}

func (c *cluster) Step(_ context.Context, _ uint32, step *wire.BackupStep) (*wire.BackupHold, error) {
	outcome := c.try(&wire.Command{Op: &wire.Command_Backup{Backup: step}})
	if outcome.Refusal != nil {
		return nil, errors.New(outcome.Refusal.Reason)
	}
	return outcome.Backup, nil
}

// Log implements collector.Shard, and hides the method of testing.T.
func (c *cluster) Log(_ context.Context, reports []*wire.Collected) error {
	for _, report := range reports {
		c.apply(&wire.Command{Op: &wire.Command_Collected{Collected: report}})
	}
	return nil
}

// look first moves shard time on if anything waits for it, as a leader's ticks do.
func (c *cluster) look(f func(*catalog.Catalog)) {
	c.loop.Lock()
	defer c.loop.Unlock()
	if c.catalog.HasDeadline() {
		c.catalog.Apply(&wire.Entry{TimeMs: time.Since(epoch).Milliseconds()})
	}
	f(c.catalog)
}

func (c *cluster) try(cmd *wire.Command) (outcome *wire.Outcome) {
	c.look(func(state *catalog.Catalog) {
		if c.first != nil {
			state.Apply(&wire.Entry{TimeMs: time.Since(epoch).Milliseconds(), Commands: []*wire.Command{c.first}})
			c.first = nil
		}
		outcome = state.Apply(&wire.Entry{TimeMs: time.Since(epoch).Milliseconds(), Commands: []*wire.Command{cmd}})[0]
	})
	return outcome
}

func (c *cluster) apply(cmd *wire.Command) *wire.Outcome {
	outcome := c.try(cmd)
	if outcome.Refusal != nil || outcome.Verdict.GetKind() == tampv1.VerdictKind_VERDICT_KIND_INVALID {
		c.Errorf("%v: %v %v", cmd, outcome.Refusal, outcome.Verdict)
	}
	return outcome
}

// snapshot returns a copy of the catalog as it is now.
func (c *cluster) snapshot() *catalog.Catalog {
	var saved bytes.Buffer
	c.look(func(state *catalog.Catalog) { _, _ = state.Freeze().WriteTo(&saved) })
	copied, err := catalog.Load(&saved)
	if err != nil {
		c.Fatal(err)
	}
	return copied
}

// override goes back to an old catalog, with an operator who says that the cluster is the only one.
func (c *cluster) override(old *catalog.Catalog) *cluster {
	c.stop()
	return c.overrideCopy(old).acceptOverride()
}

// restore starts another cluster from a backup.
func (c *cluster) restore(id backup.ID) *cluster {
	c.store.restores++
	n := c.store.restores
	genesis := &tampv1.Genesis{ClusterId: 1 + uint64(n), Incarnation: 0xc2 + n, Shards: 1, Settings: c.genesis.Settings, RestoredFrom: id.String(), KeepCredentials: true}
	in, err := c.vault().FindComplete(c.Context(), id)
	if err != nil {
		c.Fatal(err)
	}
	state, err := c.vault().Load(c.Context(), in, 0)
	if err != nil {
		c.Fatal(err)
	}
	if err := errors.Join(state.Restore(genesis), c.vault().ClaimForExport(c.Context(), id)); err != nil {
		c.Fatal(err)
	}
	return start(c.T, chores.Machine{}, c.store, genesis, state)
}

func (c *cluster) vault() *backup.Vault { return backup.NewVault(c.store, c.genesis.Settings) }

func (c *cluster) info() (info *tampv1.Table) {
	c.look(func(state *catalog.Catalog) { info = state.Table("t").Info() })
	return info
}

func (c *cluster) status() *tampv1.ShardStatus {
	status := &tampv1.ShardStatus{}
	c.look(func(state *catalog.Catalog) { state.Describe(status) })
	return status
}

// commit uploads one file under a lease, and commits it with so many rows.
func (c *cluster) commit(lease *wire.Outcome, rows uint64) (path string) {
	path = rules.Prefix(lease.Root, catalog.TableID(lease.TableId), lease.Lease.Token) + "f"
	c.store.with(func() { c.store.disk[path] = []byte("rows") })
	req := &tampv1.CommitRequest{Token: lease.Lease.Token, Runs: []*tampv1.Run{{Files: []*tampv1.File{{Path: path, Bytes: 4, Rows: rows}}}}}
	c.apply(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}})
	return path
}

func (c *cluster) ingest(files int) (paths []string) {
	for range files {
		paths = append(paths, c.commit(c.apply(&wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}}), 1))
	}
	return paths
}

// merge replaces all the table's files by one.
func (c *cluster) merge() (output string) {
	c.claims++
	grant := &wire.Grant{Table: c.info().Id, Session: 1, Call: c.claims}
	c.look(func(state *catalog.Catalog) {
		for run := range state.Table("t").Runs {
			grant.Positions = append(grant.Positions, uint64(run.Position))
		}
	})
	return c.commit(c.apply(&wire.Command{Op: &wire.Command_Grant{Grant: grant}}), c.info().Rows)
}

func (c *cluster) drop() {
	c.apply(&wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "t", Id: c.info().Id}}})
}

func (c *cluster) resumeDeleting() *tampv1.Refusal {
	return c.try(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: "t", DeletingPaused: new(false)}}}).Refusal
}

func (c *cluster) acceptStore() {
	c.apply(&wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{Settings: &tampv1.Settings{StoreAccepted: 2}}}})
}

// beginBackup gives the chores a moment to carry it out.
func (c *cluster) beginBackup() backup.ID {
	hold, err := c.Step(c.Context(), 0, backup.Begin(c.genesis, backup.NewRequest(), time.Now()))
	if err != nil {
		c.Fatal(err)
	}
	time.Sleep(2 * time.Second)
	return backup.IDOf(hold)
}

func (c *cluster) backUp() backup.ID {
	id := c.beginBackup()
	c.wantBackup(id)
	return id
}

func (c *cluster) wantBackup(id backup.ID) {
	c.Helper()
	if _, err := c.vault().FindComplete(c.Context(), id); err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) deleteBackup(id backup.ID) {
	in, err := c.vault().Find(c.Context(), id)
	c.must(err)
	c.must(c.vault().Delete(c.Context(), in))
}

// deleteBackupInAFullStore tells the cluster, since the store takes no record.
func (c *cluster) deleteBackupInAFullStore(id backup.ID) {
	in, err := c.vault().Find(c.Context(), id)
	c.must(err)
	if err := c.vault().Delete(c.Context(), in); !errors.Is(err, backup.ErrUnrecorded) {
		c.Fatalf("the deletion gave %v", err)
	}
	c.must(c.vault().GiveUp(c.Context(), c.genesis.ClusterId, backup.Held(c.genesis, c.snapshot().Backups()), id, c.Step))
}

// wantAfterAWhile checks that the store then has all of these, or none.
func (c *cluster) wantAfterAWhile(present bool, paths ...string) {
	c.Helper()
	time.Sleep(aWhile)
	for _, path := range paths {
		if _, found := c.store.copyOfDisk()[path]; found != present {
			c.Fatalf("is %s in the store? %t. The shard says %q", path, found, c.status().StoreTrouble)
		}
	}
}

func (c *cluster) wantTrouble(text string) {
	c.Helper()
	if got := c.status().StoreTrouble; !strings.Contains(got, text) || text == "" && got != "" {
		c.Fatalf("the shard's trouble is %q, want %q", got, text)
	}
}

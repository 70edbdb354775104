package collector

import (
	"context"
	"errors"
	"fmt"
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
	"github.com/quarrystone/tamp/internal/chores/checks"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

const deleteDelay = 5 * time.Second

var errDown = errors.New("the store is down")

// bucket is a Store in memory. Requests take virtual time.
type bucket struct {
	mu       sync.Mutex
	objects  map[string]int64
	uploads  []s3store.Multipart
	requests int
	// listed counts the objects that listings have given.
	listed int
	down   bool
	// Paths with this prefix cannot be deleted.
	locked string
	// Paths with this prefix cannot be asked for.
	denied string
	// The guard takes it for another cluster's, though it answers.
	foreign     bool
	linksWanted int
	turn        string
	// This object has its size, and other bytes.
	damaged string
	// The store keeps no checksums.
	unsummed bool
	// A request to delete takes this much longer.
	deleteTime time.Duration
	// Runs before each request of that kind, without the lock.
	beforeDelete, afterList, afterVerify func()
}

func (b *bucket) with(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
}

func (b *bucket) request(f func()) (err error) {
	time.Sleep(5 * time.Millisecond)
	b.with(func() {
		if b.requests++; b.down {
			err = errDown
		} else {
			f()
		}
	})
	return err
}

func (b *bucket) hook(f *func()) {
	var run func()
	b.with(func() { run, *f = *f, nil })
	if run != nil {
		run()
	}
}

func (b *bucket) Stat(_ context.Context, path string) (size int64, err error) {
	var found, denied bool
	err = b.request(func() {
		size, found = b.objects[path]
		denied = b.denied != "" && strings.HasPrefix(path, b.denied)
	})
	switch {
	case denied:
		err = fs.ErrPermission
	case err == nil && !found:
		err = fs.ErrNotExist
	}
	return size, err
}

const soundChecksum = 7

func (b *bucket) Verify(ctx context.Context, path string, size int64, checksum uint32) error {
	defer b.hook(&b.afterVerify)
	stored, err := b.Stat(ctx, path)
	b.with(func() {
		if err == nil && (stored != size || checksum != soundChecksum || path == b.damaged) {
			err = s3store.ErrDiffers
		}
	})
	return err
}

func (b *bucket) VerifyRecorded(ctx context.Context, path string, size int64) error {
	err := b.Verify(ctx, path, size, soundChecksum)
	b.with(func() {
		if b.unsummed && (err == nil || errors.Is(err, s3store.ErrDiffers)) {
			err = s3store.ErrNoChecksum
		}
	})
	return err
}

func (b *bucket) List(_ context.Context, prefix, after string) (page []s3store.Entry, err error) {
	defer b.hook(&b.afterList)
	err = b.request(func() {
		for _, path := range slices.Sorted(maps.Keys(b.objects)) {
			if strings.HasPrefix(path, prefix) && path > after && len(page) < s3store.PageSize {
				page = append(page, s3store.Entry{Path: path, Bytes: b.objects[path]})
			}
		}
		b.listed += len(page)
	})
	return page, err
}

func (b *bucket) Delete(_ context.Context, paths []string) map[string]error {
	b.hook(&b.beforeDelete)
	var took time.Duration
	b.with(func() { took = b.deleteTime })
	time.Sleep(took)
	failed := map[string]error{}
	for _, path := range paths {
		failed[path] = errDown
	}
	_ = b.request(func() {
		for _, path := range paths {
			if b.locked == "" || !strings.HasPrefix(path, b.locked) {
				delete(b.objects, path)
				delete(failed, path)
			}
		}
	})
	return failed
}

func (b *bucket) ListMultiparts(context.Context, string) (uploads []s3store.Multipart, err error) {
	err = b.request(func() { uploads = slices.Clone(b.uploads) })
	return uploads, err
}

func (b *bucket) AbortMultipart(_ context.Context, upload s3store.Multipart) error {
	return b.request(func() {
		b.uploads = slices.DeleteFunc(b.uploads, func(u s3store.Multipart) bool { return u == upload })
	})
}

// A guard stands in for a shipper that settles every entry at once. Package shipper tests the collector with the real one.
type guard struct{ *world }

func (guard) InTurn() bool { return true }

func (g guard) Turn() (turn string) {
	g.with(func() { turn = g.turn })
	return turn
}

func (g guard) Confirm(ctx context.Context) (state chainstate.State, err error) {
	g.look(func(c *catalog.Catalog) { state = c.Reader().Chain() })
	return state, g.Look(ctx, state)
}

func (g guard) ConfirmSweep(ctx context.Context) (chainstate.State, error) { return g.Confirm(ctx) }

func (g guard) Look(context.Context, chainstate.State) error {
	var trouble error
	err := g.request(func() {
		if g.foreign {
			trouble = errors.New("the store is another's")
		}
	})
	return errors.Join(err, trouble)
}

// settle logs what a shipper and the replicas do for one link.
func (w *world) settle() {
	w.look(func(c *catalog.Catalog) {
		count, tenure := c.Reader().Chain().Next(), c.Reader().Chain().GetTenure()
		name := fmt.Sprintf("turn-%08x", count)
		for _, step := range []*wire.ChainStep{
			{Tenure: tenure, Step: &wire.ChainStep_Cut{Cut: &wire.Cut{Name: name}}},
			{Tenure: tenure, Step: &wire.ChainStep_Settled{Settled: &wire.Settled{Name: name, Count: count}}},
			{Tenure: tenure, Step: &wire.ChainStep_Agreed{Agreed: &wire.LinkDigest{Count: count}}},
		} {
			c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Chain{Chain: step}}}})
		}
	})
}

// override begins a new incarnation, and lets it go on as a takeover would.
func (w *world) override() {
	w.apply(&wire.Command{Op: &wire.Command_Reincarnate{Reincarnate: &wire.Reincarnate{Incarnation: 0xc3}}})
	w.enter(chainstate.Open)
}

func (w *world) enter(phase tampv1.ChainPhase) {
	step := &wire.ChainStep{Step: &wire.ChainStep_Enter{Enter: phase}}
	w.look(func(c *catalog.Catalog) { step.Tenure = c.Reader().Chain().GetTenure() })
	w.apply(&wire.Command{Op: &wire.Command_Chain{Chain: step}})
}

// world is a real catalog, a bucket and the collectors of two replicas, on virtual time.
type world struct {
	*testing.T
	*bucket
	start time.Time
	desk  *checks.Desk

	loop    sync.Mutex
	catalog *catalog.Catalog
	leader  int
	claims  uint64
}

// inWorld runs a test in a bubble, with a table named "t".
func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, &bucket{objects: map[string]int64{}}, 0xa1, "http://store.invalid")
		test(w)
	})
}

func newWorld(t *testing.T, b *bucket, incarnation uint32, endpoint string) *world {
	settings := &tampv1.Settings{DeleteDelayMs: uint64(deleteDelay.Milliseconds()), Store: &tampv1.Store{Endpoint: endpoint}}
	w := &world{T: t, bucket: b, start: time.Now(), desk: checks.NewDesk(time.Now, 0), catalog: catalog.New(0, incarnation, settings)}
	var collectors sync.WaitGroup
	for id := range 2 {
		collectors.Go(func() {
			w.run(t.Context(), replica{w, id})
		})
	}
	t.Cleanup(collectors.Wait)
	w.create("t")
	return w
}

func (w *world) run(ctx context.Context, shard Shard) {
	env, log := chores.Machine{}, slog.New(slog.DiscardHandler)
	open := func(*tampv1.Store) (Store, error) { return w.bucket, nil }
	chores.Runner{Env: env, Shard: shard, Log: log}.RepeatAll(ctx, Chores(env, shard, guard{w}, w.desk, open, log))
}

type replica struct {
	*world
	id int
}

func (r replica) Leads() (leads bool) {
	r.look(func(*catalog.Catalog) { leads = r.leader == r.id })
	return leads
}

func (r replica) Inspect(_ context.Context, f func(*catalog.Reader)) error {
	r.look(func(c *catalog.Catalog) { f(c.Reader()) })
	return nil
}

func (r replica) Read(ctx context.Context, f func(*catalog.Reader)) error { return r.Inspect(ctx, f) }

func (r replica) Log(_ context.Context, _ uint32, commands ...*wire.Command) (*wire.Outcome, error) {
	for _, cmd := range commands {
		if r.apply(cmd); cmd.GetChain().GetWant() {
			r.with(func() { r.linksWanted++ })
		}
	}
	r.settle()
	return &wire.Outcome{}, nil
}

// look first moves shard time on if anything waits for it, as a leader's ticks do.
func (w *world) look(f func(*catalog.Catalog)) {
	w.loop.Lock()
	defer w.loop.Unlock()
	if w.catalog.Reader().HasDeadline() {
		w.catalog.Apply(&wire.Entry{TimeMs: time.Since(w.start).Milliseconds()})
	}
	f(w.catalog)
}

func (w *world) apply(cmd *wire.Command) (outcome *wire.Outcome) {
	w.look(func(c *catalog.Catalog) {
		outcome = c.Apply(&wire.Entry{TimeMs: time.Since(w.start).Milliseconds(), Commands: []*wire.Command{cmd}})[0]
	})
	if outcome.Refusal != nil || outcome.Verdict.GetKind() == tampv1.VerdictKind_VERDICT_KIND_INVALID {
		w.Errorf("%v: %v %v", cmd, outcome.Refusal, outcome.Verdict)
	}
	return outcome
}

func (w *world) create(table string) {
	spec := &tampv1.TableSpec{Name: table, Format: "f"}
	w.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
}

func (w *world) info(table string) (info *tampv1.Table) {
	w.look(func(c *catalog.Catalog) { info = c.Reader().Table(table).Info() })
	return info
}

func (w *world) pauseDeleting(paused bool) {
	w.apply(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: "t", DeletingPaused: &paused}}})
}

// held is an open lease.
type held struct {
	token  *tampv1.Token
	prefix string
}

func heldOf(o *wire.Outcome) held {
	return held{o.Lease.Token, rules.Prefix(o.Root, catalog.TableID(o.TableId), o.Lease.Token)}
}

func (w *world) beginIngest(table string) held {
	return heldOf(w.apply(&wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: table}}}))
}

// grant leases a job of all the table's runs.
func (w *world) grant(table string) held {
	w.claims++
	grant := &wire.Grant{Session: 1, Call: w.claims}
	w.look(func(c *catalog.Catalog) {
		grant.Table = uint64(c.Reader().Table(table).ID())
		for run := range c.Reader().Table(table).Runs {
			grant.Positions = append(grant.Positions, uint64(run.Position))
		}
	})
	return heldOf(w.apply(&wire.Command{Op: &wire.Command_Grant{Grant: grant}}))
}

func (w *world) release(l held) {
	w.apply(&wire.Command{Op: &wire.Command_Release{Release: &tampv1.ReleaseRequest{Token: l.token}}})
}

func (w *world) put(path string) string {
	w.with(func() { w.objects[path] = 100 })
	return path
}

// commit makes each path a run of so many rows.
func (w *world) commit(l held, rows uint64, paths ...string) { w.commitIn(l, 0, rows, paths...) }

func (w *world) commitIn(l held, window int64, rows uint64, paths ...string) {
	req := &tampv1.CommitRequest{Token: l.token}
	for _, path := range paths {
		req.Runs = append(req.Runs, &tampv1.Run{Window: window, Files: []*tampv1.File{{Path: path, Bytes: 100, Rows: rows, Checksum: new(uint32(soundChecksum))}}})
	}
	w.apply(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}})
}

func (w *world) ingest(table string, files int) (paths []string) {
	l := w.beginIngest(table)
	for i := range files {
		paths = append(paths, w.put(fmt.Sprint(l.prefix, i)))
	}
	w.commit(l, 1, paths...)
	return paths
}

// merge replaces all the table's files by one.
func (w *world) merge(table string) (output string) {
	l := w.grant(table)
	output = w.put(l.prefix + "out")
	w.commit(l, w.info(table).Rows, output)
	return output
}

// wantObjects checks that the bucket holds exactly these.
func (w *world) wantObjects(want ...string) {
	w.Helper()
	var got []string
	w.with(func() { got = slices.Sorted(maps.Keys(w.objects)) })
	if want = slices.Sorted(slices.Values(want)); !slices.Equal(got, want) {
		w.Fatalf("after %v the store holds %d objects, want %d:\n got %v\nwant %v", time.Since(w.start), len(got), len(want), got[:min(20, len(got))], want[:min(20, len(want))])
	}
}

func (w *world) wantGarbage(table string, files, heldFiles uint64) {
	w.Helper()
	if info := w.info(table); info.GarbageFiles != files || info.HeldFiles != heldFiles {
		w.Fatalf("%s has %d garbage files, %d held; want %d, %d held", table, info.GarbageFiles, info.HeldFiles, files, heldFiles)
	}
}

func (w *world) requestsIn(d time.Duration) (n int) {
	w.with(func() { w.requests = 0 })
	time.Sleep(d)
	w.with(func() { n = w.requests })
	return n
}

// Command prometheus keeps Prometheus's blocks in Tamp, and merges them with Prometheus's own compactor. See README.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/prometheus/tsdb"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

const (
	formatName = "prometheus"
	// Prometheus cuts its head into blocks at multiples of this.
	windowSeconds = 2 * 3600
)

var errUsage = errors.New(`give a command: "work", "put TABLE BLOCK..." or "get TABLE FOLDER"`)

type service struct {
	tamp  *client.Client
	store *s3store.Store
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "blocks:", err)
		os.Exit(1)
	}
}

func command(ctx context.Context, args []string) error {
	var do func(service) error
	switch {
	case len(args) == 1 && args[0] == "work":
		do = func(s service) error { return s.work(ctx) }
	case len(args) >= 3 && args[0] == "put":
		do = func(s service) error { return s.put(ctx, args[1], args[2:]) }
	case len(args) == 3 && args[0] == "get":
		do = func(s service) error { return s.get(ctx, args[1], args[2]) }
	default:
		return errUsage
	}
	tamp, err := client.New(client.Config{Addresses: strings.Split(cmp.Or(os.Getenv("TAMP_CLUSTER"), tampv1.LocalCluster), ",")})
	if err != nil {
		return err
	}
	defer tamp.Close()
	connecting, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	node, err := tamp.Status(connecting)
	if err != nil {
		return err
	}
	store, err := s3store.Open(node.GetSettings().GetStore())
	if err != nil {
		return err
	}
	defer store.Close()
	return do(service{tamp, store})
}

func (s service) work(ctx context.Context) error {
	if err := worker.Run(ctx, s.tamp, worker.Config{Mergers: map[string]worker.Merger{formatName: merger{}}, Store: s.store}); ctx.Err() == nil {
		return err
	}
	return nil
}

// put adds blocks in one commit. A repeat does no harm, since merges and queries both drop repeated samples.
func (s service) put(ctx context.Context, table string, dirs []string) error {
	ingest, err := s.tamp.BeginIngest(ctx, table)
	if err != nil {
		return err
	}
	defer ingest.Close()
	task := worker.NewTask(ingest.Lease.Lease, s.store, ingest)
	if task.Table.GetFormat() != formatName || task.Table.GetMergeRule() != tampv1.MergeRule_MERGE_RULE_NEWEST_WINS {
		return fmt.Errorf("table %q must be made with --format %s, and not be append-only", table, formatName)
	}
	var runs []*tampv1.Run
	for _, dir := range dirs {
		run, err := runOf(ctx, task, dir)
		if err != nil {
			return fmt.Errorf("nothing was added, because of block %s: %w", dir, err)
		}
		runs = append(runs, run)
	}
	_, err = ingest.Commit(ctx, runs...)
	return err
}

func runOf(ctx context.Context, task *worker.Task, dir string) (*tampv1.Run, error) {
	block, err := tsdb.OpenBlock(quiet, dir, nil, nil)
	if err != nil {
		return nil, err
	}
	defer block.Close()
	meta := block.Meta()
	window := meta.MinTime / 1000 / windowSeconds * windowSeconds
	has, err := seriesOf(ctx, block)
	switch {
	case err != nil:
		return nil, err
	case len(has) == 0 || meta.Stats.NumSamples == 0:
		return nil, errors.New("it has no samples")
	case meta.Stats.NumTombstones > 0:
		return nil, errors.New("it has deleted samples: have Prometheus clean its tombstones first")
	case meta.MinTime < 0 || meta.MaxTime > (window+windowSeconds)*1000:
		return nil, errors.New("it does not lie within one window of two hours: run Prometheus with --storage.tsdb.max-block-duration=2h")
	}
	file, err := upload(ctx, task, block, has)
	return &tampv1.Run{Window: window, Files: []*tampv1.File{file}}, err
}

// get makes a folder of the table's blocks, which Prometheus can open.
func (s service) get(ctx context.Context, table, folder string) error {
	snapshot, err := s.tamp.Snapshot(ctx, &tampv1.ListFilesRequest{Table: table})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	// The folder gets its name only once it is whole, so that a part cannot be taken for the table.
	folder = filepath.Clean(folder)
	if _, err := os.Lstat(folder); err == nil {
		return fmt.Errorf("%s exists; name a new folder", folder)
	}
	partial, err := os.MkdirTemp(filepath.Dir(folder), "partial")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(partial) }()
	task, seen := worker.NewTask(nil, s.store, nil), map[string]bool{}
	for _, run := range snapshot.Runs {
		for _, file := range run.GetFiles() {
			id := string(file.GetBlob())
			if !filepath.IsLocal(id) {
				return fmt.Errorf("%s is no block of this program's", file.GetPath())
			} else if seen[id] {
				continue // It was put twice.
			}
			seen[id] = true
			if err := download(snapshot.Context(), task, file, filepath.Join(partial, id)); err != nil {
				return err
			}
		}
	}
	if err := os.Mkdir(filepath.Join(partial, "wal"), 0o777); err != nil { // promtool needs one.
		return err
	}
	return os.Rename(partial, folder)
}

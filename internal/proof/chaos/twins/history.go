package twins

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

const (
	writeEvery = 30 * time.Millisecond
	// An ingest in a shard that takes no writes is given up after this long.
	ingestPatience = 3 * time.Second
)

// A history is one life of the cluster at one site, with a writer for each table and a worker.
type history struct {
	*run
	site
	number int
	client *client.Client
	stop   func()
	// Each ingest holds writing for reading.
	writing sync.RWMutex
	// savedAt is when the latest backup that it completed began, and endedAt when its disks went.
	savedAt, endedAt time.Time
}

func (h *history) String() string { return fmt.Sprint("history ", h.number) }

// begin starts a site's machines, and loads whatever they hold.
func (r *run) begin(ctx context.Context, at site) (h *history, err error) {
	r.histories++
	h = &history{run: r, site: at, number: r.histories}
	if err := at.start(ctx); err != nil {
		return nil, err
	}
	if h.client, err = client.New(client.Config{Addresses: at.Addresses(), FixedAddresses: true, ReadsPacks: h.Packs}); err != nil {
		return nil, err
	}
	loading, cancel := context.WithCancel(ctx)
	var load sync.WaitGroup
	h.stop = sync.OnceFunc(func() {
		cancel()
		_ = h.client.Close() // That only ends its calls.
		load.Wait()
	})
	r.stops = append(r.stops, h.stop)
	for _, table := range r.tables {
		load.Go(func() {
			for pause(loading, writeEvery) {
				_ = h.ingest(loading, table) // A history that has lost refuses, and the ledger has what counts.
			}
		})
	}
	load.Go(func() {
		config := worker.Config{Mergers: map[string]worker.Merger{sstable.Format.Name(): format.Merger(sstable.Format)}, Store: r.store, Slots: 4, Logger: slog.New(slog.DiscardHandler)}
		for pause(loading, writeEvery) {
			_ = worker.Run(loading, h.client, config) // It ends if the nodes are in no cluster yet.
		}
	})
	return h, nil
}

// ingest commits one row, which no other ingest has.
func (h *history) ingest(ctx context.Context, table string) error {
	h.writing.RLock()
	defer h.writing.RUnlock()
	ctx, cancel := context.WithTimeout(ctx, ingestPatience)
	defer cancel()
	if h.Packs {
		return h.flush(ctx, table)
	}
	ingest, err := h.client.BeginIngest(ctx, table)
	if err != nil {
		return err
	}
	defer ingest.Close()
	key, files, err := h.writeRow(ctx, ingest)
	if err != nil {
		return err
	}
	if _, err = ingest.Commit(ctx, &tampv1.Run{Files: files}); err == nil {
		h.ledger.acknowledge(key, owedRow{h, time.Now(), files[0].GetPath(), ingest.GetStore()})
	}
	return err
}

func (h *history) writeRow(ctx context.Context, ingest *client.Ingest) (key string, _ []*tampv1.File, _ error) {
	w, err := format.NewRunWriter(ctx, worker.NewTask(ingest.Lease.Lease, h.store, ingest), sstable.Format)
	if err != nil {
		return "", nil, err
	}
	defer w.Close()
	key = h.ledger.newKey()
	files, err := w.WriteRun([]format.Row{{Key: []byte(key), Value: []byte(h.String())}})
	return key, files, err
}

// live lets the load run for a second or two, and crashes one member meanwhile.
func (h *history) live(ctx context.Context) error {
	pause(ctx, h.between(200*time.Millisecond, time.Second))
	err := h.Nodes[h.random.IntN(len(h.Nodes))].Restart(ctx)
	pause(ctx, h.between(200*time.Millisecond, time.Second))
	return err
}

// save makes a backup, which settles all that is acknowledged.
func (h *history) save(ctx context.Context) error {
	return await(ctx, "no backup", h.backUp)
}

func (h *history) backUp(ctx context.Context) error {
	began := time.Now()
	_, err := h.client.CreateBackup(ctx)
	if err == nil {
		h.savedAt = began
	}
	return err
}

// end destroys the history's disks.
func (h *history) end() error {
	h.kill()
	h.endedAt = time.Now()
	h.stop()
	return h.wipe()
}

// awaitPhase waits until some shard is in one of these phases.
func (h *history) awaitPhase(ctx context.Context, phases ...tampv1.ChainPhase) error {
	return await(ctx, fmt.Sprintf("%v is not in %v", h, phases), func(ctx context.Context) error {
		status, err := h.client.NodeStatus(ctx, h.Nodes[0].Address)
		if slices.ContainsFunc(status.GetShards(), func(s *tampv1.ShardStatus) bool { return slices.Contains(phases, s.GetChain().GetPhase()) }) {
			return nil
		}
		return errors.Join(err, fmt.Errorf("its shards are %v", status.GetShards()))
	})
}

// takeOver follows docs/recovery.md, salvage included. It changes nothing in a history that has its store.
func (h *history) takeOver(ctx context.Context) error {
	return await(ctx, "no takeover", func(ctx context.Context) error {
		report, err := h.client.Takeover(ctx, &tampv1.TakeoverRequest{AcceptDataLoss: true}, nil)
		if err != nil || len(report.GetUnreached()) > 0 {
			return errors.Join(err, fmt.Errorf("the report is %v", report))
		}
		for _, shard := range report.GetShards() {
			h.count(map[bool]string{true: "heads adopted", false: "logs kept"}[shard.GetAdopts()])
		}
		// A copy that has yet to find out that it is one makes no backup.
		if err := h.backUp(ctx); err != nil {
			return err
		}
		salvaged, err := h.client.Salvage(ctx, &tampv1.SalvageRequest{})
		for _, table := range salvaged.GetTables() {
			h.checked["ingests salvaged"] += int(table.GetCommitted())
		}
		return err
	})
}

func (h *history) resumeDeleting(ctx context.Context) error {
	return await(ctx, "deleting not resumed", func(ctx context.Context) error {
		tables, err := h.client.ListTables(ctx, "")
		for _, t := range tables {
			if t.GetDeletingPaused() {
				_, alterErr := h.client.AlterTable(ctx, &tampv1.AlterTableRequest{Table: t.GetSpec().GetName(), DeletingPaused: new(false)})
				err = errors.Join(err, alterErr)
			}
		}
		_, droppedErr := h.client.ResumeDropped(ctx, "")
		return errors.Join(err, droppedErr)
	})
}

package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

const (
	// This table has no rows. Its offset is the safe point: every sample before that is in its tenant's table.
	progressTable = "metrics-progress"
	// An ingester reads no further while it holds this many samples.
	maxPending = 1 << 20
	// An append has a file for each hour, and a commit's size is limited. So a backfill takes several flushes.
	maxWindows  = 2000
	callTimeout = 30 * time.Second
	// A flush waits this long for the tables of new tenants, whose shard may be down.
	prepareTimeout = 5 * time.Second
	// It waits this long to hear which tables are in doubt. A later answer is left for a later flush.
	doubtsTimeout = time.Second
)

// An ingester reads one log. The file stands in for a partition of a Kafka topic, and its offsets count bytes.
// All that an ingester must remember is in Tamp, so it can be killed at any moment, and any number can read the same log.
type ingester struct {
	service
	file     *os.File
	producer string
	keep     time.Duration

	// start is where this ingester began to read, and next is the offset to read from now.
	start, next uint64
	// since takes the place of start for the tables whose offsets have gone back.
	since map[string]uint64
	// offsets has what each table had stored when this ingester last heard, and pending its samples from there on.
	offsets map[string]uint64
	pending map[string][]sample
	// prepared has the tables that are known to exist, with their retention.
	prepared map[string]bool
	// doubts is set while the question for the tables in doubt awaits its answer.
	doubts chan doubts
}

// doubts has the stored offsets of the tables in doubt, and all those that the ingester knew when it asked.
type doubts struct {
	stored, known map[string]uint64
	err           error
}

func (s service) ingest(ctx context.Context, path string, every, keep time.Duration, replay bool) (err error) {
	in := &ingester{service: s, producer: filepath.Base(path), keep: keep, since: map[string]uint64{}, pending: map[string][]sample{}, prepared: map[string]bool{}}
	if in.file, err = os.Open(path); err != nil {
		return err
	}
	defer in.file.Close()
	if in.offsets, err = s.tamp.Offsets(ctx, in.producer, "metrics"); err != nil {
		return err
	}
	if info, err := in.file.Stat(); err == nil && uint64(info.Size()) < in.offsets[progressTable] {
		return fmt.Errorf("an earlier log named %s was longer than this one: give a new log a new name", in.producer)
	}
	if !replay {
		in.start, in.next = in.offsets[progressTable], in.offsets[progressTable]
	}
	for tick := time.Tick(every); ; {
		if err := in.followDoubts(ctx); err != nil && ctx.Err() == nil {
			log.Printf("asking which tables may lack samples: %v", err)
		}
		if err := in.read(); err != nil {
			return err
		}
		// What a flush could not add stays pending, so an error only delays it.
		if err := in.flush(ctx); err != nil && ctx.Err() == nil {
			log.Print(err)
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// read gathers the samples that their tables lack. It leaves a last line that is still being written.
func (in *ingester) read() error {
	held := 0
	for _, samples := range in.pending {
		held += len(samples)
	}
	for lines := bufio.NewReader(io.NewSectionReader(in.file, int64(in.next), math.MaxInt64)); held < maxPending; {
		line, err := lines.ReadString('\n')
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		s, err := parseSample(line)
		s.offset, in.next = in.next, in.next+uint64(len(line))
		if table := tenantPrefix + s.tenant; err != nil {
			log.Printf("the line at offset %d is left out: %v", s.offset, err)
		} else if s.offset >= in.readFrom(table) {
			in.pending[table], held = append(in.pending[table], s), held+1
		}
	}
	return nil
}

// readFrom returns the offset from which all of a table's samples are pending.
func (in *ingester) readFrom(table string) uint64 {
	since, moved := in.since[table]
	if !moved {
		since = in.start
	}
	return max(since, in.offsets[table])
}

func (in *ingester) flush(ctx context.Context) error {
	unprepared := in.prepareTables(ctx)
	var appends []client.Append
	for table, samples := range in.pending {
		if !in.prepared[table] {
			continue
		}
		if n := fitting(samples); n < len(samples) {
			appends = append(appends, in.appendOf(table, samples[n].offset, samples[:n]))
		} else {
			appends = append(appends, in.appendOf(table, in.next, samples))
		}
	}
	// The samples that are pending now are not yet safe, so this is the point that the flush before has reached.
	if safe := in.safePoint(); safe > in.readFrom(progressTable) && in.prepared[progressTable] {
		appends = append(appends, in.appendOf(progressTable, safe, nil))
	}
	appending, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_ = in.tamp.AppendAll(appending, appends) // Each append has its own outcome.
	failures := []error{unprepared}
	for _, a := range appends {
		failures = append(failures, in.settle(a))
	}
	if refused := slices.DeleteFunc(appends, func(a client.Append) bool { return !a.ReadAgain }); len(refused) > 0 {
		failures = append(failures, in.readAgain(ctx, refused))
	}
	return errors.Join(failures...)
}

// fitting returns how many of a table's samples one append can take.
func fitting(samples []sample) int {
	windows := map[int64]bool{}
	for i, s := range samples {
		if windows[windowOf(s.time)] = true; len(windows) > maxWindows {
			return i
		}
	}
	return len(samples)
}

// readAgain goes back in the log, after a recovery or a restore. Other tables may have lost samples too, and their tenants
// may send no more. So it reads each table's samples from its stored offset.
func (in *ingester) readAgain(ctx context.Context, refused []client.Append) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	stored, err := in.tamp.Offsets(ctx, in.producer, "metrics")
	if err != nil {
		stored = map[string]uint64{}
	}
	for _, a := range refused {
		stored[a.Table] = a.Next
	}
	in.goBack(stored, refused[0].Table)
	return err
}

// followDoubts goes back in the log for the tables that have lost samples, even if no append to them is refused since their tenants are quiet.
func (in *ingester) followDoubts(ctx context.Context) error {
	if in.doubts == nil {
		answer, known := make(chan doubts, 1), maps.Clone(in.offsets)
		in.doubts = answer
		go func() {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			stored, err := in.tamp.OffsetsInDoubt(ctx, in.producer, "metrics")
			answer <- doubts{stored, known, err}
		}()
	} else if len(in.doubts) == 0 {
		return nil
	}
	select {
	case d := <-in.doubts:
		in.doubts = nil
		// The answer is out of date for a table that has had an append since.
		maps.DeleteFunc(d.stored, func(table string, offset uint64) bool {
			return offset >= in.readFrom(table) || in.offsets[table] != d.known[table]
		})
		if len(d.stored) > 0 {
			in.goBack(d.stored, slices.Min(slices.Collect(maps.Keys(d.stored))))
		}
		return d.err
	case <-time.After(doubtsTimeout):
		return nil
	}
}

// goBack reads some tables' samples again from their stored offsets.
func (in *ingester) goBack(stored map[string]uint64, cause string) {
	in.next = in.safePoint()
	clear(in.pending)
	for table, offset := range stored {
		in.offsets[table], in.since[table], in.next = offset, offset, min(in.next, offset)
	}
	log.Printf("table %s may lack samples, so the log is read again from offset %d", cause, in.next)
}

func (in *ingester) safePoint() uint64 {
	safe := in.next
	for _, samples := range in.pending {
		safe = min(safe, samples[0].offset)
	}
	return safe
}

func (in *ingester) appendOf(table string, to uint64, samples []sample) client.Append {
	return client.Append{
		Table: table, Producer: in.producer, From: in.offsets[table], To: to, ReadFrom: new(in.readFrom(table)),
		Write: func(ctx context.Context, ingest *client.Ingest) ([]*tampv1.Run, error) {
			return in.upload(ctx, ingest, samples)
		},
	}
}

// settle forgets the samples that a table now has, whichever replica added them. It returns what an operator should know.
func (in *ingester) settle(a client.Append) error {
	if a.Next < a.From {
		// The table was dropped, or has lost commits. In the second case, the next append is told to read again.
		in.since[a.Table] = *a.ReadFrom
	}
	in.offsets[a.Table] = a.Next
	in.pending[a.Table] = slices.DeleteFunc(in.pending[a.Table], func(s sample) bool { return s.offset < a.Next })
	if len(in.pending[a.Table]) == 0 {
		delete(in.pending, a.Table)
	}
	switch {
	case len(a.SetAside) > 0:
		return fmt.Errorf("table %s left out the samples from before %v, which have expired", a.Table, time.Unix(a.SetAside[0].Cutoff, 0).UTC())
	case a.Outcome == client.OutcomeNoTable:
		delete(in.prepared, a.Table)
	case a.Err == nil, a.Outcome == client.OutcomeWrongOffset, a.Outcome == client.OutcomeSequenceUsed:
		return nil // Another replica may have got there first.
	}
	return fmt.Errorf("table %s: %w", a.Table, a.Err)
}

// upload writes a run for each hour.
func (in *ingester) upload(ctx context.Context, ingest *client.Ingest, samples []sample) (runs []*tampv1.Run, _ error) {
	windows := map[int64][]format.Row{}
	for _, s := range samples {
		windows[windowOf(s.time)] = append(windows[windowOf(s.time)], s.row())
	}
	w, err := format.NewRunWriter(ctx, worker.NewTask(ingest.Lease.Lease, in.store, ingest), sstable.Format)
	if err != nil {
		return nil, err
	}
	defer w.Close()
	for _, window := range slices.Sorted(maps.Keys(windows)) {
		files, err := w.WriteRun(windows[window])
		if err != nil {
			return nil, err
		}
		runs = append(runs, &tampv1.Run{Window: window, Files: files})
	}
	return runs, nil
}

// prepareTables makes the tables of new tenants. It also mends one whose ingester was killed before it had set the retention.
func (in *ingester) prepareTables(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	tables := append(slices.Collect(maps.Keys(in.pending)), progressTable)
	tables = slices.DeleteFunc(tables, func(table string) bool { return in.prepared[table] })
	failures := make([]error, len(tables))
	var group errgroup.Group
	group.SetLimit(32)
	for i, table := range tables {
		group.Go(func() error {
			failures[i] = in.prepare(ctx, table)
			return nil
		})
	}
	_ = group.Wait()
	for i, table := range tables {
		in.prepared[table] = failures[i] == nil
	}
	return errors.Join(failures...)
}

func (in *ingester) prepare(ctx context.Context, name string) error {
	table, err := in.tamp.GetTable(ctx, name)
	if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
		// With packs, one flush uploads an object for each shard, and not one for each tenant.
		table, err = in.tamp.CreateTable(ctx, &tampv1.TableSpec{
			Name: name, Format: sstable.Name, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, Packs: tampv1.Packs_PACKS_ON,
		})
	}
	// A table that has been written to keeps what an operator has given it.
	if err != nil || table.GetRetention() != nil || table.GetIngestedBytes() > 0 {
		return err
	}
	seconds := int64(in.keep.Seconds())
	_, err = in.tamp.AlterTable(ctx, &tampv1.AlterTableRequest{
		Table: name, Id: table.GetId(), Revision: table.GetRevision(),
		Retention: &tampv1.Retention{Seconds: uint64(seconds), WindowSeconds: windowSeconds, Cutoff: time.Now().Unix() - seconds - windowSeconds},
	})
	return err
}

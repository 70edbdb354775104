package lab

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/s3store"
)

// levels are all that could grow under a steady load, at the end of one window.
type levels struct {
	// Both count from the start of the clock.
	Jobs       uint64 `json:"jobs"`
	NarrowJobs uint64 `json:"narrow_jobs"`

	// These are by the name of a process. The workers' figure is that of the largest.
	RSSMiB    map[string]uint64 `json:"rss_mib"`
	FolderMiB map[string]uint64 `json:"folder_mib"`

	BacklogRuns  uint64 `json:"backlog_runs"`
	ReadyJobs    uint64 `json:"ready_jobs"`
	LiveBytes    uint64 `json:"live_bytes"`
	GarbageBytes uint64 `json:"garbage_bytes"`
	GarbageLagMs uint64 `json:"garbage_lag_ms"`
	Packs        uint64 `json:"packs"`
	PackBytes    uint64 `json:"pack_bytes"`
	BackupFiles  uint64 `json:"backup_files"`
	BackupBytes  uint64 `json:"backup_bytes"`
	// Census is set only if one ended in this window.
	Census *census `json:"census,omitempty"`
	// Failure says why the cluster's figures are missing.
	Failure string `json:"failure,omitempty"`
}

// A census is what a listing of the whole store found.
type census struct {
	Seconds float64     `json:"took_s"`
	Files   objectCount `json:"files"`
	Packs   objectCount `json:"packs"`
	Chain   objectCount `json:"chain"`
}

type objectCount struct {
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
}

// A gauge adds levels to the time series.
type gauge struct {
	*bench
	store  *s3store.Store
	census atomic.Pointer[census]
	// samples is nil unless a file was asked for, and failed is its first error.
	samples *os.File
	failed  error
}

func newGauge(b *bench, store *s3store.Store) (g *gauge, err error) {
	g = &gauge{bench: b, store: store}
	if b.steady.samples != "" {
		g.samples, err = os.Create(b.steady.samples)
	}
	return g, err
}

func (g *gauge) close() error {
	if g.samples == nil {
		return nil
	}
	return errors.Join(g.failed, g.samples.Close())
}

// fill completes a point, and saves it.
func (g *gauge) fill(ctx context.Context, p *point) {
	l := &levels{
		Jobs: g.tally.jobs.Load(), NarrowJobs: g.tally.narrow.Load(), Census: g.census.Swap(nil),
		RSSMiB: map[string]uint64{"lab": residentBytes(os.Getpid()) >> 20}, FolderMiB: map[string]uint64{},
	}
	for _, process := range g.cluster.local.Processes() {
		l.RSSMiB[process.Name], l.FolderMiB[process.Name] = residentBytes(process.PID())>>20, folderBytes(process.DataDir)>>20
	}
	for _, worker := range g.fleet.processes {
		l.RSSMiB["workers"] = max(l.RSSMiB["workers"], residentBytes(worker.Process.Pid)>>20)
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	overview, err := g.cluster.client(0).Overview(ctx, g.cluster.addresses[0], "")
	if err != nil {
		l.Failure = err.Error()
	}
	t := overview.GetTotals()
	l.BacklogRuns, l.ReadyJobs, l.LiveBytes = t.GetBacklogRuns(), t.GetReadyJobs(), t.GetBytes()
	l.GarbageBytes, l.GarbageLagMs, l.Packs, l.PackBytes = t.GetGarbageBytes(), t.GetGarbageLagMs(), t.GetPacks(), t.GetPackBytes()
	l.BackupFiles, l.BackupBytes = t.GetBackupFiles(), t.GetBackupBytes()
	if p.levels = l; g.samples != nil {
		g.failed = cmp.Or(g.failed, json.NewEncoder(g.samples).Encode(p))
	}
}

// countObjectsFor takes a census now and then, until the time is up. One that is under way then is given up.
func (g *gauge) countObjectsFor(ctx context.Context, length time.Duration) error {
	timed, cancel := context.WithTimeout(ctx, length)
	defer cancel()
	root := g.cluster.settings.GetRoot()
	for began := time.Now(); sleep(timed, time.Until(began.Add(g.steady.censusEvery))); {
		began = time.Now()
		var c census
		err := g.store.Walk(timed, "", func(object s3store.Entry) {
			kind := &c.Files
			if strings.HasPrefix(object.Path, chain.Prefix(root)) {
				kind = &c.Chain
			} else if _, packed := packname.ParsePath(root, object.Path); packed {
				kind = &c.Packs
			}
			kind.Objects++
			kind.Bytes += object.Bytes
		})
		if timed.Err() != nil {
			break
		} else if err != nil {
			return fmt.Errorf("list the store: %w", err)
		}
		c.Seconds = round(time.Since(began).Seconds())
		g.census.Store(&c)
	}
	return context.Cause(ctx)
}

// residentBytes is a process's memory, or 0 on any system but Linux.
func residentBytes(pid int) uint64 {
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	var size, pages uint64
	_, _ = fmt.Sscan(string(statm), &size, &pages)
	return pages * uint64(os.Getpagesize())
}

package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

// mergeFlags shape the scenario "merge".
type mergeFlags struct {
	shape, inputs, sortBy, keep string
	fileMB                      float64
	storeDelay                  time.Duration
	backlog                     uint
}

var merge = scenario{
	name:      "merge",
	about:     "One job of large files, through a real store and a real worker on one core.",
	realFiles: true,
	defaults:  func(c *config) { c.tables = 1 },
	flags: func(c *config, f *flag.FlagSet) {
		m := &c.merge
		f.StringVar(&m.shape, "shape", "small", "rows of the sstables: small (24 bytes) or wide (224)")
		f.Float64Var(&m.fileMB, "file-mb", 20, "size of each sstable")
		f.StringVar(&m.inputs, "inputs", "", "merge the Parquet files of this `folder` instead")
		f.StringVar(&m.sortBy, "sort-by", "", "with --inputs: their sort `columns`, separated by commas")
		f.StringVar(&m.keep, "keep", "", "copy the inputs to in/ and the outputs to out/ under this `folder`")
		f.DurationVar(&m.storeDelay, "store-delay", 0, "time added to each request to the store")
		f.UintVar(&m.backlog, "backlog", 0, "then give the worker this many such jobs at once")
		f.StringVar(&c.workerProgram, "worker", "", "run this `program`, another build of tamp, as the worker (default: the lab's own)")
	},
	check: func(c *config) error {
		switch m := c.merge; {
		case c.cluster != "":
			return errors.New("merge needs a cluster of its own")
		case rowShapes[m.shape] == rowShape{} || !(m.fileMB > 0):
			return errors.New("--shape must be small or wide, and --file-mb above 0")
		case (m.inputs == "") != (m.sortBy == ""):
			return errors.New("--inputs and --sort-by go together")
		}
		return nil
	},
	run: runMerge,
}

type mergeReport struct {
	Format          string  `json:"format"`
	InputMB         float64 `json:"input_mb"`
	OutputMB        float64 `json:"output_mb"`
	OutputFiles     int     `json:"output_files"`
	Rows            uint64  `json:"rows"`
	FirstJobCPUS    float64 `json:"first_job_cpu_s"`
	WorkerCPUS      float64 `json:"worker_cpu_s"`
	MBPerCoreS      float64 `json:"mb_per_core_s"`
	RowsPerCoreS    float64 `json:"rows_per_core_s"`
	WorkerPeakMiB   uint64  `json:"worker_peak_mib"`
	Requests        uint64  `json:"requests"`
	FetchedPerInput float64 `json:"fetched_per_input_byte"`
	BacklogSPerJob  float64 `json:"backlog_s_per_job,omitempty"`
	CoreBusyPercent float64 `json:"core_busy_percent,omitempty"`
}

// A mergeRun is the table of that scenario.
type mergeRun struct {
	*bench
	store  *s3store.Store
	format format.Format
	spec   *tampv1.TableSpec
	ingest *client.Ingest
}

func runMerge(ctx context.Context, b *bench) error {
	direct := b.cluster.settings.GetStore()
	store, err := openStore(direct, b.cluster.credentials)
	if err != nil {
		return err
	}
	defer store.Close()
	meter, err := meterStore(ctx, b.cluster.client(0), direct, b.merge.storeDelay)
	if err != nil {
		return err
	}
	defer meter.close()
	worker, err := startLoneWorker(ctx, b.cluster, b.workerProgram)
	if err != nil {
		return err
	}
	defer worker.stop()

	// A worker reads its first job's outputs back, and later only a sample. So the same merge is done twice.
	var m *mergeRun
	var inputs, outputs []*tampv1.Run
	var used usage
	var cpu [2]time.Duration
	var peak uint64
	for round := range cpu {
		m, b.tally = &mergeRun{bench: b, store: store}, newTally()
		if inputs, err = m.upload(ctx, round); err != nil {
			return err
		}
		b.sayf("merging")
		before, _, err := worker.usage()
		if err != nil {
			return err
		}
		meter.count(inputs[0].GetFiles()[0].GetPath())
		used, err = b.cluster.usageDuring(ctx, func() (err error) {
			outputs, err = m.commitAndAwait(ctx, inputs, 1)
			return err
		})
		if err != nil {
			return fmt.Errorf("%w\n%s", err, worker.stop())
		}
		if cpu[round], peak, err = worker.usage(); err != nil {
			return err
		}
		cpu[round] -= before
	}
	in, out := bytesOf(inputs), bytesOf(outputs)
	r := &mergeReport{
		Format: m.format.Name(), InputMB: ratio(in, 1e6), OutputMB: ratio(out, 1e6), OutputFiles: int(contentsOf(outputs).Files), Rows: contentsOf(inputs).Rows,
		FirstJobCPUS: round(cpu[0].Seconds()), WorkerCPUS: round(cpu[1].Seconds()), WorkerPeakMiB: peak >> 20, Requests: meter.requests.Load(), FetchedPerInput: ratio(meter.fetched.Load(), in),
	}
	r.MBPerCoreS, r.RowsPerCoreS = ratio(r.InputMB, cpu[1].Seconds()), ratio(r.Rows, cpu[1].Seconds())
	b.tally.jobs.Add(1)
	b.tally.inputs.Add(uint64(len(inputs)))
	b.tally.retired.Add(uint64(max(len(inputs)-r.OutputFiles, 0)))
	b.tally.mergedBytes.Add(out)
	b.fillReport(timed{usage: used, workerCPU: cpu[1]})
	b.report.mergeReport, b.report.Slots, b.report.Workers, b.report.WorkerProcesses = r, 1, 1, 1

	if b.merge.backlog > 0 {
		if err := m.drainBacklog(ctx, worker, inputs, r); err != nil {
			return err
		}
	}
	b.sayf("checking every row")
	return errors.Join(m.compare(ctx, inputs, outputs), m.keep(ctx, "in", inputs), m.keep(ctx, "out", outputs))
}

// drainBacklog commits copies of the inputs to other cells, and times the worker until each has been merged.
func (m *mergeRun) drainBacklog(ctx context.Context, worker *workerProgram, inputs []*tampv1.Run, r *mergeReport) (err error) {
	if m.ingest, err = m.beginIngest(ctx, m.cluster.client(0), m.spec.GetName()); err != nil {
		return err
	}
	_ = m.ingest.Location() // It is the meter's, and so leads to the same store.
	copies := make([]*tampv1.Run, int(m.merge.backlog)*len(inputs))
	err = parallel(ctx, len(inputs), len(copies), func(ctx context.Context, i int) error {
		original := inputs[i%len(inputs)].GetFiles()[0]
		file := proto.CloneOf(original)
		file.Path = m.ingest.Path(strconv.Itoa(i))
		copies[i] = &tampv1.Run{Window: int64(1 + i/len(inputs)), Files: []*tampv1.File{file}}
		return m.store.Copy(ctx, original.GetPath(), file.GetPath(), int64(file.GetBytes()))
	})
	before, _, usageErr := worker.usage()
	if err := errors.Join(err, usageErr); err != nil {
		return err
	}
	m.sayf("merging the backlog")
	began := time.Now()
	if _, err := m.commitAndAwait(ctx, copies, 1+int(m.merge.backlog)); err != nil {
		return err
	}
	seconds := time.Since(began).Seconds()
	after, peak, err := worker.usage()
	r.BacklogSPerJob, r.CoreBusyPercent, r.WorkerPeakMiB = ratio(seconds, float64(m.merge.backlog)), ratio(100*(after-before).Seconds(), seconds), peak>>20
	return err
}

// upload makes the table, and stores its inputs under one ingest's lease.
func (m *mergeRun) upload(ctx context.Context, round int) (runs []*tampv1.Run, err error) {
	c, count := m.cluster.client(0), m.fanIn
	m.format, m.spec = sstable.Format, &tampv1.TableSpec{Name: fmt.Sprintf("%s-merged%d", m.name, round)}
	var names []string
	if m.merge.inputs != "" {
		names, _ = filepath.Glob(filepath.Join(m.merge.inputs, "*.parquet"))
		if len(names) < 2 {
			return nil, fmt.Errorf("%s must have two files or more named *.parquet", m.merge.inputs)
		}
		options, _ := json.Marshal(map[string]any{"sort_by": strings.Split(m.merge.sortBy, ",")})
		m.format, count = parquet.Format, len(names)
		m.spec.FormatOptions, m.spec.MergeRule = string(options), tampv1.MergeRule_MERGE_RULE_APPEND_ONLY
	}
	m.spec.Format, m.spec.Policy = m.format.Name(), &tampv1.Policy{FanIn: uint32(count)}
	if _, err := c.CreateTable(ctx, m.spec); err != nil {
		return nil, err
	}
	if m.ingest, err = m.beginIngest(ctx, c, m.spec.GetName()); err != nil {
		return nil, err
	}
	m.sayf("uploading %d files", count)
	runs = make([]*tampv1.Run, count)
	return runs, parallel(ctx, 4, count, func(ctx context.Context, i int) (err error) {
		var file *tampv1.File
		if names == nil {
			file, err = m.uploadSstable(ctx, worker.NewTask(m.ingest.Lease.Lease, m.store, m.ingest), i)
		} else {
			file, err = m.uploadParquet(ctx, i, names[i])
		}
		runs[i] = &tampv1.Run{Files: []*tampv1.File{file}}
		return err
	})
}

func (m *mergeRun) uploadParquet(ctx context.Context, i int, name string) (*tampv1.File, error) {
	data, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	return parquet.Upload(ctx, m.cluster.client(0), m.store, m.ingest, strconv.Itoa(i)+".parquet", bytes.NewReader(data), int64(len(data)))
}

// commitAndAwait returns the table's runs, once each of its cells has only one.
func (m *mergeRun) commitAndAwait(ctx context.Context, inputs []*tampv1.Run, cells int) (outputs []*tampv1.Run, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, checkTimeout, errors.New("the files were not merged"))
	defer cancel()
	m.tally.began.Store(time.Now().UnixNano())
	if _, err := m.ingest.Commit(ctx, inputs...); err != nil {
		return nil, err
	}
	m.tally.ingested(bytesOf(inputs))
	err = await(ctx, func() (bool, error) {
		listing, err := m.cluster.client(0).List(ctx, &tampv1.ListFilesRequest{Table: m.spec.GetName()})
		outputs, m.spec = listing.GetRuns(), listing.GetTable().GetSpec()
		return len(outputs) == cells, err
	})
	m.tally.lastAnswer.Store(time.Now().UnixNano())
	return outputs, err
}

// compare requires a scan to give the same rows, in the same order, after the merge as before it.
func (m *mergeRun) compare(ctx context.Context, inputs, outputs []*tampv1.Run) error {
	var sums [2]uint64
	err := parallel(ctx, 2, 2, func(ctx context.Context, i int) error {
		return format.Scan(ctx, m.store, m.format, m.spec, [][]*tampv1.Run{inputs, outputs}[i], func(_ *tampv1.Run, row *format.Row) error {
			sums[i] = mix(sums[i], xxhash.Sum64(row.Key), xxhash.Sum64(row.Value))
			return nil
		})
	})
	if err == nil && sums[0] != sums[1] {
		err = errors.New("the outputs' rows differ from the inputs'")
	}
	return err
}

func (m *mergeRun) keep(ctx context.Context, folder string, runs []*tampv1.Run) error {
	if m.merge.keep == "" {
		return nil
	}
	folder = filepath.Join(m.merge.keep, folder)
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return err
	}
	for r, run := range runs {
		for f, file := range run.GetFiles() {
			body, err := m.store.Get(ctx, file.GetPath(), 0, int64(file.GetBytes()))
			if err != nil {
				return err
			}
			data, err := io.ReadAll(body)
			name := filepath.Join(folder, fmt.Sprintf("%03d-%03d%s", r, f, filepath.Ext(file.GetPath())))
			if err := errors.Join(err, body.Close(), os.WriteFile(name, data, 0o644)); err != nil {
				return err
			}
		}
	}
	return nil
}

func bytesOf(runs []*tampv1.Run) (n uint64) {
	for _, run := range runs {
		for _, file := range run.GetFiles() {
			n += file.GetBytes()
		}
	}
	return n
}

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/exec"
	"github.com/quarrystone/tamp/internal/builtin"
	"github.com/quarrystone/tamp/internal/heap"
	"github.com/quarrystone/tamp/internal/procs"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// programBytes is about what an idle worker takes, mostly in code, which Go's memory limit does not count.
const programBytes = 72 << 20

// shareMemory divides what a worker's process may use. Its jobs' budget leaves a quarter of the heap for garbage.
func shareMemory(process uint64) (heapBytes, jobBytes uint64) {
	heapBytes = min(max(process-min(process, programBytes), process/2), math.MaxInt64)
	return heapBytes, heapBytes - heapBytes/4
}

type workerCmd struct {
	clusterFlag
	Slots         uint          `placeholder:"N" help:"Jobs to run at once. Default: three for each core if memory allows, or one with --exec."`
	Name          string        `help:"Names this worker in \"tamp jobs\". Each needs its own. Default: the host and process."`
	Build         string        `help:"Names the code that merges, so that its runs can be traced and it can be blocked. Default: this binary's version."`
	Memory        byteSize      `placeholder:"SIZE" help:"What this process may take. A job that does not fit waits, merges in passes, or goes to a larger worker. By default, jobs get half of what the machine or cgroup allows."`
	Disk          byteSize      `placeholder:"SIZE" help:"What jobs may keep in TMPDIR. A job that does not fit waits, or is made smaller. Default: the disk's free space."`
	Grace         time.Duration `default:"20s" help:"When told to stop, give running jobs this long to finish before handing them back."`
	Format        string        `help:"Merge only tables of this format. Default: all that are built in."`
	Exec          []string      `sep:"none" anyBytes:"" mayBeEmpty:"" placeholder:"WORD" help:"Merge --format with this program, which no shell reads: repeat the flag for each argument. It gets no AWS_ variable."`
	Transforms    bool          `help:"The program of --exec also downsamples, when its job has a transform."`
	Slices        bool          `help:"The program of --exec also does the parts of large merges: it honours a job's slice and cut keys."`
	ExecTimeout   time.Duration `default:"30m" help:"Kill the program if one job takes this long."`
	MetricsListen string        `placeholder:"HOST:PORT" help:"Serve Prometheus metrics at /metrics on this address, to anyone who can connect."`
	logFlags
	traceFlags
}

func (c *workerCmd) mergers() (map[string]worker.Merger, error) {
	if c.Transforms && (len(c.Exec) == 0 || c.Format == "parquet") {
		return nil, errors.New("--transforms goes with --exec, for a format other than Parquet")
	}
	if c.Slices && (len(c.Exec) == 0 || c.Format == "parquet") {
		return nil, errors.New("--slices goes with --exec, for a format other than Parquet")
	}
	if len(c.Exec) > 0 {
		if c.Format == "" {
			return nil, errors.New("--exec needs --format, to say which tables the program merges")
		}
		program, err := exec.New(c.Exec, c.ExecTimeout)
		var merger worker.Merger = program
		if c.Transforms {
			merger = program.Transforming(c.Format)
		}
		if c.Slices {
			merger = exec.Slicing(merger, c.Format)
		}
		return map[string]worker.Merger{c.Format: merger}, err
	}
	mergers := map[string]worker.Merger{}
	for _, f := range builtin.Formats {
		if c.Format == "" || c.Format == f.Name() {
			mergers[f.Name()] = format.Merger(f)
		}
	}
	if len(mergers) == 0 {
		return nil, fmt.Errorf("the format %q is not built in; name a program that merges it with --exec", c.Format)
	}
	return mergers, nil
}

func (*workerCmd) Help() string {
	return "It learns the store's address from the cluster, and takes its keys from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY or ~/.aws/credentials. On SIGTERM it takes no more jobs, and hands back those that outlast --grace."
}

func (c *workerCmd) Run(ctx context.Context, out *console) error {
	mergers, err := c.mergers()
	if err != nil {
		return usageError{err}
	}
	defer heap.Tune(heap.WorkerGrowthBytes)()
	heapBytes, jobBytes := shareMemory(uint64(c.Memory))
	if heapBytes > 0 && os.Getenv("GOMEMLIMIT") == "" {
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(heapBytes)))
	}
	logger := c.logger(out)
	config := worker.Config{
		Mergers: mergers, Slots: int(c.Slots), MemoryBytes: jobBytes, DiskBytes: uint64(c.Disk), Grace: c.Grace,
		Name: c.Name, Build: cmp.Or(c.Build, version()), Logger: logger,
		Cores: runtime.GOMAXPROCS(0), // Before FitWorker changes it.
	}
	config.Slots = config.SlotCount()
	defer procs.FitWorker(config.Slots)()
	if c.MetricsListen != "" {
		stop, err := serveWorkerMetrics(c.MetricsListen, &config)
		if err != nil {
			return err
		}
		defer stop()
	}
	if c.TraceEndpoint != "" {
		tracer, err := c.startTracer(ctx, "tamp-worker", c.Name, logger)
		if err != nil {
			return err
		}
		defer tracer.Close()
		tracer.Follow(&config)
	}
	cl, nodes, err := c.dial(logger)
	if err != nil {
		return err
	}
	defer cl.Close()
	// A worker may well start before its cluster.
	var node *tampv1.NodeStatus
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, 5*time.Second) {
		if node, err = askSettings(ctx, cl, nodes); err == nil {
			break
		}
		logger.Warn("waiting for the cluster", "cause", err)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pause):
		}
	}
	store, err := openStore(node)
	if err != nil {
		return err
	}
	defer store.Close()
	config.Store = store
	logger.Info("working", "store", node.Settings.Store.Endpoint, "build", config.Build)
	return worker.Run(ctx, cl, config)
}

// askSettings makes one short attempt to get a status with the current settings.
func askSettings(ctx context.Context, cl *client.Client, nodes addresses) (*tampv1.NodeStatus, error) {
	if _, err := findNode(ctx, cl, nodes, (*tampv1.NodeStatus).GetServing); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	return cl.Status(ctx)
}

package lab

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/quarrystone/tamp/internal/heap"
	"github.com/quarrystone/tamp/internal/procs"
)

// workerVariable holds the spec of a worker process.
const workerVariable = "TAMP_LAB_WORKER"

// A fleet is the workers of one timed part.
type fleet struct {
	began   time.Time
	started chan struct{} // Closed once began is set.
	cancel  context.CancelFunc
	running sync.WaitGroup
	// processes is by worker, and nil for those that run in the lab's own.
	processes []*exec.Cmd
}

// connectFleet returns once every worker is connected. A worker that fails later calls fail.
func (b *bench) connectFleet(ctx context.Context, resultRate float64, fail func(error)) (*fleet, error) {
	f := &fleet{started: make(chan struct{}), processes: make([]*exec.Cmd, b.workerProcesses)}
	b.fleet = f
	ctx, f.cancel = context.WithCancel(ctx)
	spec := workerSpec{
		Workers: b.workers(), Addresses: b.cluster.addresses, Login: b.cluster.workerLogin, Format: b.name, Seed: b.seed, Overwrite: b.overwrites(),
		JobDuration: b.jobDuration, LongJobs: b.longJobs, LongJobDuration: b.longJobDuration(), ResultRate: resultRate,
		standIns: b.standIns, pretender: b.cluster.distant,
	}
	if b.scenario.realFiles {
		spec.Store, spec.Credentials = b.cluster.settings.GetStore(), b.cluster.workerCredentials
	}
	launch := f.launchHere
	if b.workerProcesses > 0 {
		launch = f.launchProcess
	}
	err := parallel(ctx, 16, spec.Workers, func(_ context.Context, i int) error {
		spec := spec
		spec.Index, spec.Slots = i, (b.slots+i)/spec.Workers
		run, err := launch(ctx, spec, b.settle)
		if err != nil {
			return fmt.Errorf("start worker %d: %w", i, err)
		}
		f.running.Go(func() {
			if err := run(); ctx.Err() == nil {
				fail(errors.Join(fmt.Errorf("worker %d ended early", i), err))
			}
		})
		return nil
	})
	if err != nil {
		f.stop()
		return nil, err
	}
	return f, nil
}

func (b *bench) longJobDuration() time.Duration {
	return time.Duration(b.cluster.settings.GetLeaseMs()) * time.Millisecond * 21 / 10
}

// start lets the workers poll.
func (f *fleet) start(began time.Time) {
	f.began = began
	close(f.started)
}

func (f *fleet) waitForStart(ctx context.Context) bool {
	select {
	case <-f.started:
		return true
	case <-ctx.Done():
		return false
	}
}

// stop returns once every attempt is reported. It gives the CPU time of the worker processes, from their launch.
func (f *fleet) stop() (cpu time.Duration) {
	f.cancel()
	f.running.Wait()
	for _, p := range f.processes {
		if p != nil && p.ProcessState != nil {
			cpu += p.ProcessState.UserTime() + p.ProcessState.SystemTime()
		}
	}
	return cpu
}

func (f *fleet) launchHere(ctx context.Context, spec workerSpec, report func(attempt)) (run func() error, err error) {
	w, err := connectWorker(ctx, spec, report)
	if err != nil {
		return nil, err
	}
	return func() error {
		defer w.client.Close()
		if !f.waitForStart(ctx) {
			return nil
		}
		return w.run(ctx, f.began)
	}, nil
}

// launchProcess runs this executable again. The child writes one byte when it is connected, polls once it
// has read the starting time, writes each attempt as it ends, and stops when its standard input does.
func (f *fleet) launchProcess(ctx context.Context, spec workerSpec, report func(attempt)) (run func() error, err error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(spec)
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, executable)
	cmd.Env, cmd.Stderr = append(os.Environ(), workerVariable+"="+string(encoded)), os.Stderr
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	cmd.Cancel, cmd.WaitDelay = stdin.Close, 20*time.Second
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	f.processes[spec.Index] = cmd
	attempts := bufio.NewReader(stdout)
	if _, err := attempts.ReadByte(); err != nil {
		return nil, errors.Join(err, cmd.Wait())
	}
	return func() error {
		if f.waitForStart(ctx) {
			_ = binary.Write(stdin, binary.LittleEndian, f.began.UnixNano()) // If the child is gone, Wait says why.
		}
		for a := (attempt{}); binary.Read(attempts, binary.LittleEndian, &a) == nil; {
			report(a)
		}
		return cmd.Wait()
	}, nil
}

func runWorkerProcess(encoded string, in io.Reader, out io.Writer) error {
	// Ctrl-C reaches the whole process group, and the lab picks the order of stopping.
	signal.Ignore(syscall.SIGINT)
	defer heap.Tune(heap.WorkerGrowthBytes)() // As "tamp worker" does.
	var spec workerSpec
	if err := json.Unmarshal([]byte(encoded), &spec); err != nil {
		return err
	}
	defer procs.FitWorker(spec.Slots)() // This too.
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	// The lab always reads, so a write waits for no more than a moment. If the lab is gone, in ends too.
	var writing sync.Mutex
	w, err := connectWorker(ctx, spec, func(a attempt) {
		writing.Lock()
		defer writing.Unlock()
		_ = binary.Write(out, binary.LittleEndian, &a)
	})
	if err != nil {
		return err
	}
	defer w.client.Close()
	if _, err := out.Write([]byte{1}); err != nil {
		return err
	}
	var began int64
	if err := binary.Read(in, binary.LittleEndian, &began); errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	go func() {
		_, _ = io.Copy(io.Discard, in)
		stop()
	}()
	return w.run(ctx, time.Unix(0, began))
}

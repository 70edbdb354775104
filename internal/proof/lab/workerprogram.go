package lab

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/dev/local"
)

// A workerProgram is a process of "tamp worker", with its default settings.
type workerProgram struct {
	pid int
	// stop ends it, and returns its log.
	stop func() string
}

// startLoneWorker returns a worker on one processor, once it is waiting for a job.
func startLoneWorker(ctx context.Context, c *cluster, program string) (*workerProgram, error) {
	w, err := startWorkerProgram(c, program, 1)
	if err != nil {
		return nil, err
	}
	if err := c.awaitPolls(ctx, 1); err != nil {
		return nil, fmt.Errorf("%w\n%s", err, w.stop())
	}
	return w, nil
}

// startWorkerProgram runs a build of tamp, or the lab's own if program is empty, on so many processors.
func startWorkerProgram(c *cluster, program string, cores int, flags ...string) (*workerProgram, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(cmp.Or(program, executable), slices.Concat([]string{"worker", "--cluster", strings.Join(c.addresses, ",")}, c.workerLogin.Args(), flags)...)
	cmd.Env = os.Environ() // A running cluster's store takes the lab's own keys.
	if c.local != nil {
		cmd.Env = c.workerCredentials.Env()
	}
	cmd.Env = append(cmd.Env, local.ChildVariable+"=1", "GOMAXPROCS="+strconv.Itoa(cores), "TMPDIR="+os.TempDir())
	var log bytes.Buffer
	cmd.Stderr = &log
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	return &workerProgram{pid: cmd.Process.Pid, stop: sync.OnceValue(func() string {
		_ = stdin.Close() // A child ends with its standard input.
		_ = cmd.Wait()
		return log.String()
	})}, nil
}

// usage returns the worker's CPU time and its peak memory so far. It needs Linux.
func (w *workerProgram) usage() (cpu time.Duration, peakBytes uint64, err error) {
	stat, statErr := os.ReadFile(fmt.Sprintf("/proc/%d/stat", w.pid))
	status, statusErr := os.ReadFile(fmt.Sprintf("/proc/%d/status", w.pid))
	if err := errors.Join(statErr, statusErr); err != nil {
		return 0, 0, fmt.Errorf("read the worker's usage, as only Linux gives it: %w", err)
	}
	// After the program's name, the 12th and 13th fields are its user and system times, in hundredths of a second.
	for _, field := range strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))[11:13] {
		ticks, _ := strconv.Atoi(field)
		cpu += time.Duration(ticks) * 10 * time.Millisecond
	}
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(peak, &peakBytes)
	return cpu, peakBytes << 10, err
}

type workerPrograms []*workerProgram

// startWorkerPrograms returns those that it started, even with an error.
func startWorkerPrograms(c *cluster, program string, n, coresEach int) (all workerPrograms, err error) {
	for range n {
		w, err := startWorkerProgram(c, program, coresEach)
		if err != nil {
			return all, err
		}
		all = append(all, w)
	}
	return all, nil
}

// usage returns the CPU time of all the workers, and the peak memory of the largest.
func (all workerPrograms) usage() (cpu time.Duration, peakBytes uint64, err error) {
	for _, w := range all {
		used, peak, err := w.usage()
		if err != nil {
			return 0, 0, err
		}
		cpu, peakBytes = cpu+used, max(peakBytes, peak)
	}
	return cpu, peakBytes, nil
}

// stop ends the workers, and returns their logs.
func (all workerPrograms) stop() string {
	var logs strings.Builder
	for _, w := range all {
		logs.WriteString(w.stop())
	}
	return logs.String()
}

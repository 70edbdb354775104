package exec

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	maxResultBytes = 4 << 20
	// This much of the end of standard error explains a failure.
	stderrBytes = 600
	// strayWait is how long the program's children may go on, or hold its output open, once it has exited.
	strayWait = time.Second
	// While the program runs, its time limit stands in for the cluster's no-progress limit.
	progressInterval = 100 * time.Millisecond
)

// run runs the program and returns what it printed. It calls exited as soon as the program has.
// No process of its group outlives the call.
func (m *Merger) run(ctx context.Context, stdin []byte, scratch string, progress, exited func()) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, m.timeout, fmt.Errorf("it ran past its time limit of %v", m.timeout))
	defer cancel()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	go func() {
		for ticks := time.Tick(progressInterval); ctx.Err() == nil; <-ticks {
			progress()
		}
	}()

	stdout, stderr := &capped{abort: abort}, &tail{}
	cmd := exec.CommandContext(ctx, m.command[0], m.command[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(stdin), stdout, stderr
	cmd.Env = append(slices.DeleteFunc(cmd.Environ(), isForTheStore), "TMPDIR="+scratch)
	cmd.SysProcAttr = ownGroup()
	cmd.WaitDelay = strayWait
	killGroup := sync.OnceValue(func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) })
	cmd.Cancel = killGroup

	// Linux ties the program's death to the thread that started it, so that thread must outlast it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("the merger did not start: %w", err)
	}
	// Once the program is reaped, its id may pass to a stranger's group.
	reap := awaitExit(cmd)
	exited()
	err := awaitGroup(cmd.Process.Pid)
	_ = killGroup() // Usually nothing in it runs by now.
	switch err = cmp.Or(reap(), err); {
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	case errors.Is(err, exec.ErrWaitDelay):
		err = errStray
	case err == nil:
		return stdout.data, nil
	}
	return nil, fmt.Errorf("the merger failed: %w; its standard error ends: %q", err, bytes.TrimSpace(stderr.data))
}

// capped keeps what is written, and aborts the run if that is too much.
type capped struct {
	data  []byte
	abort context.CancelCauseFunc
}

func (c *capped) Write(p []byte) (int, error) {
	if len(c.data)+len(p) > maxResultBytes {
		err := fmt.Errorf("it printed more than %d bytes", maxResultBytes)
		c.abort(err)
		return 0, err
	}
	c.data = append(c.data, p...)
	return len(p), nil
}

// tail keeps the end of what is written.
type tail struct{ data []byte }

func (t *tail) Write(p []byte) (int, error) {
	t.data = append(t.data, p...)
	t.data = t.data[max(0, len(t.data)-stderrBytes):]
	return len(p), nil
}

// The program reads only local files, and every reader of the cluster can see the end of what it logs.
func isForTheStore(variable string) bool { return strings.HasPrefix(variable, "AWS_") }

package chaos

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/dev/local"
)

// The Python client cannot record its calls, so its table stays out of the history and is judged by its rows: every
// snapshot must be exactly the batches up to some number, and have each one that was acknowledged before it.
// An ordinary "tamp worker" merges the table meanwhile.

//go:embed client.py
var pythonScript string

// A pythonDrill is the part of a run's facts that is about the Python client.
type pythonDrill struct{ Appended, Snapshots int }

func (p *plan) pythonTable() string { return "python-" + p.Name }

// runPython runs one command of the script until it ends or ctx kills it, and judges what it printed.
func (r *run) runPython(ctx context.Context, command string) error {
	log, err := os.OpenFile(filepath.Join(r.dir, "logs", "python.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	script, login := exec.CommandContext(ctx, r.python, "-c", pythonScript, command, r.plan.pythonTable()), r.plan.Logins.Root
	script.Env = slices.Concat(os.Environ(), r.cluster.Credentials.Env(), []string{
		"TAMP_CLUSTER=" + strings.Join(r.plan.Addresses, ","), "TAMP_CREDENTIAL=" + login.Credential, "TAMP_CA=" + login.CA,
	})
	script.Stderr = log
	printed, err := script.Output()
	return errors.Join(r.facts.Python.judge(printed), err)
}

func (d *pythonDrill) judge(printed []byte) error {
	for lines := json.NewDecoder(bytes.NewReader(printed)); ; {
		var line struct {
			Appended int
			Snapshot *int
			Exact    bool
		}
		// A killed script may have printed half a line.
		if err := lines.Decode(&line); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch {
		case line.Snapshot == nil:
			d.Appended = max(d.Appended, line.Appended)
		case !line.Exact:
			return found(3, "wrong rows", "a snapshot of the Python client is not exactly the first %d batches", *line.Snapshot)
		case *line.Snapshot < d.Appended:
			return found(2, "stale read", "a snapshot of the Python client has %d batches, after %d were acknowledged", *line.Snapshot, d.Appended)
		default:
			d.Snapshots++
		}
	}
}

func (r *run) preparePython(ctx context.Context) error {
	if err := r.runPython(ctx, "create"); err != nil {
		return fmt.Errorf("%s could not make a table (%w); it needs the package tamp", r.python, err)
	}
	table, err := r.operator.GetTable(ctx, r.plan.pythonTable())
	r.cluster.tap.leaveOut(table.GetId())
	return err
}

// drillPython starts the script again whenever a fault ends it, and kills it every few seconds.
func (r *run) drillPython(ctx, loading context.Context) error {
	args := append([]string{"worker", "--cluster", strings.Join(r.plan.Addresses, ",")}, r.plan.Logins.Workers[0].Args()...)
	merger, err := r.cluster.Spawn("parquet-worker", args...)
	if err != nil {
		return err
	}
	for random := r.plan.random(streamPython, 0, 0); sleep(loading, 100*time.Millisecond); {
		untilKilled, kill := context.WithTimeout(loading, between(random, 2*time.Second, 15*time.Second))
		err := r.runPython(untilKilled, "append")
		kill()
		if errors.As(err, new(finding)) {
			return err
		}
	}
	err = await(ctx, patience, time.Second, 3, "tables unreadable", func(ctx context.Context) error { return r.runPython(ctx, "read") })
	if err == nil && r.facts.Python.Appended == 0 {
		err = found(0, "side table not written", "the Python client appended nothing; see logs/python.log")
	}
	return errors.Join(err, stopAll([]*local.Process{merger}))
}

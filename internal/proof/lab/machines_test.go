package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/dev/port"
	"github.com/quarrystone/tamp/internal/proof/lab/timeline"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestTwoMachinesShareABackfillAndGiveOneTimeline(t *testing.T) {
	runTwoMachines(t, "--cells 6 --deep-cells 0 --control 1s",
		"committed 6 jobs", "read back 6 of the 6 cells", "| With no coordinator |", "| Ingest, step 3: commit | 60 |", "| Job, step 3: merging |")
}

func TestTwoMachinesWriteAndCheckOneCellBesideSmallJobs(t *testing.T) {
	runTwoMachines(t, "--big-cell-gb 3 --cells 8 --rate 1",
		"The big cell had 30 runs", "found its 1562400 rows right", "read back 8 of the 8 cells", "| While it merged |", "| Only quiet merges were left |")
}

// runTwoMachines runs a fleet of two with some flags, and requires its timeline to have some texts.
func runTwoMachines(t *testing.T, flags string, wanted ...string) {
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("starts processes, and reads Linux's counts")
	}
	cluster, err := local.Start(t.Context(), local.Config{Nodes: 1, Settings: &tampv1.Settings{DeleteDelayMs: 1000, ShipEveryMs: 1000}})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", cluster.Credentials.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", cluster.Credentials.SecretKey)

	dealer, held, err := port.Hold(0)
	if err != nil {
		t.Fatal(err)
	}
	defer held.Close()

	dirs := []string{filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")}
	labs, ctx := errgroup.WithContext(t.Context())
	for machine, dir := range dirs {
		watching, stop := context.WithCancel(ctx)
		labs.Go(func() error { return timeline.Watch(watching, []string{dir}, nil, nil) })
		labs.Go(func() error {
			defer stop()
			var log bytes.Buffer
			args := fmt.Sprint("fleet --seed 1 --name two --tables 7 --shrink 200 --slots 2 --listings 20 --machines 2 --machine ", machine, " ", flags)
			if err := Bench(ctx, append(strings.Fields(args), "--out", dir, "--dealer", dealer, "--cluster", cluster.Addresses()[0]), &log, &log); err != nil {
				return fmt.Errorf("%w\n%s", err, &log)
			}
			var record timeline.Record
			data, err := os.ReadFile(filepath.Join(dir, "record.json"))
			if err := errors.Join(err, json.Unmarshal(data, &record)); err != nil {
				return err
			}
			if record.IngestedBytes == 0 || record.CheckedRows == 0 {
				return fmt.Errorf("machine %d wrote %d bytes, and read %d rows back", machine, record.IngestedBytes, record.CheckedRows)
			}
			return nil
		})
	}
	if err := labs.Wait(); err != nil {
		t.Fatal(err)
	}
	var tables strings.Builder
	if err := timeline.Report(t.Context(), dirs, &tables, nil); err != nil {
		t.Fatal(err)
	}
	for _, want := range append(wanted, "2 machines", "and 4 slots") {
		if !strings.Contains(tables.String(), want) {
			t.Errorf("the timeline lacks %q:\n%s", want, &tables)
		}
	}
	if strings.Contains(tables.String(), "did not end") || strings.Contains(tables.String(), "had no job") {
		t.Errorf("a phase has no end, or a cell no job:\n%s", &tables)
	}
}

func TestAFleetWritesCellsOfUnequalDepthInFlushes(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes")
	}
	const args = "fleet --json --seed 1 --tables 7 --cells 9 --deep-cells 1 --deep-files 12 --shrink 500 --slots 2 --listings 20 --delete-delay 1s --arrival live --packs --flush 4"
	var out, log bytes.Buffer
	if err := Bench(t.Context(), append(strings.Fields(args), "--out", t.TempDir()), &out, &log); err != nil {
		t.Fatalf("%v\n%s", err, &log)
	}
	if want := `"ingested_files":102`; !strings.Contains(out.String(), want) {
		t.Errorf("the report lacks %s:\n%s", want, &out)
	}
}

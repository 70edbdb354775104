// Command compare runs Tamp and the peers in turn, on the cores that it was
// given, for several rounds, and prints a table. Run it from the peers folder.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
)

var (
	rounds   = flag.Int("rounds", 3, "runs of each system")
	only     = flag.String("systems", "", "the systems to run, separated by commas (default: all but etcd, which needs -etcd-bin)")
	rate     = flag.Int("rate", 0, "compare open loops at this many jobs a second (default: flat out)")
	writers  = flag.Int("writers", 0, "compare the whole cycle, ingests included, from this many writers (default: only grants and commits)")
	jobs     = flag.Int("jobs", 200_000, "with -writers: jobs in each run")
	flush    = flag.Int("flush", 1, "with -writers: files in a call")
	seed     = flag.Uint64("seed", 0, "the first round's seed; each round adds 1 (default: a fresh one)")
	zipf     = flag.String("zipf", "1.1", "Zipf exponent of the jobs' tables")
	pgBin    = flag.String("pg-bin", "", "folder with postgres, initdb and pg_basebackup (default: PATH)")
	etcdBin  = flag.String("etcd-bin", "", "the etcd program")
	port     = flag.String("port", "21000", "first of six loopback ports for the peers")
	jsonPath = flag.String("json", "", "also write every run's own output to this file, one line each")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) (err error) {
	systems, err := choose()
	if err != nil {
		return err
	}
	bin, err := os.MkdirTemp("", "compare-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(bin)) }()
	if err := build(ctx, bin, systems); err != nil {
		return err
	}
	record := io.Discard
	if *jsonPath != "" {
		f, err := os.Create(*jsonPath)
		if err != nil {
			return err
		}
		defer f.Close()
		record = f
	}
	if *seed == 0 {
		*seed = uint64(rand.Uint32()) + 1
	}
	fmt.Printf("%d cores, seeds from %d\n\n", runtime.NumCPU(), *seed)
	for round := range *rounds {
		// The order rotates, so that no system always follows the same one.
		for i := range systems {
			s := systems[(i+round)%len(systems)]
			if err := s.measure(ctx, bin, *seed+uint64(round), record); err != nil {
				return fmt.Errorf("%s, round %d: %w", s.name, round+1, err)
			}
		}
	}
	_, err = fmt.Print(table(systems))
	return err
}

// A system is one row of the table.
type system struct {
	name    string
	program string
	args    []string
	runs    []figures
}

// The peers and the lab name these fields alike.
type figures struct {
	JobsPerS float64 `json:"jobs_per_s"`
	Commit   struct {
		P99 float64 `json:"p99"`
	} `json:"commit_ms"`
	Verified bool `json:"verified"`
}

func choose() ([]*system, error) {
	peer := func(name, args string, more ...string) *system {
		return &system{name: name, program: "peers", args: slices.Concat(strings.Fields(args), more, []string{"-port", *port})}
	}
	tamp := func(name, args string) *system {
		return &system{name: name, program: "tamp-lab", args: strings.Fields("bench " + args + " --json")}
	}
	const postgres = "-peer postgres -pg-set wal_init_zero=off -batch -pg-claim direct -pg-version append "
	all := []*system{
		peer("postgres", postgres+"-lanes 8 -jobs 160000", "-pg-bin", *pgBin),
		peer("postgres-chained", postgres+"-chain -lanes 16 -jobs 160000", "-pg-bin", *pgBin),
		peer("etcd", "-peer etcd -batch -jobs 35000", "-etcd-bin", *etcdBin),
		tamp("tamp-commit", "commit"),
	}
	if *writers > 0 {
		load := fmt.Sprintf(" --writers %d", *writers)
		if *flush > 1 {
			load += fmt.Sprintf(" --flush %d", *flush)
		}
		slice := fmt.Sprintf("-peer postgres -pg-set wal_init_zero=off -batch -pg-schema slice -lanes 4 -fan-in 10 -jobs %d%s", *jobs, load)
		all = []*system{
			peer("postgres-slice", slice, "-pg-bin", *pgBin),
			peer("postgres-upkeep", slice+" -listings 1000 -free", "-pg-bin", *pgBin),
			tamp("tamp-cycle", fmt.Sprintf("cycle --ship --jobs %d%s", *jobs, load)),
		}
	}
	if *rate > 0 {
		load := fmt.Sprintf("--rate %d --jobs %d", *rate, 20**rate)
		all = []*system{
			peer("postgres", postgres+"-lanes 8 "+load, "-pg-bin", *pgBin),
			peer("etcd", "-peer etcd -batch "+load, "-etcd-bin", *etcdBin),
			tamp("tamp-cycle", "cycle "+load),
		}
	}
	if *rounds < 1 {
		return nil, errors.New("-rounds must be positive")
	}
	if *only == "" {
		return slices.DeleteFunc(all, func(s *system) bool { return s.name == "etcd" && *etcdBin == "" }), nil
	}
	var chosen []*system
	for name := range strings.SplitSeq(*only, ",") {
		i := slices.IndexFunc(all, func(s *system) bool { return s.name == name })
		if i < 0 {
			return nil, fmt.Errorf("no system %q at this -rate and -writers; README.md lists them", name)
		}
		chosen = append(chosen, all[i])
	}
	return chosen, nil
}

func build(ctx context.Context, bin string, systems []*system) error {
	builds := [][]string{{"build", "-o", bin, "."}}
	if slices.ContainsFunc(systems, func(s *system) bool { return s.program == "tamp-lab" }) {
		builds = append(builds, []string{"build", "-C", "..", "-o", bin, "./cmd/tamp-lab"})
	}
	for _, args := range builds {
		if out, err := exec.CommandContext(ctx, "go", args...).CombinedOutput(); err != nil {
			return fmt.Errorf("go %s (run compare from the peers folder): %w\n%s", strings.Join(args, " "), err, out)
		}
	}
	return nil
}

func (s *system) measure(ctx context.Context, bin string, seed uint64, record io.Writer) error {
	args := slices.Concat(s.args, []string{"--seed", fmt.Sprint(seed), "--zipf", *zipf})
	cmd := exec.CommandContext(ctx, filepath.Join(bin, s.program), args...)
	// An interrupt lets the program stop its servers and remove their folders.
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		return fmt.Errorf("%w\n%s", err, &complaints)
	}
	out = bytes.TrimSpace(out)
	last := out[bytes.LastIndexByte(out, '\n')+1:]
	var f figures
	if err := json.Unmarshal(last, &f); err != nil {
		return fmt.Errorf("read the last line of output: %w", err)
	}
	if !f.Verified {
		return errors.New("the run was not verified")
	}
	s.runs = append(s.runs, f)
	fmt.Fprintf(os.Stderr, "%s: %.0f jobs/s, commit p99 %.1f ms\n", s.name, f.JobsPerS, f.Commit.P99)
	_, err = fmt.Fprintf(record, "{\"system\":%q,\"run\":%s}\n", s.name, last)
	return err
}

// Command pebble times Pebble's own compaction of the sstables that "tamp-lab bench merge --keep FOLDER" kept, in CPU
// seconds on one processor. It then requires Tamp's outputs, as Pebble reads them, to hold the same rows as its own.
package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc64"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "Usage: pebble FOLDER")
		os.Exit(2)
	}
	runtime.GOMAXPROCS(1)
	if err := run(context.Background(), os.Args[1]); err != nil {
		fmt.Fprintln(os.Stderr, "pebble:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, folder string) error {
	var cpu time.Duration
	var outputBytes int64
	own, err := withFiles(ctx, filepath.Join(folder, "in"), func(db *pebble.DB) error {
		before := ownCPU()
		err := db.Compact(ctx, nil, []byte{255}, false)
		cpu = ownCPU() - before
		metrics := db.Metrics()
		outputBytes = metrics.Total().TablesSize
		if err == nil && metrics.Compact.Count != 1 {
			err = fmt.Errorf("it took %d compactions, so its time is not that of one merge", metrics.Compact.Count)
		}
		return err
	})
	if err != nil {
		return err
	}
	tamps, err := withFiles(ctx, filepath.Join(folder, "out"), func(*pebble.DB) error { return nil })
	if err != nil {
		return err
	}
	if own != tamps {
		return errors.New("the rows of Tamp's outputs differ from those of Pebble's")
	}
	return json.NewEncoder(os.Stdout).Encode(map[string]any{"pebble_cpu_s": cpu.Seconds(), "output_mb": float64(outputBytes) / 1e6, "verified": true})
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// withFiles ingests a folder's files into a new database, oldest first. It returns a checksum of the rows after use.
func withFiles(ctx context.Context, folder string, use func(*pebble.DB) error) (sum uint64, err error) {
	names, _ := filepath.Glob(filepath.Join(folder, "*.sst"))
	if len(names) == 0 {
		return 0, fmt.Errorf("%s has no sstables", folder)
	}
	dir, err := os.MkdirTemp(folder, "pebble-")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	// With only the first and the last level in use, one compaction takes every file.
	options := &pebble.Options{DisableAutomaticCompactions: true, LBaseMaxBytes: 1 << 40, L0StopWritesThreshold: 1000, Logger: quiet{pebble.DefaultLogger}}
	options.Levels[0].BlockSize, options.TargetFileSizes[0] = 32<<10, 64<<20
	db, err := pebble.Open(dir, options)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	for _, name := range names {
		// An ingest takes the name that it is given away.
		link := filepath.Join(dir, "ingested")
		if err := errors.Join(os.Link(name, link), db.Ingest(ctx, []string{link})); err != nil {
			return 0, err
		}
	}
	if err := use(db); err != nil {
		return 0, err
	}
	rows, err := db.NewIter(nil)
	if err != nil {
		return 0, err
	}
	table := crc64.MakeTable(crc64.ISO)
	var row []byte
	for rows.First(); rows.Valid(); rows.Next() {
		row = binary.AppendUvarint(append(append(row[:0], rows.Key()...), rows.Value()...), uint64(len(rows.Key())))
		sum = crc64.Update(sum, table, row)
	}
	return sum, rows.Close()
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Command pack makes an archive of the recorded logs that add coverage. Package logs says how to run it.
package main

import (
	"archive/tar"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime/coverage"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrystone/tamp/internal/proof/compat/logs"
)

// A longer log is cut, to keep the archive small.
const maxLogBytes = 100 << 10

// A feature is something that a log made the code do: run one block once, or more than once, and end at one level.
// The count matters because a block that ran once has not met the rules for a second file.
type feature struct {
	pkg, function, block uint64
	repeated             bool
	level                uint32
}

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: pack FOLDER ARCHIVE [LOG TO KEEP ANYWAY...]")
	}
	paths, err := choose(os.Args[1])
	if err == nil {
		err = write(os.Args[2], append(paths, os.Args[3:]...))
	}
	if err != nil {
		log.Fatal(err)
	}
}

type candidate struct {
	path     string
	bytes    int64
	features []feature
}

// choose goes from the smallest log to the largest, and takes each that has a new feature.
// It then drops those whose features all recur in the others.
func choose(folder string) (paths []string, err error) {
	all, err := list(folder)
	if err != nil {
		return nil, err
	}
	var taken []candidate
	logsWith, unsound := map[feature]int{}, 0
	for _, c := range all {
		data, err := read(c.path)
		if err = errors.Join(err, coverage.ClearCounters()); err != nil {
			return nil, err
		}
		// A test may have changed its state without an entry. The release itself does not replay such a log.
		state, err := logs.Follow(data)
		if err != nil {
			unsound++
		}
		if state == nil {
			continue
		}
		if c.features, err = features(state.Reader().Level()); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(c.features, func(f feature) bool { return logsWith[f] == 0 }) {
			taken = append(taken, c)
			for _, f := range c.features {
				logsWith[f]++
			}
		}
	}
	for _, c := range slices.Backward(taken) {
		if slices.ContainsFunc(c.features, func(f feature) bool { return logsWith[f] == 1 }) {
			paths = append(paths, c.path)
			continue
		}
		for _, f := range c.features {
			logsWith[f]--
		}
	}
	log.Printf("of %d logs, %d do not replay, and %d have all %d features", len(all), unsound, len(paths), len(logsWith))
	return paths, nil
}

func list(folder string) (all []candidate, err error) {
	files, err := os.ReadDir(folder)
	for _, file := range files {
		info, err := file.Info()
		if err != nil {
			return nil, err
		}
		all = append(all, candidate{path: filepath.Join(folder, file.Name()), bytes: info.Size()})
	}
	slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Compare(a.bytes, b.bytes) })
	return all, err
}

// read returns a log's first items, as many as fit.
func read(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	for end := 0; ; {
		size, n := binary.Uvarint(data[end:])
		next := end + n + int(size) + 8
		if next > min(len(data), maxLogBytes) {
			return data[:end], err
		}
		end = next
	}
}

// features reads this process's counters. Their format is described in Go's package internal/coverage.
func features(level uint32) (found []feature, err error) {
	var written bytes.Buffer
	if err := coverage.WriteCounters(&written); err != nil {
		return nil, err
	}
	var header struct {
		_                      [32]byte
		Functions              uint64
		StringBytes, ArgsBytes uint32
	}
	if err := binary.Read(&written, binary.LittleEndian, &header); err != nil {
		return nil, err
	}
	written.Next(int(header.StringBytes + header.ArgsBytes))
	next := func() uint64 {
		value, cause := binary.ReadUvarint(&written)
		err = cmp.Or(err, cause)
		return value
	}
	for range header.Functions {
		blocks, pkg, function := next(), next(), next()
		for block := range blocks {
			if count := next(); count > 0 {
				found = append(found, feature{pkg, function, block, count > 1, level})
			}
		}
	}
	return found, err
}

func write(path string, logPaths []string) error {
	var packed bytes.Buffer
	archive := tar.NewWriter(&packed)
	add := func(name string, data []byte) error {
		err := archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(data)), Mode: 0o444})
		if err == nil {
			_, err = archive.Write(data)
		}
		return err
	}
	fields := logs.OutcomeFields()
	if err := add(logs.FieldsFile, fields.Encode()); err != nil {
		return err
	}
	for i, logPath := range logPaths {
		data, err := read(logPath)
		if err != nil {
			return err
		}
		answers, err := logs.Lead(data, fields)
		if err != nil {
			return fmt.Errorf("%s: %w", logPath, err)
		}
		encoded, err := answers.Encode()
		if err = errors.Join(err, add(fmt.Sprint(i), data), add(fmt.Sprint(i, logs.AnswersSuffix), encoded)); err != nil {
			return err
		}
	}
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(32<<20))
	if err = errors.Join(err, archive.Close()); err != nil {
		return err
	}
	return os.WriteFile(path, compressor.EncodeAll(packed.Bytes(), nil), 0o644)
}

package logs

import (
	"archive/tar"
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

var folder = flag.String("logs", "", "replay the logs in this folder instead")

func TestAReleasesLogsReplayToItsStates(t *testing.T) {
	logs := 0
	eachLog(t, func(name string, log []byte) {
		if logs++; t.Failed() && *folder == "" {
			return
		}
		if err := replay(log); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	})
	if logs == 0 {
		t.Error("there is no log")
	}
}

func eachLog(t *testing.T, each func(name string, log []byte)) {
	if *folder != "" {
		files, err := os.ReadDir(*folder)
		must(t, err)
		for _, f := range files {
			log, err := os.ReadFile(filepath.Join(*folder, f.Name()))
			must(t, err)
			each(f.Name(), log)
		}
		return
	}
	file, err := os.Open("level3.tar.zst")
	must(t, err)
	defer file.Close()
	inflated, err := zstd.NewReader(file)
	must(t, err)
	defer inflated.Close()
	for archive := tar.NewReader(inflated); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		must(t, err)
		log, err := io.ReadAll(archive)
		must(t, err)
		each(header.Name, log)
	}
}

func replay(log []byte) (err error) {
	var c *catalog.Catalog
	number := 0
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("item %d: %v", number, cause)
		}
	}()
	for ; len(log) > 0; number++ {
		size, n := binary.Uvarint(log)
		item, rest := log[n:][:size], log[n:][size:]
		if log = rest[8:]; number == 0 {
			c, err = catalog.Load(bytes.NewReader(item))
		} else {
			err = apply(c, item)
		}
		if err != nil {
			return fmt.Errorf("item %d: %w", number, err)
		}
		if c.Digest() != binary.LittleEndian.Uint64(rest) {
			return fmt.Errorf("item %d leads to another state, so a new rule lacks its level: %s", number, describe(item, number == 0))
		}
	}
	return nil
}

func apply(c *catalog.Catalog, data []byte) error {
	entry, err := wire.ReadEntry(data)
	if err == nil {
		_, err = c.Replay(&entry)
	}
	return err
}

func describe(item []byte, isSnapshot bool) (commands string) {
	if isSnapshot {
		return "the snapshot"
	}
	for entry, _ := wire.ReadEntry(item); entry.More(); { // It has been read once.
		step, _ := entry.Next(&wire.Grant{})
		commands += fmt.Sprintf("\n%d bytes of result, grant %v, other %.300v", len(step.Result), step.Grant, step.Other)
	}
	return commands
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

package cli

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A guard file carries what "tamp scan --guard" read to "tamp put --replace". It exists only once the scan has
// printed every row, and put reads it only after its input has ended. So the two can be the ends of one pipe, and
// a scan that fails replaces nothing.
//
// Its first line is the replacement. A second has the sum of the keys that were printed, by which put knows that a pipe lost no row.
// A third has the sum of those keys with their cells, by which it knows that none moved. A fourth may say that they were plain.
type guard struct {
	read         *tampv1.Replacement
	keys, places string
	// plain is set if rows were printed, and none named a partition or a window.
	plain bool
}

const plainLine = `{"plain":true}`

// A keySum is the same for the same keys, in any order.
type keySum struct{ rows, hashes, placed uint64 }

func (s *keySum) add(key []byte, partition string, window int64) {
	hash, place := xxhash.Sum64(key), [3 * 8]byte{}
	for i, word := range [...]uint64{hash, xxhash.Sum64String(partition), uint64(window)} {
		binary.LittleEndian.PutUint64(place[8*i:], word)
	}
	s.rows, s.hashes, s.placed = s.rows+1, s.hashes+hash, s.placed+xxhash.Sum64(place[:])
}

func (s *keySum) places() string { return fmt.Sprintf(`{"places":"%016x"}`, s.placed) }

func (s *keySum) String() string { return fmt.Sprintf(`{"rows":%d,"keys":"%016x"}`, s.rows, s.hashes) }

// inputFacts is what a guard needs to know of the rows that were printed, or are to replace its cells.
type inputFacts struct {
	// piped is set if any input was no file. keys sums all the rows.
	piped               bool
	keys                keySum
	partitions, windows naming
	// rows counts those that a scan printed, in any format.
	rows uint64
}

// A naming says whether any row names a part of its cell, by itself or by a flag, and whether any does not.
type naming struct{ given, missing bool }

func (n *naming) add(given bool) { n.given, n.missing = n.given || given, n.missing || !given }

func (g guard) check(input inputFacts) error {
	var partitions []string
	var windows []int64
	for _, cell := range g.read.GetRead() {
		partitions, windows = append(partitions, cell.Partition), append(windows, cell.Window)
	}
	// With no cell to go by, there is what the scan asked for.
	if asked := g.read.GetCells(); len(windows) == 0 {
		partitions, windows = []string{asked.GetPartition()}, []int64{cmp.Or(asked.GetMinWindow(), asked.GetMaxWindow())}
	}
	if g.plain {
		partitions, windows = nil, nil // Any other cells have only deletes.
	}
	if other := strayFrom(input.partitions, partitions); other != "" {
		return fmt.Errorf("a row names no partition, but the scan read %q; give --partition, or --no-partition for rows that have none", other)
	}
	if other := strayFrom(input.windows, windows); other != 0 {
		return fmt.Errorf("a row names no window, but the scan read %d; give --window, or --window 0 for rows that have none", other)
	}
	if input.piped {
		return g.checkPiped(&input.keys)
	}
	return nil
}

// replacement vouches for the input's keys if they are those that were printed, each in the same cell.
func (g guard) replacement(input inputFacts, removeRows bool) *tampv1.Replacement {
	g.read.RemoveRows = removeRows
	g.read.KeysStay = input.keys.rows > 0 && input.keys.places() == g.places
	return g.read
}

// checkConsent words for the command line what the cluster would answer to a replacement that removes rows without consent.
func checkConsent(read *tampv1.Replacement, runs []*tampv1.Run, newestWins bool) error {
	var files []rules.CountedFile
	var inFiles uint64
	for i, run := range runs {
		cell := runstore.Cell{Partition: run.GetPartition(), Window: run.GetWindow()}
		for _, file := range run.GetFiles() {
			inFiles += file.GetRows() - file.GetTombstones()
			files = append(files, rules.CountedFile{
				Cell: cell, Run: i, MinKey: string(file.GetMinKey()), MaxKey: string(file.GetMaxKey()), Rows: file.GetRows(), Tombstones: file.GetTombstones(),
			})
		}
	}
	rows := rules.SureRows(files, newestWins)
	if read.GetRemoveRows() || rows >= read.GetRowsRead() {
		return nil
	}
	if inFiles >= read.GetRowsRead() {
		return fmt.Errorf("nothing was changed: this may remove rows, and cannot be undone: the scan read %d, and the input's files overlap, "+
			"so they may have only %d different keys. Give the rows in one file, or add --yes to go ahead", read.GetRowsRead(), rows)
	}
	return fmt.Errorf("nothing was changed: this would remove %s, and cannot be undone: the scan read %d, and the input has %d. To go ahead, add --yes",
		words.Plural(read.GetRowsRead()-inFiles, "row"), read.GetRowsRead(), inFiles)
}

// strayFrom returns a partition or window that was read, if rows that name none may be meant for it, and otherwise zero.
// A scan prints no zero, so among rows that name others, those that name none are from a cell that has it.
func strayFrom[T comparable](rows naming, read []T) (other T) {
	if !rows.missing || rows.given && slices.Contains(read, other) {
		return other
	}
	return cmp.Or(read...)
}

// checkPiped refuses rows from a pipe unless they prove to be complete. A program that fails ends its output as one that succeeds does.
func (g guard) checkPiped(piped *keySum) error {
	if piped.String() == g.keys {
		return nil
	}
	return fmt.Errorf("the %s from the pipe are not one for each key that the scan printed, so a program in it may have failed\n"+
		"To add or drop rows, write them to a file, and give put that file once the programs have succeeded", words.Plural(piped.rows, "row"))
}

// removeGuardIn is removeGuard for a scan whose command line could not be parsed.
func removeGuardIn(args []string) {
	for i, arg := range args {
		if path, joined := strings.CutPrefix(arg, "--guard="); joined {
			_ = removeGuard(path)
		} else if i > 0 && args[i-1] == "--guard" {
			_ = removeGuard(arg)
		}
	}
}

// removeGuard takes away the guard of an earlier scan. It leaves alone a file that is something else.
func removeGuard(path string) error {
	if _, err := readGuard(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w; give --guard a new file's name", err)
	}
	return os.Remove(path)
}

func writeGuard(path string, snapshot *client.Snapshot, cells *tampv1.Cells, printed *inputFacts) error {
	read := client.CellsRead(snapshot.Table, cells, snapshot.Runs)
	read.RowsRead = new(printed.rows)
	text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(read)
	if err != nil {
		return err
	}
	text = fmt.Appendf(text, "\n%s\n%s\n", &printed.keys, printed.keys.places())
	if printed.keys.rows > 0 && !printed.partitions.given && !printed.windows.given {
		text = append(text, plainLine+"\n"...)
	}
	return os.WriteFile(path, text, 0o666)
}

func readGuard(path string) (guard, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return guard{}, fmt.Errorf(`reading the guard, which "tamp scan --guard" writes once it has succeeded: %w`, err)
	}
	first, keys, _ := strings.Cut(string(text), "\n")
	keys, plain := strings.CutSuffix(strings.TrimSpace(keys), plainLine)
	keys, places, _ := strings.Cut(keys, "\n")
	g := guard{&tampv1.Replacement{}, strings.TrimSpace(keys), strings.TrimSpace(places), plain}
	if err := protojson.Unmarshal([]byte(first), g.read); err != nil || g.read.GetTableId() == 0 {
		return guard{}, fmt.Errorf(`%s is not a guard from "tamp scan --guard"`, path)
	}
	return g, nil
}

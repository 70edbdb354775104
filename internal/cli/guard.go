package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A guard file carries what "tamp scan --guard" read to "tamp put --replace". It exists only once the scan has
// printed every row, and put reads it only after its input has ended. So the two can be the ends of one pipe, and
// a scan that fails replaces nothing.
//
// Its first line is the replacement. A second has the sum of the keys that were printed, by which put knows that a pipe lost no row.
type guard struct {
	read *tampv1.Replacement
	keys string
}

// A keySum is the same for the same keys, in any order.
type keySum struct{ rows, hashes uint64 }

func (s *keySum) add(key []byte) { s.rows, s.hashes = s.rows+1, s.hashes+xxhash.Sum64(key) }

func (s *keySum) String() string { return fmt.Sprintf(`{"rows":%d,"keys":"%016x"}`, s.rows, s.hashes) }

// checkPiped refuses rows from a pipe unless they prove to be complete. A program that fails ends its output as one that succeeds does.
func (g guard) checkPiped(piped *keySum) error {
	if piped.String() == g.keys {
		return nil
	}
	return fmt.Errorf("the %s from the pipe are not one for each key that the scan printed, so a program in it may have failed\n"+
		"To add or drop rows, write them to a file, and give put that file once the programs have succeeded", plural(piped.rows, "row"))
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

func writeGuard(path string, snapshot *client.Snapshot, cells *tampv1.Cells, printed *keySum) error {
	text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(client.CellsRead(snapshot.Table, cells, snapshot.Runs))
	if err != nil {
		return err
	}
	return os.WriteFile(path, fmt.Appendf(text, "\n%s\n", printed), 0o666)
}

func readGuard(path string) (guard, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return guard{}, fmt.Errorf(`reading the guard, which "tamp scan --guard" writes once it has succeeded: %w`, err)
	}
	first, keys, _ := strings.Cut(string(text), "\n")
	g := guard{&tampv1.Replacement{}, strings.TrimSpace(keys)}
	if err := protojson.Unmarshal([]byte(first), g.read); err != nil || g.read.GetTableId() == 0 {
		return guard{}, fmt.Errorf(`%s is not a guard from "tamp scan --guard"`, path)
	}
	return g, nil
}

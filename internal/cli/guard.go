package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A guard file carries what "tamp scan --guard" read to "tamp put --replace". It exists only once the scan has
// printed every row, and put reads it only after its input has ended. So the two can be the ends of one pipe, and
// a scan that fails replaces nothing.

// removeGuard takes away the guard of an earlier scan. It leaves alone a file that is something else.
func removeGuard(path string) error {
	if _, err := readGuard(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w; give --guard a new file's name", err)
	}
	return os.Remove(path)
}

func writeGuard(path string, snapshot *client.Snapshot, cells *tampv1.Cells) error {
	text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(client.CellsRead(snapshot.Table, cells, snapshot.Runs))
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o666)
}

func readGuard(path string) (*tampv1.Replacement, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf(`reading the guard, which "tamp scan --guard" writes once it has succeeded: %w`, err)
	}
	read := &tampv1.Replacement{}
	if err := protojson.Unmarshal(text, read); err != nil || read.GetTableId() == 0 {
		return nil, fmt.Errorf(`%s is not a guard from "tamp scan --guard"`, path)
	}
	return read, nil
}

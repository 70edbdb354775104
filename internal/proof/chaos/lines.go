package chaos

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// The table of lines is merged by a program, as with "tamp worker --exec". Its format is that of examples/exec/merge_lines.py:
// a row is a key, a tab and a value, and a key alone is a tombstone.

func (p *plan) linesName() string { return p.Name + "-lines" }

func (t *sideTable) writeLines(ctx context.Context) error {
	rows, sent := t.smallRows(), t.history.now()
	var text []byte
	var digest uint64
	for _, row := range rows {
		line := append([]byte(nil), row.Key...)
		if !row.Deleted {
			line = hex.AppendEncode(append(line, '\t'), row.Value)
		}
		line = append(line, '\n')
		sum := sha256.Sum256(line)
		text, digest = append(text, line...), digest+binary.BigEndian.Uint64(sum[:])
	}
	recorded, err := decodeLines(text)
	if err != nil {
		return err
	}
	return t.ingest(ctx, t.random.Int64N(2), func(ingest *client.Ingest) ([]*tampv1.File, error) {
		file, err := worker.NewTask(ingest.Lease.Lease, t.plan.direct(t.store), ingest).Upload(ctx, "0.txt", bytes.NewReader(text), int64(len(text)))
		if err != nil {
			return nil, err
		}
		file.Rows, file.MinKey, file.MaxKey, file.Digest = uint64(len(rows)), rows[0].Key, rows[len(rows)-1].Key, &digest
		t.history.object(sent, check.Access_ACCESS_PUT, file.GetPath(), recorded)
		return []*tampv1.File{file}, nil
	})
}

func decodeLines(text []byte) (rows []*check.Row, err error) {
	for line := range bytes.Lines(text) {
		line, whole := bytes.CutSuffix(line, []byte("\n"))
		if !whole {
			return nil, errors.New("its last line is cut short")
		}
		key, value, hasValue := bytes.Cut(line, []byte("\t"))
		rows = append(rows, recordedRow(&format.Row{Key: key, Value: value, Deleted: !hasValue}))
	}
	return rows, nil
}

package cli

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// scanParquet prints JSON with or without --json, since columns may be nested.
func (c *scanCmd) scanParquet(ctx context.Context, out *console, store worker.Store, snapshot *client.Snapshot) error {
	w := &unfinishedLines{out: out.stdout}
	var rows uint64
	var encoder rowEncoder
	err := parquet.ScanListed(ctx, store, snapshot.Table.Spec, snapshot.Runs, c.request(c.Table), func(_ *tampv1.Run, columns map[string]any) error {
		line, err := encoder.line(columns)
		if err == nil {
			_, err = w.Write(line)
		}
		return c.count(&rows, err)
	})
	c.printed.rows = rows
	err = c.scanError(out, snapshot, rows, err)
	return errors.Join(err, w.end(err != nil))
}

// A rowEncoder writes what printJSON would of a Parquet row, without reflection for the usual kinds of value.
type rowEncoder struct {
	text []byte
	// names is a stack, with the sorted fields of each object that is being written.
	names []string
}

// line returns a row's line, which lasts until the next call.
func (e *rowEncoder) line(columns map[string]any) ([]byte, error) {
	e.text = e.text[:0]
	err := e.add(columns)
	e.text = endJSONLine(e.text, 0)
	return e.text, err
}

func (e *rowEncoder) add(value any) (err error) {
	switch value := value.(type) {
	case int64:
		e.text = strconv.AppendInt(e.text, value, 10)
	case json.Number:
		e.text = append(e.text, value...)
	case string:
		e.addText(value)
	case map[string]any:
		return e.addObject(value)
	case []any:
		e.text = append(e.text, '[')
		for i := 0; i < len(value) && err == nil; i++ {
			if i > 0 {
				e.text = append(e.text, ',')
			}
			err = e.add(value[i])
		}
		e.text = append(e.text, ']')
	default:
		var encoded []byte
		encoded, err = json.Marshal(value)
		e.text = append(e.text, encoded...)
	}
	return err
}

func (e *rowEncoder) addText(text string) {
	// The only error is for bytes that are not UTF-8, which it has replaced, as encoding/json does.
	e.text, _ = jsontext.AppendQuote(e.text, text)
}

func (e *rowEncoder) addObject(fields map[string]any) error {
	first := len(e.names)
	for name := range fields {
		e.names = append(e.names, name)
	}
	names := e.names[first:]
	slices.Sort(names)
	e.text = append(e.text, '{')
	for i, name := range names {
		if i > 0 {
			e.text = append(e.text, ',')
		}
		e.addText(name)
		e.text = append(e.text, ':')
		if err := e.add(fields[name]); err != nil {
			return err
		}
	}
	e.text, e.names = append(e.text, '}'), e.names[:first]
	return nil
}

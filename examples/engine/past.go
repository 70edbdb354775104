package main

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
)

const (
	pastFiles   = 64
	rowsPerFile = 10
)

// past stands for the years before Tamp. Each file overwrites half the keys of the one before, so their
// order matters. A real engine makes the manifest from its own metadata, and touches no file.
func (e engine) past(ctx context.Context) error {
	type object = map[string]any
	manifest := json.NewEncoder(e.out)
	if err := manifest.Encode(object{"spec": object{"name": table, "format": kv{}.Name(), "policy": object{"own_planner": true}}}); err != nil {
		return err
	}
	for n := range pastFiles {
		key := func(i int) string { return fmt.Sprintf("user%03d", n*rowsPerFile/2+i) }
		var rows strings.Builder
		for i := range rowsPerFile {
			fmt.Fprintf(&rows, "%s=%d\n", key(i), n)
		}
		path := fmt.Sprintf("engine/%06d.kv", n)
		if err := e.store.Put(ctx, path, strings.NewReader(rows.String()), int64(rows.Len())); err != nil {
			return err
		}
		file := object{"path": path, "bytes": rows.Len(), "rows": rowsPerFile, "min_key_text": key(0), "max_key_text": key(rowsPerFile - 1)}
		if err := manifest.Encode(object{"table": table, "files": []object{file}}); err != nil {
			return err
		}
	}
	return nil
}

package parquet

import (
	"context"
	"encoding/binary"
	"math"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/internal/core/predicate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// ScanListed is [Scan] for just the rows that a listing was asked for. Its files may have other keys and rows too, and with
// FiltersRows, its joined cells may have other windows.
func ScanListed(ctx context.Context, store worker.Store, table *tampv1.TableSpec, runs []*tampv1.Run, request *tampv1.ListFilesRequest,
	visit func(cell *tampv1.Run, columns map[string]any) error,
) error {
	windows := everyWindow
	if request.MinWindow != nil {
		windows.first = request.GetMinWindow()
	}
	if request.MaxWindow != nil {
		windows.last = request.GetMaxWindow()
	}
	where, err := conditionOf(table, request)
	if err != nil {
		return err
	}
	return scan(ctx, store, table, runs, format.KeyRange{Min: request.MinKey, Max: request.MaxKey}, windows, where, visit)
}

// conditionOf returns nil for a request that has no filter.
func conditionOf(table *tampv1.TableSpec, request *tampv1.ListFilesRequest) (*tampv1.Condition, error) {
	filter, err := predicate.FilterOf(request)
	if err != nil || filter == nil {
		return nil, err
	}
	c, err := newCodec(table)
	if err != nil {
		return nil, err
	}
	return c.table.Bind(filter)
}

// A windowRange includes both ends.
type windowRange struct{ first, last int64 }

var everyWindow = windowRange{math.MinInt64, math.MaxInt64}

// wants reports whether a row may be in the scan's windows, by one of its values.
func (s *scanner) wants(leaf *node, plain []byte) bool {
	if s.windows == everyWindow || s.table.WindowBy == "" || leaf.Name != s.table.WindowBy {
		return true
	}
	var seconds int64
	switch leaf.Type.V {
	case footer.Int96:
		seconds = timeOfInt96(plain).Unix()
	case footer.Int32:
		seconds = unixSecondsOf(leaf)(int64(int32(binary.LittleEndian.Uint32(plain))))
	default:
		seconds = unixSecondsOf(leaf)(int64(binary.LittleEndian.Uint64(plain)))
	}
	window := s.table.Window(seconds)
	return s.windows.first <= window && window <= s.windows.last
}

package iceberg

import (
	"regexp"
	"strings"

	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/iceberg/metadata"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// These are the User-Agents of engines that give wrong rows with no error.
var (
	needsAllBounds = regexp.MustCompile(`^GoIceberg/v?0\.[1-6]\.`)
	miscountsNulls = regexp.MustCompile(`^GoIceberg/v?0\.7\.`)
)

// checkEngine refuses one that is known to misread a table.
func (r *request) checkEngine(spec *tampv1.TableSpec) error {
	if needsAllBounds.MatchString(r.UserAgent()) {
		return badRequest("iceberg-go before 0.7 leaves rows out of a filtered scan unless every column has bounds, which Tamp does not keep: upgrade to 0.8")
	} else if !miscountsNulls.MatchString(r.UserAgent()) {
		return nil
	}
	shape, err := metadata.ShapeOf(spec)
	if err != nil {
		return err
	}
	for _, c := range shape.Columns {
		c.Walk(func(path string, f *columns.Field) {
			if f.Nullable && err == nil {
				err = badRequest("column %q may be null, and a filter of iceberg-go 0.7 skips a row group in which exactly half of it is: upgrade to 0.8", path)
			}
		})
	}
	return err
}

// needsDecoy reports whether the engine's overwrites could otherwise pass for appends.
func (r *request) needsDecoy() bool { return strings.HasPrefix(r.UserAgent(), "PyIceberg/") }

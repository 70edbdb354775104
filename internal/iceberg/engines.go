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

// An engine is what a load needs to know of its caller.
type engine struct {
	// needsDecoy says that its overwrites could otherwise pass for appends.
	needsDecoy bool
	// isJava says that it uses Iceberg's Java library, as Trino does. That reads a file rightly or fails, even with no stand-in.
	isJava bool
}

func (r *request) engine() engine {
	return engine{needsDecoy: strings.HasPrefix(r.UserAgent(), "PyIceberg/"), isJava: strings.HasPrefix(r.Header.Get("X-Client-Version"), "Apache Iceberg ")}
}

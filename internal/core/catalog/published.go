package catalog

import (
	"fmt"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Unpublished says why engines may not read a table, or returns "".
func Unpublished(spec *tampv1.TableSpec) string {
	switch {
	case spec.GetIceberg() == nil:
		return fmt.Sprintf(`table %q is not published: run "tamp table alter --iceberg" on it`, spec.GetName())
	case spec.GetIceberg().GetUnchecked() != 0:
		return fmt.Sprintf(`table %q has files from before it was published, which engines may misread: let "tamp table alter --iceberg" finish checking them`, spec.GetName())
	}
	return ""
}

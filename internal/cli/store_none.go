//go:build nostore

package cli

import (
	"context"
	"errors"
)

// requireStore fails, because the tag nostore leaves the embedded S3 server out. Servers have no use for it,
// and it brings in several hundred packages.
func requireStore() error {
	return errors.New("this is the server build, which has no embedded store; \"store\", \"up\" and \"demo\" need the full build of tamp")
}

func (*storeCmd) Run(context.Context, *console) error { return requireStore() }

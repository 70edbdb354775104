//go:build interop

package s3store

import (
	"testing"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
)

func TestAgainstMinIO(t *testing.T) { testServer(t, storetest.StartMinIO(t).Store) }

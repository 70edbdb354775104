//go:build interop

package chain

import (
	"testing"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
)

func TestMinIOKeepsTheContract(t *testing.T) {
	t.Parallel()
	testContract(t, storetest.StartMinIO(t).Store)
}

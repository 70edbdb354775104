package cli

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/quarrystone/tamp/client"
)

func TestAWaitThatEndedNamesTheAddressWhereNothingListens(t *testing.T) {
	err := fmt.Errorf("%w (context deadline exceeded; last trouble: n1:7400: dial: %w)", client.ErrUnknown, syscall.ECONNREFUSED)
	if got := trouble(err); got != "nothing is listening at n1:7400" {
		t.Error(got)
	}
}

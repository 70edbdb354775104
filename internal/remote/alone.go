package remote

import (
	"errors"

	"github.com/quarrystone/tamp/internal/chores/backup"
)

// ErrTakesOver is the refusal of MayChangeAlone.
var ErrTakesOver = errors.New("with no cluster, this takes over the cluster's history in the store, and one that is only stopped would lose its last few seconds of commits")

// MayChangeAlone comes before a change to a backup's uses with no cluster to ask. It refuses to take a chain over unasked.
func MayChangeAlone(in backup.Info, acceptDataLoss bool) error {
	if in.Chain == 0 || acceptDataLoss {
		return nil
	}
	return ErrTakesOver
}

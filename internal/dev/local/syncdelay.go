package local

import (
	"errors"
	"os"
	"time"
)

// SyncDelayArgs are the arguments of "tamp server" that let SetSyncDelay slow this node's disk.
func (p *Process) SyncDelayArgs() []string {
	return []string{"--test-sync-delay-file", p.syncDelayFile()}
}

func (p *Process) syncDelayFile() string { return p.DataDir + ".sync-delay" }

// SetSyncDelay adds this much to every sync of these nodes, from now on and after restarts.
func SetSyncDelay(delay time.Duration, nodes ...*Process) (err error) {
	for _, p := range nodes {
		err = errors.Join(err, os.WriteFile(p.syncDelayFile(), []byte(delay.String()), 0o600))
	}
	return err
}

package tableops

import "context"

// A Stalled is a restore that has looked at the cluster, and takes one of its last steps at any later time.
type Stalled struct{ *tableRestore }

// StalledRestore returns one that takes the cluster to be at a level.
func (c Cluster) StalledRestore(ctx context.Context, o RestoreOptions, level uint32) (Stalled, error) {
	r, err := c.findRestore(ctx, o)
	if err == nil {
		r.vault.Close()
		r.conn.Node.StoredLevel = level
	}
	return Stalled{r}, err
}

func (s Stalled) Cancel(ctx context.Context) error { return s.cancel(ctx) }

func (s Stalled) Release(ctx context.Context) error { return s.release(ctx) }

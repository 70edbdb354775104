package lab

import (
	"context"
	"path"
	"strings"
	"unicode"

	"github.com/quarrystone/tamp/client"
)

// beginIngest leaves the lane out of the ingest's prefix if it is asked to, as any client may.
func (c *config) beginIngest(ctx context.Context, by *client.Client, table string) (*client.Ingest, error) {
	ingest, err := by.BeginIngest(ctx, table)
	if err == nil && c.noLanes {
		folder, start := path.Split(ingest.Prefix)
		ingest.Prefix = folder + strings.TrimLeftFunc(start, unicode.IsLetter)
	}
	return ingest, err
}

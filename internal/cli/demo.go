package cli

import (
	"context"
	"runtime"

	"github.com/quarrystone/tamp/internal/demo"
)

type demoCmd struct {
	Jobs uint `placeholder:"N" help:"The size of the backfill, in jobs of 10 files. Default: 400 for each core, up to 4000."`
}

func (c *demoCmd) Run(ctx context.Context, out *console) error {
	jobs := int(c.Jobs)
	if jobs == 0 {
		jobs = min(400*runtime.GOMAXPROCS(0), 4000)
	}
	return demo.Run(ctx, jobs, out.stdout)
}

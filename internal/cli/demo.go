package cli

import (
	"context"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/quarrystone/tamp/internal/dev/demo"
)

type demoCmd struct {
	Jobs uint `placeholder:"N" help:"The size of the backfill, in jobs of 10 files. Default: 400 for each core, up to 1600."`
}

func (c *demoCmd) Run(ctx context.Context, out *console) error {
	if err := requireStore(); err != nil {
		return err
	}
	outliveReader()
	jobs := int(c.Jobs)
	if jobs == 0 {
		jobs = min(400*runtime.GOMAXPROCS(0), 1600) // Beyond that the disk sets the pace.
	}
	return demo.Run(ctx, jobs, out.stdout)
}

// outliveReader lets a command clean up even if its output goes to a program that has quit, such as head.
func outliveReader() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

// Command tamp-lab runs benchmarks and fault tests against a Tamp cluster. internal/proof/lab/README.md and internal/proof/chaos/README.md describe them.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/quarrystone/tamp/internal/proof/chaos"
	"github.com/quarrystone/tamp/internal/proof/lab"
	"github.com/quarrystone/tamp/internal/proof/lab/timeline"
)

const usage = `Usage: tamp-lab COMMAND

  bench            Measure a scenario and check its outcome. See tamp-lab bench --help.
  chaos            Break a cluster under load, and check every promise. See tamp-lab chaos --help.
  watch DIR        Write samples of this machine's use into a folder, until interrupted.
  timeline DIR...  Show where the time of "bench fleet" went, from every machine's folder.
`

var commands = map[string]func(ctx context.Context, args []string, stdout, stderr io.Writer) error{
	"bench": lab.Bench, "chaos": chaos.Main, "watch": timeline.Watch, "timeline": timeline.Report,
}

func main() {
	chaos.RunIfChild()
	lab.RunIfChild()
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprint(os.Stderr, usage)
		os.Exit(2)
	}
	// The lab's heap is small and turns over fast, so by default the garbage collector
	// would take cores from the cluster. The ballast is never touched.
	ballast := make([]byte, 64<<20)
	debug.SetGCPercent(400)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := commands[os.Args[1]](ctx, os.Args[2:], os.Stdout, os.Stderr)
	stop()
	runtime.KeepAlive(ballast)
	if err != nil {
		fmt.Fprintln(os.Stderr, "tamp-lab:", err)
		os.Exit(1)
	}
}

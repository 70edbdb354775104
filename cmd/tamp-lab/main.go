// Command tamp-lab runs benchmarks against a Tamp cluster. docs/lab.md describes them.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/quarrystone/tamp/internal/lab"
)

const usage = `Usage: tamp-lab COMMAND

  bench   Measure a scenario and check its outcome. See tamp-lab bench --help.
`

func main() {
	lab.RunIfChild()
	if len(os.Args) < 2 || os.Args[1] != "bench" {
		fmt.Fprint(os.Stderr, usage)
		os.Exit(2)
	}
	// The lab's heap is small and turns over fast, so by default the garbage collector
	// would take cores from the cluster. The ballast is never touched.
	ballast := make([]byte, 64<<20)
	debug.SetGCPercent(400)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := lab.Bench(ctx, os.Args[2:], os.Stdout, os.Stderr)
	stop()
	runtime.KeepAlive(ballast)
	if err != nil {
		fmt.Fprintln(os.Stderr, "tamp-lab:", err)
		os.Exit(1)
	}
}

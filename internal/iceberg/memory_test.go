package iceberg_test

import (
	"context"
	"io"
	"net"
	"runtime/debug"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/cli"
	"github.com/quarrystone/tamp/internal/server/servertest"
)

func TestACatalogCollectsGarbageWithinTwiceItsBudgets(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	address, ended := servertest.HoldPort(t), make(chan error, 1)
	go func() {
		args := []string{"iceberg", "--listen", address, "--cluster", address, "--cache-size", "100MiB", "--append-memory", "300MiB"}
		ended <- cli.Run(ctx, args, nil, io.Discard, io.Discard)
	}()
	for {
		if conn, err := new(net.Dialer).DialContext(ctx, "tcp", address); err == nil {
			_ = conn.Close()
			break
		}
		select {
		case err := <-ended:
			t.Fatal(err)
		case <-time.After(10 * time.Millisecond):
		}
	}
	if limit := debug.SetMemoryLimit(-1); limit != 800<<20 {
		t.Errorf("its heap may grow to %d MiB", limit>>20)
	}
	stop()
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

package cli

import (
	"os"
	"os/signal"
	"syscall"
)

// stopSignals returns the signals that ask a command to stop. Catching SIGHUP would undo nohup, so it stays ignored if it was.
func stopSignals() []os.Signal {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) {
		signals = append(signals, syscall.SIGHUP)
	}
	return signals
}

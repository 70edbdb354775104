// Package storetest gives tests a real store. It runs in a copy of the test binary, which this
// package's init turns into the store before any test starts.
package storetest

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/dev/port"
	"github.com/quarrystone/tamp/internal/dev/store"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The keys that a test store accepts, and its bucket.
const (
	AccessKey = "test-access"
	SecretKey = "test-secret"
	Bucket    = "bucket"
)

const dirVariable, plainVariable, addressVariable = "TAMP_STORETEST_DIR", "TAMP_STORETEST_PLAIN", "TAMP_STORETEST_ADDRESS"

func init() {
	dir := os.Getenv(dirVariable)
	if dir == "" {
		return
	}
	go func() {
		// Standard input ends with the test, however that ends.
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	fmt.Fprintln(os.Stderr, store.Run(context.Background(), store.Config{
		Dir: dir, Listen: os.Getenv(addressVariable), Bucket: Bucket, AccessKey: AccessKey, SecretKey: SecretKey,
		PlainFiles: os.Getenv(plainVariable) == "true",
		Ready:      func(address string) { fmt.Println(address) },
	}))
	os.Exit(1)
}

// Server is a running store.
type Server struct {
	Store *tampv1.Store
	Dir   string
	cmd   *exec.Cmd
}

// Start runs a store on an empty folder until the test ends.
func Start(t testing.TB) *Server {
	t.Helper()
	return StartIn(t, t.TempDir())
}

// StartIn runs a store on dir until the test ends.
func StartIn(t testing.TB, dir string) *Server {
	t.Helper()
	return start(t, dir, false)
}

// StartPlainIn is StartIn for a test that looks at objects' files, or changes them.
func StartPlainIn(t testing.TB, dir string) *Server {
	t.Helper()
	return start(t, dir, true)
}

func start(t testing.TB, dir string, plain bool) *Server {
	t.Helper()
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	s := &Server{Dir: dir, cmd: exec.CommandContext(context.Background(), self)}
	s.cmd.Env = append(os.Environ(), dirVariable+"="+dir, fmt.Sprint(plainVariable, "=", plain), addressVariable+"="+holdPort(t))
	s.cmd.Stderr = os.Stderr
	if _, err := s.cmd.StdinPipe(); err != nil {
		t.Fatal(err)
	}
	stdout, err := s.cmd.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := s.cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Kill)
	address, err := bufio.NewReader(stdout).ReadString('\n')
	if err != nil {
		t.Fatalf("the store did not start: %v", err)
	}
	s.Store = &tampv1.Store{Endpoint: "http://" + strings.TrimSpace(address), Region: store.Region, Bucket: Bucket}
	return s
}

// holdPort keeps a port until the test ends. All these stores have the same keys and bucket, so the client of one that
// was killed must not find another test's at its address.
func holdPort(t testing.TB) string {
	t.Helper()
	address, held, err := port.Hold(0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = held.Close() })
	return address
}

// Kill ends the store as a crash would.
func (s *Server) Kill() {
	_ = s.cmd.Process.Kill()
	_ = s.cmd.Wait()
}

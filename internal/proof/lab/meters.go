package lab

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A storeMeter stands between a cluster and its store, and counts the requests for one table's objects.
type storeMeter struct {
	server            *httptest.Server
	folder            atomic.Pointer[string]
	requests, fetched atomic.Uint64
}

// meterStore moves the cluster's store to a new meter.
func meterStore(ctx context.Context, c *client.Client, store *tampv1.Store, delay time.Duration) (*storeMeter, error) {
	target, err := url.Parse(store.GetEndpoint())
	if err != nil {
		return nil, err
	}
	m := &storeMeter{}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, 0) // A client abandons the slower copy of a request.
	proxy.ModifyResponse = func(response *http.Response) error {
		request := response.Request
		if folder := m.folder.Load(); folder != nil && strings.Contains(request.URL.Path, *folder) {
			m.requests.Add(1)
			if request.Method == http.MethodGet {
				m.fetched.Add(uint64(max(response.ContentLength, 0)))
			}
		}
		sleep(request.Context(), delay)
		return nil
	}
	m.server = httptest.NewServer(proxy)
	moved := proto.CloneOf(store)
	moved.Endpoint = m.server.URL
	if _, err := c.Configure(ctx, &tampv1.Settings{Store: moved}); err != nil {
		m.close()
		return nil, fmt.Errorf("put a meter before the store: %w", err)
	}
	return m, nil
}

// count starts again, with the objects that share a folder with this one.
func (m *storeMeter) count(object string) {
	m.folder.Store(new(path.Dir(object) + "/"))
	m.requests.Store(0)
	m.fetched.Store(0)
}

func (m *storeMeter) close() { m.server.Close() }

// A loneWorker is "tamp worker" on one processor.
type loneWorker struct {
	pid int
	// stop ends it, and returns its log.
	stop func() string
}

// startLoneWorker returns once the worker is waiting for a job.
func startLoneWorker(ctx context.Context, c *cluster, program string) (*loneWorker, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(cmp.Or(program, executable), append([]string{"worker", "--cluster", strings.Join(c.addresses, ",")}, c.workerLogin.Args()...)...)
	cmd.Env = append(c.workerCredentials.Env(), local.ChildVariable+"=1", "GOMAXPROCS=1", "TMPDIR="+os.TempDir())
	var log bytes.Buffer
	cmd.Stderr = &log
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	w := &loneWorker{pid: cmd.Process.Pid, stop: sync.OnceValue(func() string {
		_ = stdin.Close() // A child ends with its standard input.
		_ = cmd.Wait()
		return log.String()
	})}
	if err := c.awaitPolls(ctx, 1); err != nil {
		return nil, fmt.Errorf("%w\n%s", err, w.stop())
	}
	return w, nil
}

// usage returns the worker's CPU time and its peak memory so far. It needs Linux.
func (w *loneWorker) usage() (cpu time.Duration, peakBytes uint64, err error) {
	stat, statErr := os.ReadFile(fmt.Sprintf("/proc/%d/stat", w.pid))
	status, statusErr := os.ReadFile(fmt.Sprintf("/proc/%d/status", w.pid))
	if err := errors.Join(statErr, statusErr); err != nil {
		return 0, 0, fmt.Errorf("read the worker's usage, as only Linux gives it: %w", err)
	}
	// After the program's name, the 12th and 13th fields are its user and system times, in hundredths of a second.
	for _, field := range strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))[11:13] {
		ticks, _ := strconv.Atoi(field)
		cpu += time.Duration(ticks) * 10 * time.Millisecond
	}
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(peak, &peakBytes)
	return cpu, peakBytes << 10, err
}

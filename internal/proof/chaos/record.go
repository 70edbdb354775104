package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/worker"
)

const (
	historyFile = "history"
	// Each process records to a part of its own, and the parts are joined at the end.
	partPattern = "*.part"
)

// monotonic is the one clock that all processes of a machine share and nobody can set.
func monotonic() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // It fails only on bad arguments.
	return time.Duration(t.Nano())
}

// A recorder writes one process's part of the history. It is safe for concurrent use.
type recorder struct {
	proxied bool
	client  string
	epoch   time.Duration
	file    *os.File
	out     *check.Writer
	// login is that of its clients, unless they name another.
	login local.Login
	kept  keptRows
}

func newRecorder(p *plan, name string) (*recorder, error) {
	file, err := os.CreateTemp(p.Dir, name+"-"+partPattern)
	if err != nil {
		return nil, err
	}
	return &recorder{proxied: p.Proxied, client: name, epoch: p.Epoch, file: file, out: check.NewWriter(file)}, nil
}

func (h *recorder) now() int64 { return int64(monotonic() - h.epoch) }

// add hands the event to the kernel before it returns, so that it outlives a kill.
func (h *recorder) add(e *check.Event) {
	e.Client = h.client
	h.out.Add(e)
	_ = h.out.Flush() // close reports it.
}

func (h *recorder) answered(sent int64, e *check.Event) {
	e.SentNs, e.ReceivedNs = sent, h.now()
	h.add(e)
}

func (h *recorder) close() error { return errors.Join(h.out.Flush(), h.file.Close()) }

// connect returns a client whose session is recorded. It tries the addresses in order.
func (h *recorder) connect(addresses []string) (*client.Client, error) {
	return h.connectAs(h.login, addresses)
}

func (h *recorder) connectAs(login local.Login, addresses []string, options ...grpc.DialOption) (*client.Client, error) {
	// A client that learnt the members' own addresses would go round the cuts, or leave the one node that it is meant to ask.
	fixed := h.proxied || len(addresses) == 1
	return login.Dial(client.Config{Addresses: addresses, FixedAddresses: fixed, InOrder: true, ReadsPacks: true, Observe: h.observe, DialOptions: options})
}

func (h *recorder) observe(e client.Event) {
	event := &check.Event{What: &check.Event_Exchange{Exchange: &check.Exchange{Call: e.Call, Answer: e.Answer}}}
	if e.Answer != nil {
		// In this order, a pause between the two readings can only widen the call.
		now := h.now()
		h.answered(now-int64(time.Since(e.Asked)), event)
	} else if e.Call.GetPoll() == nil {
		h.recordKept(e.Call.GetCommit())
		event.SentNs = h.now()
		h.add(event)
	}
}

func (h *recorder) object(sent int64, access check.Access, path string, rows []*check.Row) {
	h.answered(sent, &check.Event{What: &check.Event_Object{Object: &check.Object{Access: access, Path: path, Rows: rows}}})
}

func (h *recorder) fault(kind, target string, effect check.Effect, from, to int64) {
	h.add(faultEvent(kind, target, effect, from, to))
}

func faultEvent(kind, target string, effect check.Effect, from, to int64) *check.Event {
	f := &check.Fault{Kind: kind, Target: target, Effect: effect, RolledBack: kind == oldStoreKind}
	return &check.Event{SentNs: from, ReceivedNs: to, What: &check.Event_Fault{Fault: f}}
}

func recordedRow(row *format.Row) *check.Row {
	return &check.Row{Key: append([]byte(nil), row.Key...), Value: xxhash.Sum64(row.Value), Tombstone: row.Deleted}
}

// A directStore does not follow a lease to the store that it names, which is the tap. Only coordinators go through that.
type directStore struct{ worker.Store }

// A recordedStore notes each put, and each read that finds no object.
type recordedStore struct {
	worker.Store
	history *recorder
}

func (s recordedStore) Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error {
	sent := s.history.now()
	err := s.Store.Put(ctx, path, body, size)
	if err == nil {
		s.history.object(sent, check.Access_ACCESS_PUT, path, nil)
	}
	return err
}

func (s recordedStore) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	sent := s.history.now()
	body, err := s.Store.Get(ctx, path, offset, length)
	if errors.Is(err, fs.ErrNotExist) {
		s.history.object(sent, check.Access_ACCESS_MISSING, path, nil)
	}
	return body, err
}

// joinHistories makes one file of the parts, so that a violation's event numbers refer to it.
func joinHistories(dir string) (err error) {
	names, err := fs.Glob(os.DirFS(dir), partPattern)
	if err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(dir, historyFile))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	out := check.NewWriter(file)
	for _, name := range names {
		part := filepath.Join(dir, name)
		// A killed process may have written nothing, or half of an event that it never acted on.
		if info, err := os.Stat(part); err != nil || info.Size() > 0 {
			if err := readHistory(part, out.Add); err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
				return err
			}
		}
		if err := errors.Join(out.Flush(), os.Remove(part)); err != nil {
			return err
		}
	}
	return nil
}

func readHistory(path string, add func(*check.Event)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := check.ReadHistory(file, add); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

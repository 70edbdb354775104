package worker_test

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

const (
	committed  = tampv1.VerdictKind_VERDICT_KIND_COMMITTED
	late       = tampv1.VerdictKind_VERDICT_KIND_LATE
	handedBack = tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK
	storeDown  = tampv1.ReleaseCause_RELEASE_CAUSE_STORE_DOWN
	failed     = tampv1.ReleaseCause_RELEASE_CAUSE_FAILED
	badInput   = tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT
)

var errDown = errors.New("503")

type proxyError struct{ error }

func (proxyError) SparesObject() bool { return true }

// store serves input as every object, and keeps what is put.
type store struct {
	input   string
	getErr  error
	readErr error
	// The errors are only for the objects that were not put.
	servesOwn bool
	down      atomic.Bool
	objects   sync.Map
}

func (s *store) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if data, ok := s.objects.Load(path); ok && s.servesOwn {
		return io.NopCloser(strings.NewReader(data.(string))), nil
	}
	var body io.Reader = io.NewSectionReader(strings.NewReader(s.input), offset, length)
	if s.readErr != nil {
		body = io.MultiReader(body, iotest.ErrReader(s.readErr))
	}
	return io.NopCloser(body), s.getErr
}

func (s *store) Put(_ context.Context, path string, body io.ReadSeeker, _ int64) error {
	if s.down.Load() {
		return errDown
	}
	data, err := io.ReadAll(body)
	s.objects.Store(path, string(data))
	return err
}

func copyInput(ctx context.Context, task *worker.Task) (worker.Result, error) {
	in, err := task.Open(ctx, task.Job.GetInputs()[0].GetFiles()[0])
	if err != nil {
		return worker.Result{}, err
	}
	defer in.Close()
	out := task.Create("out")
	defer out.Close()
	if _, err := io.Copy(out, in); err != nil {
		return worker.Result{}, err
	}
	file, err := out.Finish(ctx)
	return worker.Result{Files: []*tampv1.File{file}}, err
}

type rig struct {
	*scripted.Cluster
	stop context.CancelFunc
	wait func() error
	// unread holds the calls of a frame that calls has only begun.
	unread *[]scripted.Frame
}

// script runs a worker on a fake clock, against one scripted node.
func script(t *testing.T, slots int, s worker.Store, merge worker.MergerFunc, test func(*testing.T, rig)) {
	scriptWith(t, worker.Config{Store: s, Slots: slots}, merge, test)
}

func scriptWith(t *testing.T, config worker.Config, merge worker.MergerFunc, test func(*testing.T, rig)) {
	config.Mergers, config.Logger = map[string]worker.Merger{"text": merge}, slog.New(slog.DiscardHandler)
	synctest.Test(t, func(t *testing.T) {
		cluster := scripted.New(t, 1)
		c := cluster.Client()
		ctx, stop := context.WithCancel(t.Context())
		done := make(chan error, 1)
		go func() { done <- worker.Run(ctx, c, config) }()
		wait := sync.OnceValue(func() error { return <-done })
		defer func() {
			stop()
			_ = wait()
		}()
		test(t, rig{cluster, stop, wait, new([]scripted.Frame)})
	})
}

// calls gathers the next n calls, each as a frame of its own, however the worker framed them.
func (r rig) calls(t *testing.T, n int) map[string][]scripted.Frame {
	t.Helper()
	kinds := map[string][]scripted.Frame{}
	for n > 0 {
		if len(*r.unread) == 0 {
			frame, ok := r.Within(time.Minute)
			if !ok {
				t.Fatalf("%d calls did not come", n)
			}
			*r.unread = split(frame)
		}
		one := (*r.unread)[0]
		*r.unread = (*r.unread)[1:]
		kinds[one.Kinds()] = append(kinds[one.Kinds()], one)
		n--
	}
	return kinds
}

func split(frame scripted.Frame) (frames []scripted.Frame) {
	for i := range frame.Calls {
		one := frame
		one.Calls = frame.Calls[i : i+1]
		frames = append(frames, one)
	}
	return frames
}

// released expects a release with this cause, and the slot's next poll.
func (r rig) released(t *testing.T, cause tampv1.ReleaseCause) *tampv1.ReleaseRequest {
	t.Helper()
	calls := r.calls(t, 2)
	if len(calls["release"]) != 1 || len(calls["poll"]) != 1 {
		t.Fatalf("got %v, want a release and a poll", calls)
	}
	release := calls["release"][0].Calls[0].GetRelease()
	if release.GetCause() != cause || release.GetToken().GetCounter() != 1 {
		t.Fatalf("got %v, want %v", release, cause)
	}
	return release
}

func TestResultAndNextPollShareAFrame(t *testing.T) {
	s := &store{input: "hello"}
	script(t, 1, s, copyInput, func(t *testing.T, r rig) {
		r.Expect("poll").Answer(scripted.Grant(1))
		frame := r.Expect("commit poll")
		commit := frame.Calls[0].GetCommit()
		file := commit.GetRuns()[0].GetFiles()[0]
		if data, _ := s.objects.Load("t/1-out"); data != "hello" || file.GetPath() != "t/1-out" || file.GetBytes() != 5 || commit.GetToken().GetCounter() != 1 {
			t.Fatalf("stored %q and sent %v", data, commit)
		}
		// A verdict that is slow to come, from another shard perhaps, does not hold up the next job.
		frame.Answer(nil, scripted.Grant(2))
		if got := r.Expect("commit poll").Calls[0].GetCommit().GetToken().GetCounter(); got != 2 {
			t.Fatalf("committed %d, want 2", got)
		}
	})
}

func TestFailureIsReleasedWithItsCause(t *testing.T) {
	fail := func(err error) worker.MergerFunc {
		return func(context.Context, *worker.Task) (worker.Result, error) { return worker.Result{}, err }
	}
	blameInput := func(ctx context.Context, task *worker.Task) (worker.Result, error) {
		_, _ = copyInput(ctx, task)
		return worker.Result{}, &worker.BadInputError{Path: "in", Err: errors.New("corrupt")}
	}
	for name, test := range map[string]struct {
		store  *store
		merge  worker.MergerFunc
		cause  tampv1.ReleaseCause
		reason string
	}{
		"error":      {&store{}, fail(errors.New("no good")), failed, "no good"},
		"long error": {&store{}, fail(errors.New("x" + strings.Repeat("é", 9000))), failed, "xéé"},
		"panic":      {&store{}, func(context.Context, *worker.Task) (worker.Result, error) { panic("oops") }, failed, "oops"},
		"nil file": {&store{}, func(context.Context, *worker.Task) (worker.Result, error) {
			return worker.Result{Files: []*tampv1.File{nil}}, nil
		}, failed, "nil file"},
		"damaged input":    {&store{input: "hello"}, blameInput, badInput, "corrupt"},
		"missing input":    {&store{getErr: fs.ErrNotExist}, copyInput, badInput, "not exist"},
		"short input":      {&store{input: "hel"}, copyInput, badInput, "shorter"},
		"outage":           {&store{getErr: errDown}, copyInput, storeDown, "503"},
		"broken transfer":  {&store{input: "hel", readErr: io.ErrUnexpectedEOF}, copyInput, storeDown, "EOF"},
		"refused input":    {&store{getErr: errDown, servesOwn: true}, copyInput, badInput, "serves other objects"},
		"a proxy's answer": {&store{getErr: proxyError{errDown}, servesOwn: true}, copyInput, storeDown, "503"},
		"passing outage": {&store{input: "hel", readErr: errDown, servesOwn: true}, func(ctx context.Context, task *worker.Task) (worker.Result, error) {
			ctx, cancel := context.WithTimeout(ctx, 0)
			defer cancel()
			_, err := task.Open(ctx, task.Job.GetInputs()[0].GetFiles()[0])
			return worker.Result{}, err
		}, storeDown, "deadline"},
		"full disk": {&store{}, fail(&fs.PathError{Op: "write", Err: syscall.ENOSPC}), tampv1.ReleaseCause_RELEASE_CAUSE_WORKER_FAULT, "no space"},
		"too many files": {&store{}, func(context.Context, *worker.Task) (worker.Result, error) {
			return worker.Result{Files: slices.Repeat([]*tampv1.File{{}}, 10_001)}, nil
		}, tampv1.ReleaseCause_RELEASE_CAUSE_RESULT_TOO_LARGE, "10001 files"},
		"outage taken for damage": {&store{getErr: errDown}, blameInput, storeDown, "503"},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, 1, test.store, test.merge, func(t *testing.T, r rig) {
				r.Expect("poll").Answer(scripted.Grant(1))
				release := r.released(t, test.cause)
				if reason := release.GetReason(); !strings.Contains(reason, test.reason) || len(reason) > 1000 || reason != strings.ToValidUTF8(reason, "") {
					t.Errorf("the reason is %q, want %q", reason, test.reason)
				}
				if (release.GetBadPath() == "in") != (test.cause == badInput) {
					t.Errorf("the bad path is %q", release.GetBadPath())
				}
			})
		})
	}
}

func TestRejectedResultFailsItsAttemptOnlyIfTheLeaseIsOpen(t *testing.T) {
	for answer, open := range map[*tampv1.Answer]bool{
		scripted.Verdict(tampv1.VerdictKind_VERDICT_KIND_INVALID):     true,
		scripted.Refusal(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST): true,
		scripted.Verdict(tampv1.VerdictKind_VERDICT_KIND_DUPLICATE):   false,
		scripted.Verdict(late): false,
	} {
		script(t, 1, &store{input: "hello"}, copyInput, func(t *testing.T, r rig) {
			r.Expect("poll").Answer(scripted.Grant(1))
			r.Expect("commit poll").Answer(answer)
			if open {
				frame := r.Expect("release")
				if release := frame.Calls[0].GetRelease(); release.GetCause() != failed || !strings.Contains(release.GetReason(), "scripted") {
					t.Fatalf("got %v, want failed, with the cluster's reason", release)
				}
				frame.Answer(scripted.Verdict(late))
			}
			r.Quiet(9 * time.Second)
		})
	}
}

func TestLostLeaseStopsTheMergeAndFreesTheSlot(t *testing.T) {
	cause := make(chan error, 1)
	script(t, 1, nil, func(ctx context.Context, _ *worker.Task) (worker.Result, error) {
		<-ctx.Done()
		cause <- context.Cause(ctx)
		return worker.Result{}, ctx.Err()
	}, func(t *testing.T, r rig) {
		r.Expect("poll").Answer(scripted.Grant(1))
		r.Expect("renew").Answer(scripted.Verdict(late))
		r.Expect("poll")
	})
	if err := <-cause; !errors.Is(err, client.ErrLeaseLost) {
		t.Fatalf("the merge ended with %v", err)
	}
}

func TestStoreOutageCausesNoRetryStormAndEndsByItself(t *testing.T) {
	const slots = 50
	s := &store{input: "hello"}
	s.down.Store(true)
	script(t, slots, s, copyInput, func(t *testing.T, r rig) {
		attempts := 0
		for end := time.Now().Add(time.Minute); time.Now().Before(end); {
			frame, _ := r.Within(time.Second)
			for _, one := range split(frame) {
				if one.Kinds() == "poll" {
					attempts++
					one.Answer(scripted.Grant(1))
				} else if cause := one.Calls[0].GetRelease().GetCause(); cause != storeDown {
					t.Fatalf("an outage was reported as %v", cause)
				} else {
					one.Answer(scripted.Verdict(late))
				}
			}
		}
		if attempts < slots+15 || attempts > slots+36 {
			t.Fatalf("%d slots made %d attempts in a minute, want one each and then one every 2 to 4 s", slots, attempts)
		}
		synctest.Wait()
		s.down.Store(false)
		for polled := false; !polled; {
			frame, _ := r.Within(time.Second)
			for _, one := range split(frame) {
				if polled = one.Kinds() == "poll"; polled {
					one.Answer(scripted.Grant(1))
				} else {
					one.Answer(scripted.Verdict(late))
				}
			}
		}
		// A busy session sends its frames a millisecond apart, so polls that miss one frame leave in the next.
		since := time.Now()
		if calls := r.calls(t, slots+1); len(calls["poll"]) != slots || time.Since(since) > time.Millisecond {
			t.Fatalf("%d slots polled within %v of a success, want all at once", len(calls["poll"]), time.Since(since))
		}
	})
}

// refusingStore serves nothing under a prefix, and has no other objects.
type refusingStore struct{ prefix string }

func (s refusingStore) Get(_ context.Context, path string, _, _ int64) (io.ReadCloser, error) {
	if path == "in" || strings.HasPrefix(path, s.prefix) {
		return nil, errDown
	}
	return nil, fs.ErrNotExist
}

func (refusingStore) Put(context.Context, string, io.ReadSeeker, int64) error { return errDown }

func TestATableThatTheStoreRefusesDoesNotHoldAWorkerBack(t *testing.T) {
	for prefix, holdsBack := range map[string]bool{"t/": false, "": true} {
		script(t, 1, refusingStore{prefix}, copyInput, func(t *testing.T, r rig) {
			poll, since := r.Expect("poll"), time.Now()
			for range 10 {
				poll.Answer(scripted.Grant(1))
				release := r.calls(t, 1)["release"][0]
				if cause := release.Calls[0].GetRelease().GetCause(); cause != storeDown {
					t.Fatalf("the release's cause is %v", cause)
				}
				release.Answer(scripted.Verdict(late))
				poll = r.calls(t, 1)["poll"][0]
			}
			if took := time.Since(since); (took > 100*time.Millisecond) != holdsBack {
				t.Errorf("with %q refused, ten jobs kept it away for %v", prefix, took)
			}
		})
	}
}

// The cluster keeps a worker from the tables that it fails in. The worker must stay free for the others.
func TestFailedMergesDoNotHoldAWorkerBack(t *testing.T) {
	script(t, 1, nil, func(context.Context, *worker.Task) (worker.Result, error) {
		return worker.Result{}, errors.New("this merger cannot do that table")
	}, func(t *testing.T, r rig) {
		poll := r.Expect("poll")
		since := time.Now()
		for range 40 {
			poll.Answer(scripted.Grant(1))
			r.calls(t, 1)["release"][0].Answer(scripted.Verdict(late))
			poll = r.calls(t, 1)["poll"][0]
		}
		if took := time.Since(since); took > time.Second {
			t.Fatalf("40 failed jobs kept it away for %v", took)
		}
	})
}

func TestABrokenScratchFolderIsTheWorkersFault(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	script(t, 1, nil, func(_ context.Context, task *worker.Task) (worker.Result, error) {
		// An output goes to the disk once it outgrows its part of the worker's memory.
		out, block, err := task.Create("out"), make([]byte, 1<<20), error(nil)
		defer out.Close()
		for err == nil && out.Size() < 1<<30 {
			_, err = out.Write(block)
		}
		return worker.Result{}, err
	}, func(t *testing.T, r rig) {
		r.Expect("poll").Answer(scripted.Grant(1))
		r.released(t, tampv1.ReleaseCause_RELEASE_CAUSE_WORKER_FAULT)
	})
}

func TestShutdownHandsBackDeclinesAndAwaitsVerdicts(t *testing.T) {
	merge := func(ctx context.Context, task *worker.Task) (worker.Result, error) {
		<-ctx.Done()
		switch task.Job.GetId() {
		case 1: // Finishes just then.
			return worker.Result{}, nil
		case 2: // Hangs.
			time.Sleep(30 * time.Second)
		}
		return worker.Result{}, &worker.BadInputError{Path: "in", Err: errors.New("cut short")}
	}
	script(t, 4, nil, merge, func(t *testing.T, r rig) {
		for i, poll := range r.calls(t, 4)["poll"][:3] {
			poll.Answer(scripted.Grant(uint64(i + 1)))
		}
		synctest.Wait()
		r.stop()
		calls := r.calls(t, 3)
		if len(calls["commit"]) != 1 || len(calls["release"]) != 1 || len(calls["decline"]) != 1 {
			t.Fatalf("got %v, want a commit, a release and a decline", calls)
		}
		calls["commit"][0].Answer(scripted.Verdict(committed))
		calls["decline"][0].Answer(&tampv1.Answer{})
		calls["release"][0].Answer(scripted.Verdict(late))
		hung := r.Expect("release")
		for _, frame := range []scripted.Frame{calls["release"][0], hung} {
			if release := frame.Calls[0].GetRelease(); release.GetCause() != handedBack {
				t.Errorf("got %v, want it handed back", release)
			}
		}
		since := time.Now()
		time.AfterFunc(500*time.Millisecond, func() { hung.Answer(scripted.Verdict(late)) })
		if err := r.wait(); err != nil || time.Since(since) != 500*time.Millisecond {
			t.Fatalf("returned %v after %v, want nil at the last answer", err, time.Since(since))
		}
	})
}

func TestShutdownDoesNotWaitForEverForADeadCluster(t *testing.T) {
	script(t, 1, &store{input: "hello"}, copyInput, func(t *testing.T, r rig) {
		r.Expect("poll").Answer(scripted.Grant(1))
		r.Expect("commit poll").Node.Kill()
		since := time.Now()
		r.stop()
		if err := r.wait(); err != nil || time.Since(since) != 5*time.Second {
			t.Fatalf("returned %v after %v, want nil after 5 s", err, time.Since(since))
		}
	})
}

func TestRefusedPollEndsTheWorker(t *testing.T) {
	script(t, 1, nil, copyInput, func(t *testing.T, r rig) {
		r.Expect("poll").Answer(scripted.Refusal(tampv1.RefusalCode_REFUSAL_CODE_DENIED))
		if err := r.wait(); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_DENIED) {
			t.Fatal(err)
		}
	})
}

func TestLargeOutputIsWholeAndLeavesNoFile(t *testing.T) {
	temp := t.TempDir()
	t.Setenv("TMPDIR", temp)
	s := &store{input: strings.Repeat("0123456789a", 300_001)}
	lease := scripted.Grant(1).GetLease()
	input := lease.GetJob().GetInputs()[0].GetFiles()[0]
	input.Bytes = uint64(len(s.input))
	task := worker.NewTask(lease, s, nil)
	if _, err := copyInput(t.Context(), task); err != nil {
		t.Fatal(err)
	}
	if data, _ := s.objects.Load("t/1-out"); data != s.input {
		t.Error("the output differs from what was written")
	}
	if left, _ := os.ReadDir(temp); len(left) > 0 {
		t.Errorf("left %v behind", left)
	}
	input.Bytes = 1000
	if err := iotest.TestReader(task.ReaderAt(t.Context(), input), []byte(s.input[:1000])); err != nil {
		t.Error(err)
	}
}

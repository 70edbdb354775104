package exec

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	"github.com/quarrystone/tamp/internal/proof/parsers"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// The scripts find their folders beside TMPDIR, since sh cannot read JSON.
const prelude = `in=${TMPDIR%/tmp}/in out=${TMPDIR%/tmp}/out
result() { printf '{"files":[{"name":"%s","rows":2,"min_key":"YQ==","max_key":"Yg=="}]}' "$1"; }
`

func newTask(store worker.Store) *worker.Task {
	return worker.NewTask(&tampv1.Lease{
		Prefix: "t/9-",
		Table:  &tampv1.TableSpec{Name: "t", Format: "text", FormatOptions: "$(x)", Policy: &tampv1.Policy{TargetFileBytes: 100}},
		Job: &tampv1.Job{Id: 4, Attempt: 1, MayDropTombstones: true, Inputs: []*tampv1.Run{
			{Partition: "p", Window: -3, Files: []*tampv1.File{{Path: "../old.txt", Bytes: 2, Rows: 1, MaxKey: []byte("a"), Digest: new(uint64(1<<64 - 1))}}},
			{Partition: "p", Window: -3, Files: []*tampv1.File{{Path: "new.$(x)", Bytes: 2, Rows: 1, MinKey: []byte("b"), MaxKey: []byte("b")}}},
		}},
	}, store, nil)
}

// merge runs a script on a job of two runs, and checks that it leaves no file behind.
func merge(ctx context.Context, t *testing.T, timeout time.Duration, script string, args ...string) (worker.Result, *memstore.Store, error) {
	t.Helper()
	temp := t.TempDir()
	t.Setenv("TMPDIR", temp)
	store := memstore.New()
	store.SetObject("../old.txt", []byte("a\n"))
	store.SetObject("new.$(x)", []byte("b\n"))
	merger, err := New(append([]string{"sh", "-c", prelude + script, "sh"}, args...), timeout)
	if err != nil {
		t.Fatal(err)
	}
	result, err := merger.Merge(ctx, newTask(store))
	if left, _ := os.ReadDir(temp); len(left) > 0 {
		t.Errorf("left %v behind", left)
	}
	return result, store, err
}

func TestProgramGetsTheJobAndItsOutputsAreUploaded(t *testing.T) {
	seen := filepath.Join(t.TempDir(), "job.json")
	result, store, err := merge(t.Context(), t, 0, `sed "s|${TMPDIR%/tmp}|DIR|g" >"$1"; cat "$in"/* >"$out/all.txt"; echo chatter >&2
		echo '{"files":[{"name":"all.txt","rows":2,"min_key":"","max_key":"Yg==","digest":"18446744073709551615","blob":"eA=="}],
			"drops":{"overwritten":1,"tombstones":2,"digest":"3"}}'`, seen)
	if err != nil {
		t.Fatal(err)
	}
	file := &tampv1.File{Path: "t/9-all.txt", Bytes: 4, Rows: 2, MaxKey: []byte("b"), Digest: new(uint64(1<<64 - 1)), Blob: []byte("x"), Checksum: new(uint32(1386543883))}
	if !proto.Equal(result.Files[0], file) || !proto.Equal(result.Drops, &tampv1.Drops{Overwritten: 1, Tombstones: 2, Digest: 3}) {
		t.Errorf("got %v", result)
	}
	if got := string(store.Object(file.GetPath())); got != "a\nb\n" {
		t.Errorf("uploaded %q", got)
	}
	want := `{"protocol":1,"table":"t","format":"text","format_options":"$(x)","merge_rule":"newest_wins","job":4,"attempt":1,` +
		`"partition":"p","window":-3,"may_drop_tombstones":true,"target_file_bytes":100,"runs":[` +
		`{"files":[{"path":"DIR/in/0-0.txt","object":"../old.txt","bytes":2,"rows":1,"min_key":"","max_key":"YQ==","digest":"18446744073709551615"}]},` +
		`{"files":[{"path":"DIR/in/1-0","object":"new.$(x)","bytes":2,"rows":1,"min_key":"Yg==","max_key":"Yg=="}]}],"output_dir":"DIR/out"}`
	if got, _ := os.ReadFile(seen); strings.TrimSpace(string(got)) != want {
		t.Errorf("the job was\n%s\nwant\n%s", got, want)
	}
}

func TestProgramGetsTheEnvironmentWithoutTheStoresKeys(t *testing.T) {
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("ENGINE_MODE", "fast")
	_, _, err := merge(t.Context(), t, 0, `echo "<$AWS_SECRET_ACCESS_KEY|$ENGINE_MODE>" >&2; exit 1`)
	if err == nil || !strings.Contains(err.Error(), "<|fast>") {
		t.Errorf("got %v", err)
	}
}

func TestMisbehavingProgramFailsItsAttemptAndUploadsNothing(t *testing.T) {
	outside := t.TempDir()
	if err := os.WriteFile(filepath.Join(outside, "x"), []byte("private"), 0o600); err != nil {
		t.Fatal(err)
	}
	for script, want := range map[string]string{
		`seq 9999 >&2; echo last words >&2; exit 3`: `last words"`,
		`kill -9 $$`:              "killed",
		`true`:                    "one JSON result",
		`echo starting; result x`: `"starting`,
		`result x; echo done`:     "text follows",
		`echo '{"outputs":[]}'`:   "unknown field",
		`echo '{}'`:               `no "files"`,
		`yes`:                     "printed more than",
		`result x`:                "did not write",
		`result ../in/0-0.txt`:    "must be a name",
		`result "$1/x"`:           "must be a name",
		`n=$(seq -s '' 40); echo >"$out/$n"; result $n`:        "up to 64",
		`echo >"$out/x"; sleep 600 >/dev/null 2>&1 & result x`: "left a process running",
		`result ..`:                                 "must be a name",
		`mkfifo "$out/x"; result x`:                 "not a regular file",
		`mkdir "$out/x"; result x`:                  "not a regular file",
		`ln -s "$1/x" "$out/x"; result x`:           "not a regular file",
		`rmdir "$out"; ln -s "$1" "$out"; result x`: "did not write",
		`echo '{"files":[{"name":"x"}]}'`:           "min_key",
		`echo '{"bad_input":{"path":"new"}}'`:       "not the path",
		`echo '{"files":[{"name":"x","rows":1,"min_key":"","max_key":""},{"name":"x"}]}'`: "twice",
	} {
		_, store, err := merge(t.Context(), t, 0, script, outside)
		_, bad := errors.AsType[*worker.BadInputError](err)
		if err == nil || bad || !strings.Contains(err.Error(), want) || store.Object("t/9-x") != nil {
			t.Errorf("%s: got %v, want %q", script, err, want)
		}
	}
}

// appendingStore adds to the job's output while it is uploaded, as a writer that has left the process group would.
type appendingStore struct{ *memstore.Store }

func (s appendingStore) Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error {
	outputs, err := filepath.Glob(filepath.Join(os.TempDir(), "*", "out", "x"))
	if err != nil || len(outputs) != 1 {
		return fmt.Errorf("found the outputs %q: %w", outputs, err)
	}
	return errors.Join(s.Store.Put(ctx, path, body, size), os.WriteFile(outputs[0], []byte("a\nb\n"), 0o600))
}

func TestAnOutputThatIsStillBeingWrittenFailsTheAttempt(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	store := memstore.New()
	store.SetObject("../old.txt", []byte("a\n"))
	store.SetObject("new.$(x)", []byte("b\n"))
	merger, err := New([]string{"sh", "-c", prelude + `echo a >"$out/x"; result x`}, 0)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := merger.Merge(t.Context(), newTask(appendingStore{store})); err == nil || !strings.Contains(err.Error(), "changed after it exited") {
		t.Fatal(err)
	}
}

func TestBadInputIsNamedByItsObject(t *testing.T) {
	_, _, err := merge(t.Context(), t, 0, `printf '{"bad_input":{"path":"%s","reason":"unsorted"}}' "$in/0-0.txt"`)
	if bad, ok := errors.AsType[*worker.BadInputError](err); !ok || bad.Path != "../old.txt" || bad.Err.Error() != "unsorted" {
		t.Fatal(err)
	}
}

func TestHangingProgramIsEndedAtItsTimeLimit(t *testing.T) {
	if _, _, err := merge(t.Context(), t, 100*time.Millisecond, `trap '' TERM; sleep 600`); err == nil || !strings.Contains(err.Error(), "time limit") {
		t.Fatal(err)
	}
}

func TestNoChildOutlivesTheAttempt(t *testing.T) {
	for _, test := range []struct {
		then      string
		interrupt bool
	}{{"wait", true}, {`echo '{"files":[]}'`, false}} {
		// The child holds this pipe open for as long as it lives.
		pipe := filepath.Join(t.TempDir(), "pipe")
		if err := syscall.Mkfifo(pipe, 0o600); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		gone := make(chan error, 1)
		go func() {
			held, err := os.Open(pipe)
			if err == nil {
				defer held.Close()
				_, _ = held.Read(make([]byte, 1))
				if test.interrupt {
					cancel()
				}
				_, err = held.Read(make([]byte, 1))
			}
			gone <- err
		}()
		_, _, err := merge(ctx, t, 0, `exec 3>"$1"; sleep 600 & echo >&3; `+test.then, pipe)
		if err == nil {
			t.Errorf("%s: the attempt succeeded", test.then)
		}
		select {
		case err := <-gone:
			if !errors.Is(err, io.EOF) {
				t.Fatal(err)
			}
		case <-time.After(time.Minute):
			t.Fatalf("%s: the child still runs", test.then)
		}
	}
}

func TestMissingProgramIsRefusedBeforeAnyJob(t *testing.T) {
	if _, err := New([]string{filepath.Join(t.TempDir(), "absent")}, 0); err == nil {
		t.Fatal("it was accepted")
	}
}

func FuzzResult(f *testing.F) {
	f.Add(`{"files":[{"name":"x","rows":2,"min_key":"YQ==","max_key":"","digest":"7"}],"drops":{"digest":"1"}}`)
	f.Add(`{"files":[{"name":"../x","min_key":"","max_key":""},null]}`)
	f.Add(`{"bad_input":{"path":"/d/in/1-0"}} `)
	f.Add(`null`)
	f.Add(`{"files":[|{},|{}]}`)
	f.Add(`{"drops":|[|1|]|}`)
	j := describe(newTask(nil), newTask(nil).Job.Inputs, "/d")
	f.Fuzz(func(t *testing.T, stdout string) {
		stdout = parsers.Grown(stdout)
		if err := parsers.CheckMemory(len(stdout), func() { _, _ = parseResult([]byte(stdout), j) }); err != nil {
			t.Fatal(err)
		}
		r, err := parseResult([]byte(stdout), j)
		if err != nil {
			return
		}
		if !json.Valid([]byte(strings.TrimSpace(stdout))) {
			t.Fatal("accepted what is not JSON")
		}
		for _, output := range r.Files {
			if filepath.Dir(filepath.Join(j.OutputDir, output.Name)) != j.OutputDir {
				t.Fatalf("accepted the name %q", output.Name)
			}
		}
	})
}

package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// TestScripts runs testdata/*.txt; -rewrite regenerates their answers. Each line of an apply is one
// command of one entry, in protobuf's text form, where #N is token N, #N@R is one from a block, used for
// the first table at revision R, and file(N, name, rows, min, max)
// is a file under its prefix; old(name) is one to import. After each entry the catalog is replaced by its own snapshot.
// A script may begin with "level1": an entry that is applied by the rules of that level, before the upgrade.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		c := New(0, 1, nil)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var out strings.Builder
			switch d.Cmd {
			case "apply":
				before, frozen := snapshotOf(t, c), c.Storage().Freeze()
				for _, outcome := range c.Apply(parseEntry(t, d)) {
					fmt.Fprintln(&out, describe(outcome))
				}
				if !bytes.Equal(bytesOf(t, frozen), before) {
					t.Error("the entry changed a state that was frozen")
				}
				c = reloaded(t, c)
			case "level1":
				c = upgraded(t, nil, parseEntry(t, d))
			case "list":
				filter := &tampv1.ListFilesRequest{}
				parse(t, d.Input, filter)
				image := c.Reader().Table(filter.GetTable()).Image()
				fmt.Fprintf(&out, "version %d, backlog %d\n", image.Version(), image.Backlog())
				listing.Runs(image, filter, func(run *tampv1.Run) bool {
					fmt.Fprint(&out, describeRun(run))
					if d.HasArg("written") {
						fmt.Fprint(&out, ", written ", run.GetWritten())
					}
					fmt.Fprintln(&out)
					return true
				})
			case "garbage":
				show := func(what string) func(collect.Removal) bool {
					return func(r collect.Removal) bool {
						fmt.Fprintf(&out, "%s %d: %v once %d outputs exist\n", what, r.Number, r.Paths, len(r.Outputs))
						return true
					}
				}
				for _, g := range collect.OpenGarbage(c.Reader().DueGarbage(10)) {
					g.Due(show("due"))
				}
				for _, g := range collect.OpenGarbage(c.Reader().HeldGarbage()) {
					g.Held(show("held"))
				}
				fmt.Fprintf(&out, "%d files in all\n", c.Reader().GarbageFiles())
			case "unneeded":
				for table := range c.Reader().WithUnneeded(0) {
					for part := range table.Image().Unneeded(1) {
						fmt.Fprintf(&out, "table %d through %d: %v\n", part.GetId(), part.GetThrough(), part.GetPaths())
					}
				}
			case "orphans":
				fmt.Fprintln(&out, collect.NewSweep(c.Reader().Sweep([]TableID{64})).Orphans(strings.Fields(d.Input)))
			case "tables":
				for table := range c.Reader().TablesAfter(0) {
					fmt.Fprintf(&out, "table %d %q, dropped: %v\n", table.ID(), table.Spec().GetName(), table.Dropped())
				}
				fmt.Fprintln(&out, "waits for the clock:", c.Reader().HasDeadline())
			case "jobs":
				jobs, _ := c.Reader().Jobs(nil, nil, 10)
				for j := range jobs {
					fmt.Fprintf(&out, "job %d: %v, %d inputs, %d failures %q %s\n", j.GetJob().GetId(), j.GetState(),
						len(j.GetJob().GetInputs()), j.GetFailures(), j.GetLastFailure(), j.GetBadPath())
				}
			default:
				t.Fatalf("unknown command %q", d.Cmd)
			}
			return out.String()
		})
	})
}

// FromLevel1 is set in level1_test.go.
var FromLevel1 func(*tampv1.Settings, ...*wire.Entry) (*Catalog, error)

// upgraded returns what a log of level 1 has become at level 3.
func upgraded(t *testing.T, settings *tampv1.Settings, entries ...*wire.Entry) *Catalog {
	c, err := FromLevel1(settings, entries...)
	if err != nil {
		t.Fatal(err)
	}
	return reloaded(t, c)
}

func entryOf(t *testing.T, lines ...string) *wire.Entry {
	return parseEntry(t, &datadriven.TestData{Input: strings.Join(lines, "\n")})
}

func parseEntry(t *testing.T, d *datadriven.TestData) *wire.Entry {
	entry := &wire.Entry{}
	d.MaybeScanArgs(t, "ms", &entry.TimeMs)
	for line := range strings.Lines(d.Input) {
		cmd := &wire.Command{}
		line, commit, isCommit := strings.Cut(line, "commit {")
		if parse(t, line, cmd); isCommit {
			call := &tampv1.Call{}
			parse(t, "commit {"+commit, call)
			cmd.Op = &wire.Command_Result{Result: rules.ResultOf(call.GetCommit())}
		}
		entry.Commands = append(entry.Commands, cmd)
	}
	return entry
}

var (
	tokenMacro = regexp.MustCompile(`#(\d+)`)
	blockMacro = regexp.MustCompile(`#(\d+)@(\d+)`)
	oldMacro   = regexp.MustCompile(`old\((\w+)\)`)
	fileMacro  = regexp.MustCompile(`file\((\d+), (\S+), (\d+), (\w+), (\w+)([^)]*)\)`)
)

func parse(t *testing.T, text string, into proto.Message) {
	text = blockMacro.ReplaceAllString(text, `token {incarnation: 1 counter: $1 table_id: 64 revision: $2}`)
	text = tokenMacro.ReplaceAllString(text, `token {incarnation: 1 counter: $1}`)
	text = oldMacro.ReplaceAllString(text, `files {path: "old/$1" bytes: 100 rows: 1 min_key: "a" max_key: "z"}`)
	text = fileMacro.ReplaceAllString(text, `files {path: "tamp/00000001/64/$1-$2" bytes: 100 rows: $3 min_key: "$4" max_key: "$5" $6}`)
	if err := prototext.Unmarshal([]byte(text), into); err != nil {
		t.Fatal(err)
	}
}

func describe(o *wire.Outcome) string {
	switch lease := o.GetLease(); {
	case o.GetVerdict() != nil:
		v := o.GetVerdict()
		return strings.TrimSpace(fmt.Sprintf("%s v%d %s", strings.TrimPrefix(v.GetKind().String(), "VERDICT_KIND_"), v.GetVersion(), v.GetReason()))
	case o.GetRefusal() != nil:
		return strings.TrimSpace(strings.TrimPrefix(o.GetRefusal().GetCode().String(), "REFUSAL_CODE_") + " " + o.GetRefusal().GetReason())
	case lease.GetJob() != nil:
		return fmt.Sprintf("token %d: job %d attempt %d, %d inputs, may drop tombstones: %v", lease.GetToken().GetCounter(),
			lease.GetJob().GetId(), lease.GetJob().GetAttempt(), len(Unpack(o.GetPackedInputs(), "", 0)), lease.GetJob().GetMayDropTombstones())
	case lease.GetBlockTokens() > 0:
		return fmt.Sprintf("block %d of %d tokens", lease.GetToken().GetCounter(), lease.GetBlockTokens())
	case lease != nil:
		return fmt.Sprintf("token %d", lease.GetToken().GetCounter())
	case o.GetCluster() != nil:
		settings := o.GetCluster().GetSettings()
		return fmt.Sprintf("version %#x, revision %d: lease %d, delay %d", o.GetCluster().GetVersion(), settings.GetRevision(), settings.GetLeaseMs(), settings.GetDeleteDelayMs())
	case o.GetJob() != 0:
		return fmt.Sprintf("job %d", o.GetJob())
	case o.GetPresent() != nil:
		return fmt.Sprintf("present: %v, paused: %v, importing: %v", o.GetPresent(), o.GetTable().GetMergingPaused(), o.GetTable().GetImporting())
	case o.GetTable() != nil:
		return fmt.Sprintf("table %d", o.GetTable().GetId())
	}
	return "done"
}

func describeRun(run *tampv1.Run) string {
	s := fmt.Sprintf("%q %d @%d:", run.GetPartition(), run.GetWindow(), run.GetPosition())
	for _, f := range run.GetFiles() {
		s += fmt.Sprintf(" %s[%s,%s]", f.GetPath(), f.GetMinKey(), f.GetMaxKey())
	}
	return s
}

func snapshotOf(t testing.TB, c *Catalog) []byte { return bytesOf(t, c.Storage().Freeze()) }

func bytesOf(t testing.TB, frozen io.WriterTo) []byte {
	var b bytes.Buffer
	if n, err := frozen.WriteTo(&b); err != nil || n != int64(b.Len()) {
		t.Fatalf("wrote %d bytes of %d: %v", n, b.Len(), err)
	}
	return b.Bytes()
}

func reloaded(t testing.TB, c *Catalog) *Catalog {
	saved := snapshotOf(t, c)
	loaded, err := Load(bytes.NewReader(saved))
	if err := errors.Join(err, c.Reader().Check()); err != nil {
		t.Fatal(err)
	}
	if err := loaded.Reader().Check(); err != nil {
		t.Fatal(err)
	}
	if loaded.Storage().Digest() != c.Storage().Digest() {
		t.Fatal("a loaded snapshot has another digest")
	}
	if !bytes.Equal(snapshotOf(t, loaded), saved) {
		t.Fatal("a loaded snapshot writes other bytes")
	}
	return loaded
}

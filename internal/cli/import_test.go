package cli

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/server/servertest"
)

var lineCheck = regexp.MustCompile(`,"check":"[0-9a-f]{8}"`)

type importRig struct {
	*testing.T
	address string
}

func (r importRig) run(stdin string, args ...string) (string, error) {
	var out strings.Builder
	err := Run(r.Context(), append(args, "--cluster", r.address), strings.NewReader(stdin), &out, io.Discard)
	return lineCheck.ReplaceAllString(out.String(), ""), err
}

// expect takes a failure's message as the output.
func (r importRig) expect(want, stdin string, args ...string) {
	r.Helper()
	if out, err := r.run(stdin, args...); !strings.Contains(fmt.Sprint(out, err), want) {
		r.Fatalf("%v gives %q and %v, want %q", args, out, err, want)
	}
}

func manifestOf(table string, first, end int) string {
	text := fmt.Appendf(nil, `{"spec":{"name":%q,"format":"f"}}`+"\n", table)
	for n := first; n < end; n++ {
		text = fmt.Appendf(text, `{"table":%q,"files":[{"path":"old/%d","bytes":"1","rows":"1","min_key_text":"a","max_key_text":"b"}]}`+"\n", table, n)
	}
	return string(text)
}

// Each node has one shard, so most calls are relayed.
func TestAPathIsImportedOnceAcrossShardsAndDrops(t *testing.T) {
	nodes := servertest.Start(t, 3, 3, 1, nil)
	const tables = 8
	for i := range tables {
		r, name := importRig{t, nodes[i%len(nodes)].Address}, fmt.Sprint("t", i)
		r.expect("Would import 1 file", manifestOf(name, i, i+1), "import", "--dry-run", "-")
		r.expect("there is no table", "", "table", "show", name)
		r.expect("Imported 1 file", manifestOf(name, i, i+1), "import", "-")
		r.expect("Imported 0 files", manifestOf(name, i, i+1), "import", "-")
	}
	for i := range tables {
		r, name := importRig{t, nodes[i%len(nodes)].Address}, fmt.Sprint("t", i)
		r.expect("dropped", "", "table", "drop", "--yes", name)
		for other := range tables {
			r.expect("was already imported", manifestOf(name, other, other+1), "import", "-")
		}
		r.expect("there is no table", "", "table", "show", name)
	}
}

func TestAnImportThatNothingHasUsedCanBeUndone(t *testing.T) {
	nodes := servertest.Start(t, 3, 3, 1, nil)
	// The same paths go from table to table, and so from shard to shard.
	for i := range 8 {
		r := importRig{t, nodes[i%len(nodes)].Address}
		text := manifestOf(fmt.Sprint("t", i/2), 0, 2)
		text = strings.ReplaceAll(text, `"rows":"1"`, fmt.Sprintf(`"rows":%d`, i+1))
		r.expect("Imported 2 files", text, "import", "-")
		r.expect("would drop 1 table", text, "import", "-", "--undo", "--dry-run")
		r.expect("the manifest names only 1", manifestOf(fmt.Sprint("t", i/2), 0, 1), "import", "-", "--undo")
		r.expect("was already imported", manifestOf("other", 0, 1), "import", "-")
		r.expect("Dropped 1 table", text, "import", "-", "--undo")
		r.expect("Dropped 1 table", text, "import", "-", "--undo")
		r.expect("there is no table", "", "table", "show", fmt.Sprint("t", i/2))
	}
	r := importRig{t, nodes[0].Address}
	both := manifestOf("unused", 0, 2) + manifestOf("used", 2, 4)
	r.expect("Imported 4 files", both, "import", "-")
	r.expect("Removed", "", "table", "remove-file", "used", "old/2", "--yes")
	r.expect(`nothing was changed: `, both, "import", "-", "--undo")
	r.expect("merged or removed", both, "import", "-", "--undo")
	r.expect("old/1", "", "files", "unused")
}

// interrupter cancels a command when it first reports imported files.
type interrupter struct{ cancel func() }

func (i interrupter) Write(p []byte) (int, error) {
	if strings.Contains(string(p), "imported") {
		i.cancel()
	}
	return len(p), nil
}

func TestAnInterruptedImportGoesOnWhereItStopped(t *testing.T) {
	const files = 3 * importBatchFiles
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	text := manifestOf("t", 0, files)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := Run(ctx, []string{"import", "-", "--cluster", r.address}, strings.NewReader(text), io.Discard, interrupter{cancel})
	if err == nil || !strings.Contains(err.Error(), "Run the same command again") {
		t.Fatalf("the interrupted import gives %v", err)
	}
	r.expect("unfinished", "", "table", "show", "t")
	r.expect("unfinished", "", "export", "--unpaused")
	r.expect("line 2: the run is new, but the newer one on line 4", manifestOf("t", -1, 0)+text, "import", "-")
	r.expect("Imported 4,000 files into 1 table; 2,000 had been", text, "import", "-")
	_, runs, _ := strings.Cut(text, "\n")
	r.expect(runs+`{"end":true}`, "", "export", "--unpaused")
}

func TestSequencesAndRetentionOutliveAnExport(t *testing.T) {
	r := importRig{t, servertest.Start(t, 1, 1, 1, nil)[0].Address}
	sequence := func(last int) string {
		return fmt.Sprintf(`{"table":"t","sequence":{"producer":"p","last":"%d"}}`+"\n", last)
	}
	retention := func(table string, cutoff int64) string {
		return fmt.Sprintf(`{"spec":{"name":%[1]q,"format":"f"}}`+"\n"+`{"table":%[1]q,"retention":{"seconds":"31536000","cutoff":"%d"}}`+"\n", table, cutoff)
	}
	recent := retention("kept", time.Now().Unix()-31536000)
	text := manifestOf("t", 0, 3) + sequence(7) + recent + retention("old", 5)
	r.expect(`Table "old" had a retention of 365d, which is off`, text, "import", "-")
	r.expect("Imported 0 files", text, "import", "-")
	r.expect(sequence(7), "", "export", "--unpaused")
	r.expect(strings.Split(recent, "\n")[1], "", "export", "kept", "--unpaused")
	r.expect(`has producer "p" at 7, not 9`, sequence(9), "import", "-")
	r.expect("line 1: a sequence needs", sequence(0), "import", "-")
}

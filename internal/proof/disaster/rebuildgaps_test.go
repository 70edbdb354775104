package disaster

import (
	"strconv"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/ancestry"
)

func TestARebuildIsToldOfSeveralDeletions(t *testing.T) {
	r := start(t, oneNode)
	must(t, r.AddWorkers(1))
	for table, flags := range map[string]string{
		"repeated":  "--deleted-min-key 0002 --deleted-max-key 0002 --deleted-max-key 0004 --deleted-min-key 0004",
		"separated": "--deleted-key 0002 --next-deletion --deleted-key 0004",
	} {
		r.tamp("table", "create", table, "--append-only")
		r.tamp("pause", table, "--deleting")
		_, err := r.run(`{"key":"0001","value":"1"}`+"\n"+`{"key":"0002","value":"2"}`+"\n"+`{"key":"0004","value":"4"}`+"\n"+`{"key":"0005","value":"5"}`, "put", table)
		must(t, err)
		r.tamp("table", "delete-rows", table, "--min-key", "0002", "--max-key", "0002", "--yes", "--wait")
		first := r.liveFiles(table)
		r.tamp("table", "delete-rows", table, "--min-key", "0004", "--max-key", "0004", "--yes", "--wait")
		r.store.remove(append(first, r.liveFiles(table)...)...)
		r.tamp(strings.Fields("table rebuild " + table + " " + flags)...)
		r.wantValues(table, "1", "5")
	}
}

func TestARebuildNamesTheOffsetsOfACommitThatItsProducerHasForgotten(t *testing.T) {
	r := start(t, oneNode)
	r.tamp("table", "create", "t", "--append-only", "--fan-in", "37")
	r.tamp("pause", "t")
	var values []string
	for from := uint64(0); from < 370; from += 10 {
		must(t, r.putStretch("t", from, from+10))
		values = append(values, strconv.FormatUint(from+10, 10))
	}
	mend := func(from uint64, advice string) {
		t.Helper()
		if report, err := r.run("", "table", "rebuild", "t"); err == nil || !strings.Contains(report, advice) {
			t.Fatalf("the rebuild gave %v, and says: %s", err, report)
		}
		if err := r.putStretch("t", from, from+10); err != nil && !strings.Contains(err.Error(), "sequence used") {
			t.Fatal(err)
		}
		r.tamp("table", "rebuild", "t")
		r.wantValues("t", values...)
	}
	r.store.remove(r.liveFiles("t")[2])
	mend(20, `from offset 20 to 30 of producer "log"`)
	trace, err := r.client().TraceFile(r.ctx, "t", r.liveFiles("t")[2])
	if must(t, err); len(trace.Ingests) != 1 || trace.Ingests[0].GetFrom() != 20 {
		t.Errorf("the file in the lost one's place is traced to %v", trace.Ingests)
	}

	standIn, ingest := r.liveFiles("t")[2], r.liveFiles("t")[3]
	r.tamp("backup", "create")
	r.tamp("resume", "t", "--merging")
	r.merge("t")
	trace, err = r.client().TraceFile(r.ctx, "t", r.liveFiles("t")[0])
	must(t, err)
	for _, merge := range trace.Merges {
		for _, path := range merge.Inputs {
			if ancestry.Makers(trace)(path) != nil && path != standIn {
				r.store.remove(path)
			}
		}
	}
	r.store.remove(append(r.liveFiles("t"), ingest)...)
	mend(30, "in a commit of its own: 30 to 40.")
}

func TestARebuildThatConsentWouldNotMendNamesTheOffsetsToReplay(t *testing.T) {
	r := start(t, oneNode)
	// In the second table, no row of the lost file survives.
	for table, ends := range map[string][]uint64{"some": {10, 20, 30}, "none": {10, 20}} {
		r.tamp("table", "create", table, "--append-only", "--fan-in", strconv.Itoa(len(ends)))
		r.tamp("pause", table, "--merging", "--deleting")
		var values []string
		for _, to := range ends {
			must(t, r.putStretch(table, to-10, to))
			values = append(values, strconv.FormatUint(to, 10))
		}
		lost := r.liveFiles(table)[1:2]
		r.tamp("resume", table, "--merging")
		r.merge(table)
		lost = append(lost, r.liveFiles(table)...)
		must(t, r.AddWorkers(1))
		r.tamp("table", "delete-rows", table, "--key", "0010", "--yes", "--wait")
		r.store.remove(append(lost, r.liveFiles(table)...)...)
		flags, advice := []string{"table", "rebuild", table, "--accept-data-loss"}, "--undo-deletions"
		if table == "none" {
			flags, advice = append(flags, "--deleted-key", "0010"), "remove-file --force"
		}
		if report, err := r.run("", flags...); err == nil || !strings.Contains(report, "in a commit of its own: 10 to 20.") || !strings.Contains(report, advice) {
			t.Fatalf("the rebuild of table %s gave %v, and says: %s", table, err, report)
		}
		if err := r.putStretch(table, 10, 20); err != nil && !strings.Contains(err.Error(), "sequence used") {
			t.Fatal(err)
		}
		r.tamp("table", "rebuild", table, "--deleted-key", "0010")
		r.wantValues(table, values[1:]...)
	}
}

func TestARebuildAdvisesNoReplayThatItCannotVouchFor(t *testing.T) {
	r := start(t, oneNode)
	r.tamp("table", "create", "t", "--append-only")
	r.tamp("pause", "t")
	must(t, r.putStretch("t", 0, 10))
	must(t, r.putStretch("t", 10, 20))
	r.tamp("backup", "create")
	r.tamp("table", "restore", "t", "--backup", "latest", "--as", "copy")
	_, err := r.run(`{"key": "x", "value": "x"}`, "put", "t")
	must(t, err)
	r.tamp("table", "create", "one", "--append-only")
	must(t, r.putStretch("one", 0, 10))
	r.tamp("backup", "create")
	r.tamp("table", "restore", "one", "--backup", "latest", "--as", "copy-of-one")
	r.store.remove(r.liveFiles("t")[2], r.liveFiles("copy")[0], r.liveFiles("copy-of-one")[0])
	for _, table := range []string{"t", "copy", "copy-of-one"} {
		report, err := r.run("", "table", "rebuild", table)
		if err == nil || !strings.Contains(report, `"log"`) || strings.Contains(report, `"restore `) || strings.Contains(report, "replay each of these") {
			t.Errorf("the rebuild of table %s gave %v, and says: %s", table, err, report)
		}
	}
}

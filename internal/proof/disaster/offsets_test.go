package disaster

import (
	"fmt"
	"strings"
	"testing"
)

// putStretch commits a row whose key and value are where its offsets end.
func (o operator) putStretch(table string, from, to uint64) error {
	_, err := o.run(fmt.Sprintf(`{"key": "%04d", "value": "%[1]d"}`, to), "put", table, "--producer", "log", "--from", fmt.Sprint(from), "--to", fmt.Sprint(to), "--read-from", fmt.Sprint(from))
	return err
}

// wantOffset also demands that the table refuses a stretch which begins just before or just after it.
func (o operator) wantOffset(table string, want uint64) {
	o.t.Helper()
	offsets, err := o.client().Offsets(o.ctx, "log", table)
	if must(o.t, err); offsets[table] != want {
		o.t.Fatalf("table %s is at offset %d, want %d", table, offsets[table], want)
	}
	for _, from := range []uint64{want - 1, want + 1} {
		if err := o.putStretch(table, from, want+5); !strings.Contains(fmt.Sprint(err), fmt.Sprint("is at offset ", want)) {
			o.t.Errorf("a put from offset %d to table %s got %v", from, table, err)
		}
	}
}

func TestASalvageKeepsOffsetsAndRepeatsNoRecord(t *testing.T) {
	r, tables := start(t, oneNode), []string{"idle", "replayed", "divided-anew", "covered"}
	for _, table := range tables {
		r.tamp("table", "create", table, "--append-only")
		must(t, r.putStretch(table, 0, 100))
	}
	r.loseTo(func() {
		for _, table := range tables {
			must(t, r.putStretch(table, 100, 200))
			must(t, r.putStretch(table, 200, 300))
		}
	}, func() {
		must(t, r.putStretch("replayed", 100, 200))
		must(t, r.putStretch("divided-anew", 100, 150))
		must(t, r.putStretch("covered", 100, 400))
	})
	r.wantOffset("idle", 100)
	if report, err := r.run("", "salvage"); err == nil || !strings.Contains(report, "has since reached offset 150") || !strings.Contains(report, "They have its rows, so give this up") {
		t.Fatalf("the salvage gave %v, and says: %s", err, report)
	}
	for _, table := range tables[:2] {
		r.wantOffset(table, 300)
		must(t, r.putStretch(table, 200, 300))
		r.wantValues(table, "100", "200", "300")
	}
	r.wantOffset("divided-anew", 150)
	r.wantValues("divided-anew", "100", "150")
	r.wantValues("covered", "100", "400")
}

func TestEveryCopyOfATableHasItsOffsets(t *testing.T) {
	r := start(t, oneNode)
	r.tamp("table", "create", "t", "--append-only")
	must(t, r.putStretch("t", 0, 100))
	must(t, r.putStretch("t", 100, 200))
	goesOn := func(o operator, table string) {
		t.Helper()
		o.wantOffset(table, 200)
		must(t, o.putStretch(table, 200, 300))
		o.wantValues(table, "100", "200", "300")
	}
	r.awaitShipped()
	r.takeDisks()
	r.boot(nil)
	r.tamp(r.restore("latest", r.store)...)
	r.tamp("resume", "--all", "--deleting")
	r.tamp("backup", "create")

	clone := r.spare()
	r.tamp(cloneOnto(clone)...)
	must(t, clone.putStretch("t", 100, 200)) // A duplicate, which shows that its summary has come too.
	goesOn(clone, "t")
	r.tamp("table", "restore", "t", "--backup", "latest", "--as", "copy")
	must(t, r.putStretch("copy", 100, 200))
	goesOn(r.operator, "copy")
	goesOn(r.importer("next", r.handOver()), "t")
}

func TestAnExportCarriesTheDoubtAboutATablesOffsets(t *testing.T) {
	r := start(t, oneNode)
	r.tamp("table", "create", "old", "--append-only")
	must(t, r.putStretch("old", 0, 100))
	r.tamp("backup", "create")
	r.tamp("table", "restore", "old", "--backup", "latest", "--as", "t")
	_, err := r.importer("next", r.handOver()).run("[]", "put", "t", "--producer", "log", "--from", "100", "--to", "600", "--read-from", "500")
	if !strings.Contains(fmt.Sprint(err), "read the log again") {
		t.Errorf("after the import, a put from a safe point got %v", err)
	}
}

func TestARebuildNamesTheOffsetsThatLostAncestorsMayHaveHad(t *testing.T) {
	r := start(t, oneNode)
	r.tamp("table", "create", "t", "--append-only", "--fan-in", "3")
	r.tamp("pause", "t", "--deleting")
	stretches := [][2]uint64{{0, 13}, {13, 170}, {170, 300}}
	replay := func() {
		for _, s := range stretches {
			if err := r.putStretch("t", s[0], s[1]); err != nil && !strings.Contains(err.Error(), "sequence used") {
				t.Fatal(err)
			}
		}
	}
	replay()
	ingests := r.liveFiles("t")[1:]
	r.merge("t")
	r.restoreLacking(append(r.liveFiles("t"), ingests...)...)
	if report, err := r.run("", "table", "rebuild", "t"); err == nil || !strings.Contains(report, "its own: 13 to 170, 170 to 300.") {
		t.Fatalf("the rebuild gave %v, and says: %s", err, report)
	}
	replay()
	r.tamp("table", "rebuild", "t")
	r.wantValues("t", "13", "170", "300")
}

func TestAReplayOfItsOffsetsTakesThePlaceOfALostIngest(t *testing.T) {
	r := start(t, oneNode)
	r.tamp("table", "create", "t", "--append-only")
	r.tamp("pause", "t")
	for from := uint64(0); from < 300; from += 100 {
		must(t, r.putStretch("t", from, from+100))
	}
	r.restoreLacking(r.liveFiles("t")[1])
	if report, err := r.run("", "salvage"); err == nil || !strings.Contains(report, `from offset 100 to 200 of producer "log"`) {
		t.Fatalf("the salvage gave %v, and says: %s", err, report)
	}
	for range 2 {
		must(t, r.putStretch("t", 100, 200))
	}
	r.wantValues("t", "100", "200", "300")
	r.wantOffset("t", 300)
}

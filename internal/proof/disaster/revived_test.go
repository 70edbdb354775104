package disaster

import "testing"

// The table that a cluster's restore brings back has a lower id than the one that it follows.
func TestADeletionInARevivedTableCountsForItsLaterNamesake(t *testing.T) {
	r := start(t, oneNode)
	r.add(r.createTable("t"), "k", "secret")
	first := r.tamp("backup", "create")
	r.tamp("table", "drop", "t", "--yes")
	r.tamp("table", "restore", "t", "--backup", first)
	second := r.tamp("backup", "create")
	r.goBackTo(first)
	must(t, r.AddWorkers(1))
	r.tamp("resume", "--all", "--merging", "--deleting")
	r.tamp("table", "delete-rows", "t", "--key", "k", "--yes", "--wait")
	r.tamp("table", "drop", "t", "--yes")
	r.wantFailure("--undo-deletions", "table", "restore", "t", "--backup", second)
}

func TestADeletionInARevivedTableCountsForItsCopyOfAnotherName(t *testing.T) {
	r := start(t, oneNode)
	r.add(r.createTable("t"), "k", "secret")
	first := r.tamp("backup", "create")
	r.tamp("table", "drop", "t", "--yes")
	r.tamp("table", "restore", "t", "--backup", first, "--as", "other")
	second := r.tamp("backup", "create")
	r.goBackTo(first)
	r.tamp("table", "restore", "other", "--backup", second, "--as", "before")
	r.tamp("table", "delete-rows", "t", "--key", "k", "--yes")
	r.wantFailure("--undo-deletions", "table", "restore", "other", "--backup", second)
}

func TestADeletionThatARestoreUndidCountsForTheBackupsFromBeforeThat(t *testing.T) {
	r := start(t, oneNode)
	table := r.createTable("t")
	first := r.tamp("backup", "create")
	r.add(table, "k", "secret")
	second := r.tamp("backup", "create")
	must(t, r.AddWorkers(1))
	r.tamp("table", "delete-rows", "t", "--key", "k", "--yes", "--wait")
	deleted := r.tamp("backup", "create")
	for _, name := range []string{"once", "twice"} {
		r.goBackTo(first)
		r.wantFailure("--undo-deletions", "table", "restore", "t", "--backup", second, "--as", name)
		r.tamp("table", "restore", "t", "--backup", deleted, "--as", name)
		r.tamp("table", "restore", "t", "--backup", r.tamp("backup", "create"), "--as", name+"-since")
	}
}

func TestATableThatWasHandedOverAndDroppedIsLeftOutOfARestore(t *testing.T) {
	r := start(t, oneNode)
	r.add(r.createTable("t"), "k", "v")
	backup := r.tamp("backup", "create")
	r.tamp("pause", "t", "--merging", "--deleting")
	r.tamp("export", "t")
	r.tamp("resume", "t", "--deleting", "--exported")
	r.tamp("table", "drop", "t", "--yes")
	r.tamp("backup", "create")
	r.awaitShipped()
	r.takeDisks()
	r.boot(nil)
	r.wantOutput(`Table "t" is left out`, r.restore(backup, r.store)...)
	r.wantFailure(`"t"`, "table", "show", "t")
	r.wantFailure("an importer may delete", "export", "t", "--backup", backup)
	r.tamp("table", "restore", "t", "--backup", backup, "--as", "own")
	r.wantValues("own", "v")
}

func TestResumingAllResumesDeletingInDroppedTables(t *testing.T) {
	r := start(t, oneNode)
	backup := r.tamp("backup", "create")
	r.add(r.createTable("t"), "k", "v")
	r.goBackTo(backup)
	r.await("status to count the table", func() bool { return r.totals().GetPausedDroppedTables() == 1 })
	r.wantOutput("Deleting is on for 1 dropped table too", "resume", "--all", "--deleting")
	r.await("the count to end", func() bool { return r.totals().GetPausedDroppedTables() == 0 })
}

func TestABackupIsNotExportedOnceAnotherTableHasHandedItsFilesOver(t *testing.T) {
	r := start(t, oneNode)
	r.add(r.createTable("t"), "k", "v")
	path := r.liveFiles("t")[0]
	object := r.store.contents(path)[path]
	r.store.put(contents{"twice/1.sst": object, "once/1.sst": object})
	moveIn := func(name string) {
		r.tamp("table", "create", name)
		r.tamp("import", "--prefix", name, "--table", name)
	}
	moveIn("once")
	moveIn("twice")
	backup := r.tamp("backup", "create")
	r.tamp("import", "--undo", "--prefix", "twice", "--table", "twice")
	moveIn("twice")
	r.tamp("pause", "twice", "--merging", "--deleting")
	r.tamp("export", "twice")
	r.wantFailure("an importer may delete", "export", "--backup", backup)
	r.tamp("export", "t", "once", "--backup", backup)
}

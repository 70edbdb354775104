package disaster

import (
	"regexp"
	"testing"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
)

// importer returns a new cluster in the rig's bucket, which has imported a manifest.
func (r *rig) importer(root, manifest string, flags ...string) operator {
	o := r.spare()
	o.tamp("init", o.addresses[0], "--root", root, "--delete-delay", "1ms", "--ship-every", "200ms", "--store-endpoint", r.store.endpoint, "--bucket", storetest.Bucket)
	_, err := o.run(manifest+"\n", append([]string{"import", "-"}, flags...)...)
	must(r.t, err)
	return o
}

// handOver exports the table "t" as one does to move out.
func (o operator) handOver() string {
	o.tamp("pause", "t", "--merging", "--deleting")
	return o.tamp("export", "t")
}

func TestAnImporterDeletesNoFileThatAnotherClusterStillUses(t *testing.T) {
	t.Parallel()
	cloned := func(r *rig) operator {
		clone := r.spare()
		r.tamp(cloneOnto(clone)...)
		return clone
	}
	for name, importer := range map[string]func(*rig) operator{
		"a clone's export": func(r *rig) operator { return r.importer("new", cloned(r).handOver()) },
		"the export of a clone's importer": func(r *rig) operator {
			return r.importer("newer", r.importer("new", cloned(r).handOver()).handOver())
		},
		"a manifest that does not say": func(r *rig) operator {
			return r.importer("new", regexp.MustCompile(`,"borrowed":\w+`).ReplaceAllString(cloned(r).handOver(), ""), "--edited")
		},
		"the export of a clone's parent": func(r *rig) operator {
			cloned(r)
			return r.importer("new", r.handOver())
		},
		"a backup's export": func(r *rig) operator {
			return r.importer("new", r.tamp("export", "--backup", r.tamp("backup", "create")))
		},
		"an unpaused export": func(r *rig) operator { return r.importer("new", r.tamp("export", "--unpaused")) },
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, oneNode)
			r.write(r.createTable("t"), 1, 2)
			files := r.liveFiles("t")
			importer(r).dropAll("t")
			r.store.wantFiles(files)
			r.wantRows("t", 2)
		})
	}
}

func TestAnImporterMayDeleteTheFilesThatWereHandedOver(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	files := r.liveFiles("t")
	importer := r.importer("new", r.handOver())
	importer.tamp("table", "drop", "t", "--yes")
	importer.awaitNoGarbage()
	importer.tamp("unneeded", "release", "--yes")
	r.await("the files to go", func() bool { return r.store.hasNone(files) })
}

package catalog

import tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"

// Encode yields the runs that a listing's filters select, each as a marshalled tampv1.Run without its files
// outside the key range. The bytes are reused. If the update has only changes, it yields each span that
// changed and that the filters touch, and then the runs now in it.
func (u Update) Encode(filter *tampv1.ListFilesRequest, replaced func(*tampv1.Span) bool, yield func([]byte) bool) {
	e, cells := runEncoder{folder: u.folder, builds: u.builds, keep: keyFilter(filter)}, cellsOf(filter)
	each := func(run *Run) bool { return !e.encode(run) || yield(e.run) }
	if !u.ChangesOnly {
		u.runsIn(cells, each)
		return
	}
	for _, s := range joinSpans(u.changes) {
		if !s.in(cells) {
			continue
		}
		if !replaced(&tampv1.Span{Partition: s.Partition, Window: s.Window, First: s.First, Last: s.Last}) {
			return
		}
		for run := range u.runs.from(s.first()) {
			if run.Cell != s.Cell || run.Position > s.Last {
				break
			}
			if !each(run) {
				return
			}
		}
	}
}

// Changes is Encode for a reader in this process.
func (u Update) Changes(filter *tampv1.ListFilesRequest, replaced func(*tampv1.Span) bool, yield func(*tampv1.Run) bool) {
	u.Encode(filter, replaced, func(encoded []byte) bool {
		run := &tampv1.Run{}
		if err := run.UnmarshalVT(encoded); err != nil {
			panic(err)
		}
		return yield(run)
	})
}

// List yields the runs of a whole listing, for a reader in this process.
func (im *Image) List(filter *tampv1.ListFilesRequest, yield func(*tampv1.Run) bool) {
	Update{Image: im}.Changes(filter, nil, yield)
}

package segment

// Pin keeps a whole segment of another state in this one's checkpoints, until UnpinAll. That state can then be opened from the same store.
func (w *Writer) Pin(info Info, data []byte) {
	if w.counts[info.ID] == nil {
		w.counts[info.ID] = &count{}
	}
	w.counts[info.ID].pinned, w.ownSealed()[info.ID] = true, sealed{info, w.store.Create(info, data)}
}

// UnpinAll drops the pinned segments that have no item of this state.
func (w *Writer) UnpinAll() {
	for id, c := range w.counts {
		if c.pinned = false; c.bytes == 0 {
			w.drop(id, c.lane)
		}
	}
}

// Needs reports whether a segment is pinned or has a live item.
func (w *Writer) Needs(id ID) bool { return w.counts[id] != nil }

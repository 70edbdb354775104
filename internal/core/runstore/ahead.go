package runstore

import "github.com/quarrystone/tamp/internal/core/segment"

// A walk through a copy waits for its own reads. Once a long one has met a cold page, it announces those that follow,
// so that the disk reads many at once.

// It announces this many pages for each that it has passed, up to a limit.
const announcedPerPage, maxAnnounced = 4, 4096

// pageInScan is pageOf for a saved page of such a walk.
func (w *walk) pageInScan(n *node) page {
	if w.pages >= w.announceAt {
		if data, warm := w.view.Peek(n.ref()); warm && w.announced <= w.pages {
			if w.pages++; w.pages <= maxCachedPagesOfAWalk {
				w.view.Remember(n.ref(), data)
			}
			return page{n.last, data, n.sum}
		}
		w.announceFrom(n.last)
	}
	return w.pageOf(n)
}

// announceFrom stays half of its reach ahead of the walk.
func (w *walk) announceFrom(from Place) {
	refs := w.appendPages(make([]segment.Ref, 0, min(announcedPerPage*w.pages, maxAnnounced)), w.top(), w.height, &from)
	w.view.Announce(refs[min(len(refs), max(0, w.announced-w.pages)):])
	w.announced, w.announceAt = w.pages+cap(refs), w.pages+cap(refs)/2
}

// appendPages fills a slice with where the pages from a place on are. One that is not saved has the zero Ref.
func (w *walk) appendPages(refs []segment.Ref, r row, height int, from *Place) []segment.Ref {
	first := r.search(from)
	if height == 1 {
		indexes := make([]segment.Ref, 0, 1+(cap(refs)-len(refs))/(maxFanOut/2))
		w.view.Announce(w.appendPages(indexes, r, 0, from))
	}
	for i := first; i < r.len() && len(refs) < cap(refs); i++ {
		switch n := r.node(i); {
		case height > 0:
			refs = w.appendPages(refs, w.rowOf(&n), height-1, from)
		case n.saved:
			refs = append(refs, n.ref())
		default:
			refs = append(refs, segment.Ref{})
		}
	}
	return refs
}

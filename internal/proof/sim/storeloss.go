package sim

import (
	"time"

	"github.com/quarrystone/tamp/internal/proof/check"
)

// A storeLoss is a time in which the coordinators see an empty store, or one that was rolled back. What is put and
// deleted meanwhile happens to the real store too, as if an operator carried it over. So no file that anything needs may go.
type storeLoss struct {
	// hidden holds the objects that they do not see, and revived those of their own that they see again.
	hidden  map[string]bool
	revived map[string][]byte
}

// A change is the put of an object, or the deletion of one of the coordinators' own.
type change struct {
	at      time.Duration
	path    string
	deleted []byte
}

// loseStore undoes, for the coordinators, the changes of the last so long.
func (w *world) loseStore(age time.Duration) func() {
	w.linksHidden = true
	s := w.store
	if s.loss != nil {
		return nil
	}
	s.loss = &storeLoss{hidden: map[string]bool{}, revived: map[string][]byte{}}
	older := map[string]bool{}
	for _, c := range s.changes {
		switch {
		case c.at < w.now-age:
			older[c.path] = c.deleted == nil
		case c.deleted == nil && !older[c.path]:
			s.loss.hidden[c.path] = true
			// A deposed leader of the same history cannot see this claim, and may settle one more link.
			if l := w.links[c.path]; l != nil && l == w.claimOf(l) {
				l.inLoss = true
			}
		case c.deleted != nil && older[c.path]:
			s.loss.revived[c.path] = c.deleted
		}
	}
	start := w.now
	return func() {
		s.loss = nil
		w.hinderLooks(w.now) // No leader may have been there to note it.
		w.recordFault(&check.Fault{Kind: "store lost", Effect: check.Effect_EFFECT_STORE_LOSS}, start, 0)
	}
}

// noteChange follows a put, or the deletion of an object that held these bytes.
func (s *store) noteChange(path string, deleted []byte) {
	s.changes = append(s.changes, change{s.now, path, deleted})
	if s.loss != nil {
		delete(s.loss.hidden, path)
		delete(s.loss.revived, path)
	}
}

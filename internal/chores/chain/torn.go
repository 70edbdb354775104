package chain

import (
	"errors"
	"io/fs"
	"slices"
)

// A write that is cut off, as when its leader is killed, can leave a torn object: erasure-coded MinIO lists it, and
// says to every read that it is not there. Nobody writes that name again. A torn piece is in no manifest, and a claim is never
// read, but a search for the head comes upon torn links and manifests. It passes over them, as it does over damaged ones.

var errTorn = errors.New("the store lists it, but says that it is not there: its write may have been cut off")

// An absentError says which object of the folder a read did not find.
type absentError struct {
	error
	object string
}

func (e *absentError) Unwrap() error { return e.error }

func noteAbsence(object string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return &absentError{err, object}
	}
	return err
}

// setAsideTorn takes the objects that two searches could not read. If one is listed yet again, it was not just trimmed.
func (s *search) setAsideTorn(absent map[string]int) {
	for _, object := range s.objects {
		if absent[object] >= 2 && s.mayBeTorn(object) {
			s.setAside(&Fault{s.Prefix() + object, errTorn})
		}
	}
}

// mayBeTorn reports whether nothing shows that an object's write was answered. A turn goes on only after a link that was.
func (l *Listing) mayBeTorn(object string) bool {
	owner, _ := ownerOf(object)
	_, wentOn := slices.BinarySearch(l.links, owner.Next())
	return object == owner.checkpoint() || object == string(owner) && !wentOn
}

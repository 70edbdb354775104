package pager

import "github.com/quarrystone/tamp/internal/core/segment"

// A View reads the items that the state reached when it was taken. Any goroutine may use it. It keeps their files
// from being deleted, so it should not be kept for long.
type View struct{ set *segment.Set }

// View returns one of all that has been Put so far.
func (p *Pager) View() View {
	if p == nil || p.writer == nil {
		return View{}
	}
	return View{p.writer.Set()}
}

// Read waits for an item. If that fails it panics with a ReadError, so that no caller can take a part for the whole.
func (v View) Read(r segment.Ref) string { return must(v.set.Read(r)) }

// ReadOnce is Read for a long scan, which should not push others' items out of the cache.
func (v View) ReadOnce(r segment.Ref) string { return must(v.set.ReadOnce(r)) }

// Peek returns an item if that takes no wait. It leaves the cache as it is.
func (v View) Peek(r segment.Ref) (item string, found bool) {
	if item, found = v.set.Cached(r); found {
		return item, true
	}
	return v.set.ReadAtOnce(r)
}

// Remember puts an item in the cache.
func (v View) Remember(r segment.Ref, item string) { v.set.Remember(r, item) }

// Announce is that of segment.Set.
func (v View) Announce(refs []segment.Ref) { v.set.Announce(refs) }

func must(item string, err error) string {
	if err != nil {
		panic(ReadError{err})
	}
	return item
}

// A ReadError is a read of the catalog's disk that failed.
type ReadError struct{ cause error }

func (f ReadError) Error() string { return "this node cannot read its catalog: " + f.cause.Error() }

func (f ReadError) Unwrap() error { return f.cause }

// Catch, when it is deferred, makes an error of a ReadError.
func Catch(err *error) {
	switch why := recover().(type) {
	case nil:
	case ReadError:
		*err = why
	default:
		panic(why)
	}
}

// Guard returns a function's error, or the ReadError that it met.
func Guard(read func() error) (err error) {
	defer Catch(&err)
	return read()
}

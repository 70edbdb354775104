package distant

import "time"

// A Watcher is told what callers do. Its methods are called concurrently.
type Watcher interface {
	// Read follows an answer that carried a whole object.
	Read(key string, began time.Time, bytes int)
	// Deleted follows the deletion of an object that was there.
	Deleted(key string)
}

// Watch replaces the store's watcher.
func (s *Store) Watch(w Watcher) { s.watcher.Store(&w) }

func (s *Store) tell(news func(Watcher)) {
	if w := s.watcher.Load(); w != nil {
		news(*w)
	}
}

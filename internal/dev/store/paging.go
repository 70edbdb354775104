package store

import (
	"crypto/rand"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"
)

// A folder can only be read whole, and sorted. So that each page of a listing does not do that again, a page leaves the
// names that it did not reach to the next, under its continuation token. They were read after the listing began, so they
// include every object that outlasts it. A token whose names are gone still says where to go on.

const (
	// A folder with fewer names left than this is read again.
	minKeptNames = 1000
	// Above this many names, about 500 MB, the listings that have waited longest lose theirs. The latest never does.
	maxKeptNames = 4 << 20
	keptFor      = time.Minute
	// No key begins with this. A token that has names is this, an id, this again and the last key.
	tokenMark = "/"
)

// A pageOfFolders serves the walk of one page.
type pageOfFolders struct {
	fs.FS
	after string // The key at which the last page ended.
	names folderNames
}

// folderNames holds the sorted entries of some folders.
type folderNames map[string][]fs.DirEntry

// Stat is called only on a folder that the walk has just read, only to learn that it is no object, and the walk
// fails if it has gone. The bucket's own folder stands in for it.
func (p pageOfFolders) Stat(string) (fs.FileInfo, error) { return fs.Stat(p.FS, ".") }

// ReadDir leaves out the first names, if they have only keys of earlier pages.
func (p pageOfFolders) ReadDir(folder string) (entries []fs.DirEntry, err error) {
	entries, kept := p.names[folder]
	if !kept {
		if entries, err = fs.ReadDir(p.FS, folder); err != nil {
			return nil, err
		}
		// A name that is removed and made again while its folder is read may be read twice.
		entries = slices.CompactFunc(entries, func(a, b fs.DirEntry) bool { return a.Name() == b.Name() })
	}
	if last, inside := keyWithin(folder, p.after); inside {
		for len(entries) > 0 && entries[0].Name()+"/" < last && !strings.HasPrefix(last, entries[0].Name()+"/") {
			entries = entries[1:]
		}
	}
	if len(entries) >= minKeptNames || kept {
		p.names[folder] = entries
	}
	return entries, nil
}

func keyWithin(folder, key string) (rest string, inside bool) {
	if folder == "." {
		return key, true
	}
	return strings.CutPrefix(key, folder+"/")
}

// pausedListings holds the names of the listings that are between pages.
type pausedListings struct {
	mu     sync.Mutex
	oldest []*pausedListing
	names  int
}

type pausedListing struct {
	bucket, token string
	names         folderNames
	count         int
	expiry        *time.Timer
}

// pause returns the token for the page after a key.
func (l *pausedListings) pause(bucket, last string, names folderNames) string {
	p := &pausedListing{bucket: bucket, token: tokenMark + rand.Text() + tokenMark + last, names: folderNames{}}
	for folder, entries := range names {
		if _, inside := keyWithin(folder, last); inside {
			p.names[folder], p.count = entries, p.count+max(len(entries), minKeptNames)
		}
	}
	if p.count == 0 {
		return last
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.names += p.count; l.names > maxKeptNames && len(l.oldest) > 0; {
		l.remove(0)
	}
	l.oldest, p.expiry = append(l.oldest, p), time.AfterFunc(keptFor, func() { l.resume(bucket, p.token) })
	return p.token
}

// resume returns the key of a token, and takes its names if they are still here.
func (l *pausedListings) resume(bucket, token string) (last string, names folderNames) {
	rest, marked := strings.CutPrefix(token, tokenMark)
	if !marked {
		return token, folderNames{}
	}
	_, last, _ = strings.Cut(rest, tokenMark)
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.oldest, func(p *pausedListing) bool { return p.token == token && p.bucket == bucket }); i >= 0 {
		return last, l.remove(i)
	}
	return last, folderNames{}
}

func (l *pausedListings) remove(i int) folderNames {
	p := l.oldest[i]
	p.expiry.Stop()
	l.oldest, l.names = slices.Delete(l.oldest, i, i+1), l.names-p.count
	return p.names
}

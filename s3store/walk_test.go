package s3store

import (
	"encoding/xml"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A tree has each folder's entries, in order of name. That of a subfolder ends with a slash.
type tree map[string][]string

func (t tree) add(path string) {
	for folder := ""; path != ""; {
		name, rest, isFolder := strings.Cut(path, "/")
		if isFolder {
			name += "/"
		}
		byName := func(a, b string) int { return strings.Compare(strings.TrimSuffix(a, "/"), strings.TrimSuffix(b, "/")) }
		if i, found := slices.BinarySearchFunc(t[folder], name, byName); !found {
			t[folder] = slices.Insert(t[folder], i, name)
		}
		folder, path = folder+name, rest
	}
}

// serve lists as SeaweedFS 4.18 does. It reads two entries more of a folder than the page has room for, though some may be empty folders.
func (t tree) serve(w http.ResponseWriter, r *http.Request, _ http.Handler) {
	var page struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		IsTruncated           bool
		NextContinuationToken string
		Contents              []Entry
		CommonPrefixes        []struct{ Prefix string }
	}
	query := r.URL.Query()
	room, _ := strconv.Atoi(query.Get("max-keys"))
	var list func(folder, marker string)
	list = func(folder, marker string) {
		marker, inside, nested := strings.Cut(marker, "/")
		if nested {
			list(folder+marker+"/", inside)
		}
		entries := slices.DeleteFunc(slices.Clone(t[folder]), func(name string) bool { return strings.TrimSuffix(name, "/") <= marker })
		for _, name := range entries[:min(len(entries), room+2)] {
			switch {
			case room == 0:
				page.IsTruncated = true
				return
			case !strings.HasSuffix(name, "/"):
				page.Contents, room = append(page.Contents, Entry{Path: folder + name}), room-1
				page.NextContinuationToken = folder + name
			case query.Has("delimiter"):
				page.CommonPrefixes, room = append(page.CommonPrefixes, struct{ Prefix string }{folder + name}), room-1
				page.NextContinuationToken = folder + name
			default:
				list(folder+name, "")
			}
		}
	}
	list(query.Get("prefix"), strings.TrimPrefix(max(query.Get("start-after"), query.Get("continuation-token")), query.Get("prefix")))
	_ = xml.NewEncoder(w).Encode(page)
}

func TestAWalkIsCompleteAmongEmptiedFolders(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, pathOf := range map[string]func(n int) (folder string, emptied bool){
		"a few":          func(n int) (string, bool) { return fmt.Sprintf("d%04d/", n), n < 5 },
		"a page of them": func(n int) (string, bool) { return fmt.Sprintf("d%04d/", n), n < 1100 },
		"in nested trees": func(n int) (string, bool) {
			return fmt.Sprintf("m%02d/d%04d/", n/600, n), n > 1100 && random.IntN(2) == 0 || n/100 == 7
		},
	} {
		t.Run(name, func(t *testing.T) {
			folders := tree{}
			var want, got []string
			for n := range 1500 {
				folder, emptied := pathOf(n)
				if folders.add("old/" + folder); !emptied {
					want = append(want, "old/"+folder+"part")
					folders.add(want[len(want)-1])
				}
			}
			s := through(t, nil, folders.serve)
			if err := s.Walk(t.Context(), "old/", func(e Entry) { got = append(got, e.Path) }); err != nil || !slices.Equal(got, want) {
				t.Errorf("a walk gave %d of %d objects: %v", len(got), len(want), err)
			}
			got = nil
			if err := s.WalkAfter(t.Context(), "old/", want[99], func(e Entry) { got = append(got, e.Path) }); err != nil || !slices.Equal(got, want[100:]) {
				t.Errorf("a walk after a path gave %d of %d objects: %v", len(got), len(want)-100, err)
			}
			if page, err := s.List(t.Context(), "old/", ""); name == "a few" && len(page) != PageSize {
				t.Errorf("the first page has %d objects: %v", len(page), err)
			}
		})
	}
}

// testWalkByFolder hides the server's name, as a proxy may.
func testWalkByFolder(t *testing.T, config *tampv1.Store) {
	s := through(t, config, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		answer := httptest.NewRecorder()
		server.ServeHTTP(answer, r)
		maps.Copy(w.Header(), answer.Header())
		w.Header().Set("Server", "proxy")
		w.WriteHeader(answer.Code)
		_, _ = answer.Body.WriteTo(w)
	})
	var want []string
	for n := range 12 {
		for _, name := range []string{"/a", "-b/c d/e", ".f", "0"} {
			want = append(want, fmt.Sprintf("tree/%02d%s", n, name))
			roundTrip(t, s, want[len(want)-1], []byte("x"))
		}
	}
	slices.Sort(want)
	for keys := 5; keys < 9; keys++ {
		var got []string
		s.pageSizer.fewer.Store(int64(PageSize - keys))
		err := s.Walk(t.Context(), "tree/", func(e Entry) { got = append(got, e.Path) })
		if slices.Sort(got); err != nil || !slices.Equal(got, want) {
			t.Errorf("with pages of %d, a walk gave %v: %v", keys, got, err)
		}
	}
}

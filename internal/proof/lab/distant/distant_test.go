package distant

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/s3store"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTampsClientGetsBackWhatItStoredAndIsBilledForIt(t *testing.T) {
	store, err := Start(Model{})
	must(t, err)
	defer store.Close()
	client, err := s3store.Open(store.Config(), s3store.WithKeys("writer", "unchecked"))
	must(t, err)
	defer client.Close()

	large := make([]byte, 33<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	must(t, client.Put(t.Context(), "large", bytes.NewReader(large), int64(len(large))))
	must(t, client.Copy(t.Context(), "large", "a copy+1", int64(len(large))))
	body, err := client.Get(t.Context(), "a copy+1", 33<<19-5, 10)
	must(t, err)
	defer body.Close()
	if got, err := io.ReadAll(body); err != nil || !bytes.Equal(got, large[33<<19-5:][:10]) {
		t.Errorf("the range across two parts is %x, %v", got, err)
	}

	var small, listed []string
	for i := range pageKeys + 1 {
		small = append(small, fmt.Sprintf("t/%04d é", i))
		must(t, client.Put(t.Context(), small[i], bytes.NewReader([]byte("x")), 1))
	}
	must(t, client.Walk(t.Context(), "t/", func(e s3store.Entry) { listed = append(listed, e.Path) }))
	if !slices.Equal(listed, small) {
		t.Errorf("%d of %d objects are listed", len(listed), len(small))
	}
	for path, err := range client.Delete(t.Context(), small) {
		t.Fatal(path, err)
	}
	if left, err := client.List(t.Context(), "", ""); err != nil || len(left) != 2 {
		t.Errorf("the store has %v, %v", left, err)
	}

	// 1,003 PUTs, two POSTs, a copy and three listings are dear; a HEAD and a GET are cheap.
	if u := store.Bill()["writer"]; u.DeletedKeys != 1001 || u.BytesWritten != 33<<20+1001 || u.Dollars != 0.005046 {
		t.Errorf("the bill is %+v", u)
	}
}

func TestWaitsAndBodiesTakeWhatTheModelSays(t *testing.T) {
	var usual, tail int
	for range 100_000 {
		switch wait := S3().wait(); {
		case wait >= 20*time.Millisecond && wait <= 50*time.Millisecond:
			usual++
		case wait >= 200*time.Millisecond && wait <= 2*time.Second:
			tail++
		}
	}
	if usual+tail != 100_000 || tail < 700 || tail > 1300 {
		t.Errorf("%d waits are usual, and %d long", usual, tail)
	}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, err := (&pacer{model: &Model{MBPerSecond: 90}}).move(make([]byte, 18e6), io.Discard.Write)
		if took := time.Since(began); err != nil || (took-200*time.Millisecond).Abs() > 2*time.Millisecond {
			t.Errorf("18 MB took %v, %v", took, err)
		}
	})
}

// admitted offers 20,000 writes a second, and returns how many of the last ten seconds' were taken, a second.
func admitted(limits string, seconds int, keys func(i int) []string) int {
	model := S3()
	model.Limits = limits
	l, taken := limiter{model: model}, 0
	for i := range 20_000 * seconds {
		if batch := keys(i); l.admit(time.Unix(0, int64(i)*50_000), true, batch...) && i >= 20_000*(seconds-10) {
			taken += len(batch)
		}
	}
	return taken / 10
}

func TestOnlyKeysThatAreSpreadOutGetMoreRequests(t *testing.T) {
	rising := func(i int) []string { return []string{fmt.Sprintf("root/shard/%09d", i)} }
	spread := func(i int) []string { return []string{fmt.Sprintf("root/%02d/%09d", i%64, i)} }
	batch := slices.Repeat(rising(0), 100)
	for name, c := range map[string]struct {
		limits  string
		seconds int
		keys    func(int) []string
		want    int
	}{
		"one folder":                   {Folders, 12, rising, 3500},
		"batches of deletes":           {Folders, 12, func(int) []string { return batch }, 3500},
		"many folders":                 {Folders, 12, spread, 20_000},
		"a new bucket":                 {Ranges, 12, spread, 3500},
		"after one split":              {Ranges, 45, spread, 7000},
		"after three":                  {Ranges, 105, spread, 20_000},
		"rising keys after any number": {Ranges, 105, rising, 3500},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if got := admitted(c.limits, c.seconds, c.keys); got < c.want*98/100 || got > c.want*102/100 {
				t.Errorf("%d writes a second are taken, not %d", got, c.want)
			}
		})
	}
}

func TestANewClientWalksATreeOfFolders(t *testing.T) {
	store, err := Start(Model{})
	must(t, err)
	defer store.Close()
	open := func() *s3store.Store {
		client, err := s3store.Open(store.Config(), s3store.WithKeys("writer", "unchecked"))
		must(t, err)
		t.Cleanup(client.Close)
		return client
	}
	paths := []string{"t/a/1", "t/a/2", "t/b", "t/c/d/1"}
	for _, path := range paths {
		must(t, open().Put(t.Context(), path, bytes.NewReader([]byte("x")), 1))
	}
	var listed, children []string
	must(t, open().Walk(t.Context(), "t/", func(e s3store.Entry) { listed = append(listed, e.Path) }))
	must(t, open().WalkChildren(t.Context(), "t/", func(path string) { children = append(children, path) }))
	if !slices.Equal(listed, paths) || !slices.Equal(children, []string{"t/a/", "t/b", "t/c/"}) {
		t.Errorf("the objects are %q, and the folder has %q", listed, children)
	}
}

package top

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/core/usage"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func request(t testing.TB, req *tampv1.TopRequest) *tampv1.TopRequest {
	t.Helper()
	if err := Complete(req); err != nil {
		t.Fatal(err)
	}
	return req
}

// led returns a leader's reading of a window in which table i made uploads[i] commits of one file.
func led(id uint32, term uint64, window time.Duration, uploads ...float64) *shard.Usage {
	var m usage.Meter
	for i, n := range uploads {
		*m.Begin(wire.TableID(i+1), fmt.Sprintf("s%d/t%d", id, i)) = usage.Counts{Commits: n, UploadWrites: n}
	}
	return &shard.Usage{Shard: id, Term: term, Reading: m.Read(window)}
}

func TestTheListIsTheFirstOfAFullSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	uploads := make([]float64, 3000)
	for i := range uploads {
		uploads[i] = float64(60 * random.IntN(500))
	}
	for _, limit := range []uint32{1, 7, 1000} {
		answer := NewCount(request(t, &tampv1.TopRequest{Limit: limit}), "n1", []*shard.Usage{led(0, 1, time.Minute, uploads...)}).Answer("commits")
		want := slices.Sorted(slices.Values(uploads))
		slices.Reverse(want)
		if !slices.EqualFunc(answer.Tables, want[:limit], func(t *tampv1.TableLoad, n float64) bool { return t.Load.CommitsPerSecond == n/60 }) {
			t.Errorf("the first %d are %v", limit, answer.Tables)
		}
	}
}

func TestJoiningTakesEachShardOnceAndSaysWhatIsMissing(t *testing.T) {
	req := request(t, &tampv1.TopRequest{})
	member := func(name string, shards ...*shard.Usage) Member {
		return Member{Name: name, Answer: NewCount(req, name, shards).Answer(req.Sort)}
	}
	answer := Join(req, 3, []Member{
		member("n1", led(0, 4, time.Minute, 6000), led(1, 2, time.Minute, 120)), // It has lost shard 0, and does not know.
		member("n2", led(0, 5, 10*time.Second, 10), led(2, 0, 0)),
		{Name: "n3", Trouble: "it does not answer"},
	})
	// Three writes a second, for 30 days, at $5 a million.
	if len(answer.Tables) != 2 || answer.Tables[0].Name != "s1/t0" || math.Abs(answer.Total.DollarsPerMonth-38.88) > 1e-9 {
		t.Errorf("got %v", answer)
	}
	for _, part := range []string{"n3 gave no figures: it does not answer.", "The tables of shard 2 are left out", "of shard 0 cover less than a minute, and as little as 10s"} {
		if !strings.Contains(strings.Join(answer.Notes, "\n"), part) {
			t.Errorf("the notes lack %q: %q", part, answer.Notes)
		}
	}
}

func TestAPrefixNeverGetsTheLoadOfTablesThatWereShed(t *testing.T) {
	replicas := []*shard.Usage{led(0, 1, time.Minute, slices.Repeat([]float64{60}, 20_000)...)}
	for prefix, want := range map[string]float64{"": 20_000, "other/": 0} {
		answer := NewCount(request(t, &tampv1.TopRequest{Prefix: prefix}), "n1", replicas).Answer("cost")
		if answer.Total.CommitsPerSecond != want || !answer.Shards[0].Overflowed {
			t.Errorf("the prefix %q has %v", prefix, answer.Shards)
		}
	}
}

func TestBadRequestsNameTheCause(t *testing.T) {
	for cause, req := range map[string]*tampv1.TopRequest{
		"bytes, commits, cost, workers": {Sort: "depth"}, "at most 1000": {Limit: 1001},
		"NaN is not a price": {ReadPrice: new(math.NaN())}, "-1 is not a price": {WritePrice: new(-1.0)},
	} {
		if err := Complete(req); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%v gives %v", req, err)
		}
	}
}
